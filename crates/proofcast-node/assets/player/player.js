// Plays a live MPEG-TS stream in a video element through mpegts.js, and reports its condition.

import { Session, TARGET_DELAY_SECONDS } from "./session.js";

const CHECK_INTERVAL_MS = 250;
const RESTART_INTERVAL_MS = 2000;
// Playback that has not advanced for this long is reported as stalled.
const STALL_THRESHOLD_MS = 1500;
// Further behind live, a paused player stops loading and a playing one restarts.
const MAX_DELAY_SECONDS = 8;

/**
 * @typedef {object} Playback
 * @property {"playing" | "paused" | "waiting" | "reconnecting" | "unplayable" | "ended"} condition
 * @property {number} delaySeconds How far the picture is behind the newest media.
 * @property {string[]} codecs The names of the stream's video and audio codecs.
 * @property {string[]} unsupportedCodecs Those that the browser is known to lack.
 */

export class LivePlayer {
  /** While set, the player finishes its buffer and opens no further stream. */
  hasMatchEnded = false;
  #video;
  #openStream;
  #session = null;
  /** The condition after a failed session. It lasts until playback advances again. */
  #failure = null;
  #codecs = { codecs: [], unsupportedCodecs: [] };
  #position = 0;
  #progressTimeMs = -Infinity;
  #abortController = new AbortController();

  /** `openStream(signal)` resolves to a ReadableStream of MPEG-TS bytes that begins at a keyframe. */
  constructor(video, openStream) {
    this.#video = video;
    this.#openStream = openStream;
  }

  /** Starts to play, and calls `onUpdate` with a {@link Playback} several times a second. */
  startPlayback(onUpdate) {
    if (!mpegts.isSupported()) {
      // Later, so that a caller can first add its listeners.
      setTimeout(() => onUpdate({ condition: "unplayable", delaySeconds: 0, ...this.#codecs }));
      return;
    }
    mpegts.LoggingControl.enableVerbose = false;
    const { signal } = this.#abortController;
    this.#video.addEventListener("play", () => this.#session.isSuspended && this.#restartSession(), { signal });
    this.#restartSession();
    const timer = setInterval(() => onUpdate(this.#checkPlayback()), CHECK_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
  }

  /** Closes the stream and releases the video element. */
  destroy() {
    this.#abortController.abort();
    this.#session?.destroy();
    this.#session = null;
  }

  setMatchEnded(hasMatchEnded) {
    const isNextMatch = this.hasMatchEnded && !hasMatchEnded;
    this.hasMatchEnded = hasMatchEnded;
    if (!isNextMatch || !this.#session) return;
    // A paused player opens the next match's stream when it is resumed.
    if (this.#isPaused()) this.#session.suspendLoading();
    else this.#restartSession();
  }

  returnToLive() {
    if (!this.#session) return;
    if (this.#session.isSuspended) {
      this.#restartSession();
    } else {
      this.#video.currentTime += Math.max(0, this.#session.getDelaySeconds() - TARGET_DELAY_SECONDS);
      this.#requestPlayback();
    }
  }

  #restartSession() {
    if (this.hasMatchEnded) return;
    this.#session?.destroy();
    this.#session = new Session(this.#video, this.#openStream, this.#session?.isAudioAbsent ?? false);
    this.#position = 0;
    this.#requestPlayback();
  }

  async #requestPlayback() {
    try {
      await this.#video.play();
    } catch (error) {
      // Browsers allow sound only after a user gesture. Other rejections mean a restart.
      if (error.name === "NotAllowedError" && !this.#video.muted) {
        this.#video.muted = true;
        await this.#requestPlayback();
      }
    }
  }

  #isPaused() {
    const video = this.#video;
    return video.paused && video.readyState > HTMLMediaElement.HAVE_NOTHING && !video.ended && !video.error;
  }

  #checkPlayback() {
    const [video, session, nowMs] = [this.#video, this.#session, performance.now()];
    const isPaused = this.#isPaused();
    const hasAdvanced = !video.paused && !video.seeking && video.currentTime > this.#position;
    this.#position = video.currentTime;
    if (hasAdvanced) this.#failure = null;
    if (hasAdvanced || (isPaused && (session.isSuspended || session.getUnplayedDurationMs() > 0))) {
      this.#progressTimeMs = nowMs;
      session.recordProgress();
    }
    const failure = session.getFailure();
    const hasReconnected = this.#failure === "reconnecting" && session.isConnected;
    this.#failure = failure ?? (hasReconnected ? null : this.#failure);
    this.#codecs = session.getCodecs() ?? this.#codecs;

    const delaySeconds = session.getDelaySeconds();
    const isObsolete = failure !== null || delaySeconds > MAX_DELAY_SECONDS;
    if (isObsolete && isPaused) session.suspendLoading();
    else if (isObsolete && nowMs - session.startTimeMs > RESTART_INTERVAL_MS) this.#restartSession();

    let condition = isPaused ? "paused" : "playing";
    if (nowMs - this.#progressTimeMs > STALL_THRESHOLD_MS) condition = "waiting";
    if (this.#failure && !isPaused) condition = this.#failure;
    if (this.hasMatchEnded && (video.ended || condition !== "playing")) condition = "ended";
    return { condition, delaySeconds, ...this.#codecs };
  }
}
