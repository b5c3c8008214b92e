// The player page of `proofcast watch`, on a viewer that runs in the tab.

import { setText } from "../../crates/proofcast-node/assets/player/dom.js";
import { Overlay } from "../../crates/proofcast-node/assets/player/overlay.js";
import { StatusPanel } from "../../crates/proofcast-node/assets/player/status.js";
import type { Player } from "../package/proofcast.js";
import { attach } from "./index.js";

const STORAGE_KEY = "proofcast.usePeers";

const video = document.querySelector("video") as HTMLVideoElement;
const checkbox = document.getElementById("use-peers") as HTMLInputElement;
const overlay = new Overlay(video, { returnToLive: () => player?.returnToLive() }, "Try another browser.");
const statusPanel = new StatusPanel();
let player: Player | undefined;

async function startPlayer(): Promise<void> {
  checkbox.disabled = true;
  player?.destroy();
  const link = await (await fetch("stream.link")).text();
  // A fragment reaches no server's log.
  const ticket = new URLSearchParams(location.hash.slice(1)).get("ticket") ?? undefined;
  player = await attach(video, { link, ticket, usePeers: checkbox.checked });
  checkbox.checked = player.usesPeers;
  player.addEventListener("status", ({ detail }) => {
    overlay.problem = detail.problem;
    statusPanel.showStatus(detail);
  });
  player.addEventListener("playback", ({ detail }) => {
    overlay.showPlayback(detail);
    statusPanel.showPlayback(detail);
  });
}

function restartPlayer(): void {
  void startPlayer()
    .catch((error: Error) => setText("notice", `Nothing is playing: ${error.message}.`))
    .finally(() => (checkbox.disabled = false));
}

(document.getElementById("sharing") as HTMLElement).hidden = false;
checkbox.checked = localStorage.getItem(STORAGE_KEY) !== "false";
checkbox.addEventListener("change", () => {
  localStorage.setItem(STORAGE_KEY, String(checkbox.checked));
  restartPlayer();
});
restartPlayer();
