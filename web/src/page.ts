// The player page of `proofcast watch`, on a viewer that runs in the tab.

import { AudioMenu } from "../../crates/proofcast-node/assets/player/audio-menu.js";
import { Overlay } from "../../crates/proofcast-node/assets/player/overlay.js";
import { RenditionMenu } from "../../crates/proofcast-node/assets/player/rendition-menu.js";
import { StatusPanel } from "../../crates/proofcast-node/assets/player/status.js";
import { createTimeoutSignal } from "../../crates/proofcast-node/assets/player/timeout.js";
import type { AudioPreference, Playback, Player, ViewerStatus } from "../package/proofcast.js";
import { attach } from "./index.js";
import { isMetered, watchMetering } from "./metering.js";
import { loadSharingSetting, saveSharingSetting, watchSharingSetting } from "./sharing-setting.js";

const RETRY_DELAY_MS = 2000;
const REQUEST_TIMEOUT_MS = 8000;
const GATEWAY_LABEL = "Splitter (gateway)";

const video = document.querySelector("video") as HTMLVideoElement;
const checkbox = document.getElementById("use-peers") as HTMLInputElement;
const overlay = new Overlay(video, { returnToLive: () => player?.returnToLive() }, "Try another browser.");
const statusPanel = new StatusPanel({ direct: GATEWAY_LABEL, tls: GATEWAY_LABEL });
const audioMenu = new AudioMenu((preference: AudioPreference) => player?.selectAudio((audio = preference)));
const renditionMenu = new RenditionMenu((name: string | null) => {
  maxRendition = name ?? undefined;
  player?.setMaxRendition(name);
});
let maxRendition: string | undefined;
let audio: AudioPreference = {};
let autoplay = true;
let player: Player | undefined;
let link: string | undefined;
/** The viewer's choice. The checkbox is also off in a browser that cannot share. */
let usePeers = loadSharingSetting() && !isMetered();
let isStarting = false;

/** A fragment reaches no server's log. */
function readTicket(): string | undefined {
  return new URLSearchParams(location.hash.slice(1)).get("ticket") ?? undefined;
}
let ticket = readTicket();

async function fetchLink(): Promise<string> {
  const response = await fetch("stream.link", { signal: createTimeoutSignal(REQUEST_TIMEOUT_MS) }).catch(() => null);
  if (!response?.ok) throw new Error(`cannot load stream.link${response ? ` (HTTP status ${response.status})` : ""}`);
  return response.text();
}

function showStatus(status: ViewerStatus): void {
  overlay.problem = status.problem;
  statusPanel.showStatus(status);
  renditionMenu.showStatus(status);
}

function showPlayback(playback: Playback): void {
  overlay.showPlayback(playback);
  statusPanel.showPlayback(playback);
  audioMenu.showPlayback(playback);
}

async function startPlayer(): Promise<void> {
  if (player) autoplay = !player.isPaused;
  player?.destroy();
  player = undefined;
  const options = { link: link ?? (await fetchLink()), ticket, usePeers, autoplay, audio, maxRendition };
  player = await attach(video, options);
  link = options.link;
  if (options.usePeers !== usePeers || options.ticket !== ticket || options.maxRendition !== maxRendition) return startPlayer();
  checkbox.checked = player.usesPeers;
  showStatus(player.status);
  player.addEventListener("status", ({ detail }) => showStatus(detail));
  player.addEventListener("playback", ({ detail }) => showPlayback(detail));
}

/** Retries until a player runs with the current options. */
async function restartPlayer(): Promise<void> {
  if (isStarting) return;
  isStarting = true;
  while (isStarting) {
    try {
      await startPlayer();
      isStarting = false;
    } catch (error) {
      overlay.problem = (error as Error).message;
      statusPanel.showOffline();
      showPlayback({ condition: "waiting", delaySeconds: 0, codecs: [], unsupportedCodecs: [], audioTracks: [] });
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function setSharing(isEnabled: boolean): void {
  checkbox.checked = usePeers = isEnabled;
  if (isEnabled !== player?.usesPeers) void restartPlayer();
}

(document.getElementById("sharing") as HTMLElement).hidden = false;
checkbox.addEventListener("change", () => {
  saveSharingSetting(checkbox.checked);
  setSharing(checkbox.checked);
});
watchSharingSetting(setSharing);
watchMetering(() => setSharing(false));
window.addEventListener("hashchange", () => {
  ticket = readTicket() ?? ticket;
  try {
    if (ticket !== undefined) player?.setTicket(ticket);
  } catch {
    // The start reports what is wrong with the ticket.
    void restartPlayer();
  }
});
setSharing(usePeers);
