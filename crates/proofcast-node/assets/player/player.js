// Plays /stream.ts through mpegts.js, and restarts playback whenever it fails or stalls.

import { ContinuousLoader } from "./loader.js";

const CHECK_INTERVAL_MS = 1000;
// Longer than a splitter failover plus the play deadline, which playback survives by itself.
const STALL_TIMEOUT_MS = 6000;
const PLAYER_CONFIG = {
  customLoader: ContinuousLoader,
  enableStashBuffer: false,
  lazyLoad: false,
  autoCleanupSourceBuffer: true,
  autoCleanupMaxBackwardDuration: 30,
  autoCleanupMinBackwardDuration: 15,
  // Playback starts up to one GOP behind. It returns to the live edge by playing slightly fast,
  // and seeks only when it is far behind.
  liveSync: true,
  liveSyncMaxLatency: 2,
  liveSyncTargetLatency: 1,
  liveSyncPlaybackRate: 1.1,
  liveBufferLatencyChasing: true,
  liveBufferLatencyMaxLatency: 6,
  liveBufferLatencyMinRemain: 1,
};

const video = document.querySelector("video");
const notice = document.getElementById("notice");
const unmuteButton = document.getElementById("unmute");
const streamUrl = new URL("stream.ts", location.href).href;
const unsupportedMessage = `This browser cannot play the stream. Open ${streamUrl} in VLC or mpv.`;

let player;
let hasFailed = false;
let lastProgressMs = 0;

function startPlayer() {
  player?.destroy();
  hasFailed = false;
  lastProgressMs = performance.now();
  player = mpegts.createPlayer({ type: "mpegts", isLive: true, url: streamUrl }, PLAYER_CONFIG);
  player.on(mpegts.Events.ERROR, handleError);
  player.attachMediaElement(video);
  player.load();
  requestPlayback();
}

async function requestPlayback() {
  try {
    await video.play();
  } catch (error) {
    // Browsers allow sound only after a user gesture. Other rejections mean a restart.
    if (error.name === "NotAllowedError" && !video.muted) {
      video.muted = true;
      unmuteButton.hidden = false;
      await requestPlayback();
    }
  }
}

function handleError(type, detail, info) {
  const isUnsupported =
    detail === mpegts.ErrorDetails.MEDIA_CODEC_UNSUPPORTED ||
    (type === mpegts.ErrorTypes.MEDIA_ERROR && info?.code === DOMException.NOT_SUPPORTED_ERR);
  reportFailure(isUnsupported ? unsupportedMessage : "Reconnecting…");
}

function reportFailure(message) {
  hasFailed = true;
  notice.textContent = message;
}

function checkPlayback() {
  const hasMedia = video.readyState > HTMLMediaElement.HAVE_NOTHING;
  const isPausedByUser = hasMedia && video.paused && !video.ended && !video.error;
  if (isPausedByUser || !hasMedia) lastProgressMs = performance.now();
  if (performance.now() - lastProgressMs > STALL_TIMEOUT_MS) reportFailure("Waiting for the stream…");
  if (hasFailed && !isPausedByUser) startPlayer();
}

video.addEventListener("timeupdate", () => (lastProgressMs = performance.now()));
video.addEventListener("canplay", () => (notice.textContent = ""));
video.addEventListener("error", () => reportFailure("Reconnecting…"));
video.addEventListener("volumechange", () => (unmuteButton.hidden ||= !video.muted));
unmuteButton.addEventListener("click", () => (video.muted = false));

if (mpegts.isSupported()) {
  mpegts.LoggingControl.enableVerbose = false;
  startPlayer();
  setInterval(checkPlayback, CHECK_INTERVAL_MS);
} else {
  notice.textContent = unsupportedMessage;
}
