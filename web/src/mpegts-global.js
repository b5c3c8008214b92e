// The build injects this in place of the global that the player's modules use.
export { default as mpegts } from "mpegts.js";
