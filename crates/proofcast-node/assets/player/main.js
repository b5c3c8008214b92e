// The page of `proofcast watch`. Only this module knows that media and status come over HTTP.

import { AudioMenu } from "./audio-menu.js";
import { Overlay } from "./overlay.js";
import { LivePlayer } from "./player.js";
import { RenditionMenu } from "./rendition-menu.js";
import { StatusPanel } from "./status.js";
import { createTimeoutSignal } from "./timeout.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
// Exceeds a restart of the viewer.
const OFFLINE_THRESHOLD_MS = 4000;

const video = document.querySelector("video");
const streamUrl = new URL("stream.ts", location.href).href;
const player = new LivePlayer(video, openStream);
const overlay = new Overlay(video, player, `Open ${streamUrl} in VLC or mpv.`);
const statusPanel = new StatusPanel();
const audioMenu = new AudioMenu((preference) => player.selectAudio(preference));
const renditionMenu = new RenditionMenu(setMaxRendition);
let statusTimeMs = performance.now();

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
  return (await fetchResponse(skipsBuffer ? "player.records?start=next" : "player.records", signal)).body.pipeThrough(new TransformStream({ flush }));
}

async function updateStatus() {
  try {
    const response = await fetchResponse("api/status", createTimeoutSignal(REQUEST_TIMEOUT_MS));
    const status = await response.json();
    statusTimeMs = performance.now();
    // A viewer that is started for the next match serves the same address.
    player.setMatchEnded(status.state === "ended");
    overlay.problem = status.problem;
    statusPanel.showStatus(status);
    renditionMenu.showStatus(status);
  } catch {
    const hasStopped = performance.now() - statusTimeMs > OFFLINE_THRESHOLD_MS;
    overlay.problem = hasStopped ? "the viewer has stopped. This page continues when you start it again" : null;
    if (!player.hasMatchEnded) statusPanel.showOffline();
  }
}

/** The status panel reports a viewer that does not answer. */
function setMaxRendition(name) {
  fetch("api/max-rendition", { method: "PUT", body: name ?? "", signal: createTimeoutSignal(REQUEST_TIMEOUT_MS) }).catch(() => {});
}

async function pollStatus() {
  await updateStatus();
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

player.startPlayback((playback) => {
  overlay.showPlayback(playback);
  statusPanel.showPlayback(playback);
  audioMenu.showPlayback(playback);
});
pollStatus();
