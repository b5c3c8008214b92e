// The messages and buttons on top of the video.

import { setText } from "./dom.js";
import { MediaSourceClass } from "./tracks.js";

// Exceeds the buffer for the worst path, and the lead of video over audio.
const LIVE_THRESHOLD_SECONDS = 4;
const NOTICES = { waiting: "Waiting for the stream…", reconnecting: "Reconnecting…" };

export class Overlay {
  /** @type {string | null} Why the viewer has no media. */
  problem = null;
  #video;
  #codecAdvice;
  #element = document.getElementById("overlay");
  #liveButton = document.getElementById("go-live");

  /** `codecAdvice` is the sentence that follows the name of an unsupported codec. */
  constructor(video, player, codecAdvice) {
    this.#video = video;
    this.#codecAdvice = codecAdvice;
    this.#liveButton.addEventListener("click", () => player.returnToLive());
    document.addEventListener("fullscreenchange", () => this.#updateLayer());

    const unmuteButton = document.getElementById("unmute");
    unmuteButton.addEventListener("click", () => (video.muted = false));
    video.addEventListener("volumechange", () => {
      // Muting before anything was played is the player's response to the autoplay policy.
      if (!video.muted || video.played.length === 0) this.#setButtonVisibility(unmuteButton, video.muted);
    });
  }

  showPlayback(playback) {
    const { condition, delaySeconds } = playback;
    const hasPicture = condition === "playing" || condition === "paused";
    const isBehind = hasPicture && delaySeconds >= LIVE_THRESHOLD_SECONDS;
    const liveText = condition === "playing" ? "Live" : "";
    setText("notice", this.#createNotice(playback)).classList.toggle("secondary", hasPicture);
    setText("delay", isBehind ? `${formatDuration(delaySeconds)} behind live` : liveText).classList.toggle("live", !isBehind);
    this.#setButtonVisibility(this.#liveButton, isBehind);
  }

  #createNotice({ condition, codecs, unsupportedCodecs }) {
    if (!MediaSourceClass) return `This browser cannot play this stream. ${this.#codecAdvice}`;
    if (condition === "ended") return "The match has ended.";
    if (this.problem && (condition in NOTICES || condition === "unplayable")) return `Nothing is playing: ${this.problem}.`;
    const isOutage = condition in NOTICES && unsupportedCodecs.length < codecs.length;
    if (unsupportedCodecs.length > 0 && !isOutage) {
      return `This browser cannot play ${unsupportedCodecs.join(" or ")}. ${this.#codecAdvice}`;
    }
    if (condition !== "unplayable") return NOTICES[condition] ?? "";
    // The page cannot tell missing or corrupt packets from a profile that the decoder lacks.
    return "The stream cannot be decoded: it is damaged, or its encoding is unsupported. Retrying…";
  }

  #setButtonVisibility(button, isVisible) {
    if (!isVisible && document.activeElement === button) this.#video.focus();
    button.hidden = !isVisible;
  }

  /** The native control makes only the video full screen, and only a later top layer covers that. */
  #updateLayer() {
    const isFullScreen = document.fullscreenElement === this.#video;
    this.#element.popover = isFullScreen ? "manual" : null;
    if (isFullScreen) this.#element.showPopover?.();
  }
}

function formatDuration(durationSeconds) {
  const secondCount = Math.round(durationSeconds);
  return `${Math.floor(secondCount / 60)}:${String(secondCount % 60).padStart(2, "0")}`;
}
