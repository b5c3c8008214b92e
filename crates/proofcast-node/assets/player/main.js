// The page of `proofcast watch`. Only this module knows that media and status come over HTTP.

import { Overlay } from "./overlay.js";
import { LivePlayer } from "./player.js";
import { StatusPanel } from "./status.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;

const video = document.querySelector("video");
const streamUrl = new URL("stream.ts", location.href).href;
const player = new LivePlayer(video, openStream);
const overlay = new Overlay(video, player, `Open ${streamUrl} in VLC or mpv.`);
const statusPanel = new StatusPanel();

async function fetchResponse(url, signal) {
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(`HTTP status ${response.status}`);
  return response;
}

/** The stream closes normally only at the end of the match. */
async function openStream(signal, skipsBuffer) {
  const flush = async () => {
    await updateStatus();
    if (!player.hasMatchEnded) throw new Error("the stream closed before the end of the match");
  };
  return (await fetchResponse(skipsBuffer ? `${streamUrl}?start=next` : streamUrl, signal)).body.pipeThrough(new TransformStream({ flush }));
}

async function updateStatus() {
  try {
    const response = await fetchResponse("api/status", AbortSignal.timeout(REQUEST_TIMEOUT_MS));
    const status = await response.json();
    // A viewer that is started for the next match serves the same address.
    player.setMatchEnded(status.state === "ended");
    overlay.problem = status.problem;
    statusPanel.showStatus(status);
  } catch {
    overlay.problem = null;
    if (!player.hasMatchEnded) statusPanel.showOffline();
  }
}

async function pollStatus() {
  await updateStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

player.startPlayback((playback) => {
  overlay.showPlayback(playback);
  statusPanel.showPlayback(playback);
});
pollStatus();
