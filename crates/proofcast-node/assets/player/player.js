// Plays a live MPEG-TS stream in a video element through mpegts.js, and reports its condition.

import { Session, TARGET_DELAY_SECONDS } from "./session.js";

const CHECK_INTERVAL_MS = 250;
const RESTART_INTERVAL_MS = 2000;
// Playback that has not advanced for this long is reported as stalled.
const STALL_THRESHOLD_MS = 1500;
// Further behind live, a paused player stops loading and a playing one restarts.
const MAX_DELAY_SECONDS = 8;
// Audio that has played for this long is decodable, so its earlier failures no longer count.
const AUDIO_RECOVERY_SECONDS = 5;
// After its second failure in a row, the audio is left out for this long. Each further failure doubles that.
const AUDIO_RETRY_DELAY_MS = 5000;

/**
 * @typedef {object} Playback
 * @property {"playing" | "paused" | "waiting" | "reconnecting" | "unplayable" | "ended"} condition
 * @property {number} delaySeconds How far the picture is behind the newest media.
 * @property {string[]} codecs The names of the stream's video and audio codecs.
 * @property {string[]} unsupportedCodecs Those that the browser is known to lack.
 */

/** Decides when sessions leave out audio that the browser fails to decode, because such a failure also stops the video. */
class AudioFallback {
  isActive = false;
  #failureCount = 0;
  /** The time of the next attempt. `null` for an irregular format, which is tried again only when it changes. */
  #retryTimeMs = null;
  #irregularAudioName = null;

  shouldRetry(session) {
    if (!this.isActive) return false;
    if (this.#retryTimeMs !== null) return performance.now() > this.#retryTimeMs;
    return session.irregularAudioName !== undefined && session.irregularAudioName !== this.#irregularAudioName;
  }

  recordSessionEnd(session, positionSeconds) {
    if (session.hasProgramChanged || (!this.isActive && positionSeconds > AUDIO_RECOVERY_SECONDS)) this.#failureCount = 0;
    if (session.hasProgramChanged || this.shouldRetry(session)) {
      this.isActive = false;
    } else if (session.hasAudioFailed()) {
      this.#failureCount++;
      this.#irregularAudioName = session.irregularAudioName;
      this.isActive = Boolean(this.#irregularAudioName) || this.#failureCount > 1;
      this.#retryTimeMs = this.#irregularAudioName ? null : performance.now() + AUDIO_RETRY_DELAY_MS * 2 ** (this.#failureCount - 2);
    }
  }
}

export class LivePlayer {
  /** While set, the player finishes its buffer and opens no further stream. */
  hasMatchEnded = false;
  #video;
  #openStream;
  #session = null;
  /** The condition after a failed session. It lasts until playback advances again. */
  #failure = null;
  #codecs = { codecs: [], unsupportedCodecs: [] };
  #audioFallback = new AudioFallback();
  #position = 0;
  #hasShownPicture = false;
  #progressTimeMs = -Infinity;
  #abortController = new AbortController();

  /**
   * `openStream(signal, skipsBuffer)` resolves to a ReadableStream of MPEG-TS bytes that begins at the latest keyframe,
   * or with `skipsBuffer` at the next.
   */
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
    if (this.#session) this.#audioFallback.recordSessionEnd(this.#session, this.#position);
    // A picture that has been shown may be later than the latest keyframe.
    const skipsBuffer = (this.#hasShownPicture ||= this.#session !== null && this.#video.played.length > 0);
    this.#session?.destroy();
    this.#session = new Session(this.#video, (signal) => this.#openStream(signal, skipsBuffer), this.#session?.isAudioAbsent ?? false, this.#audioFallback.isActive);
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
    session.skipBufferHole();
    const failure = session.getFailure() ?? (this.#audioFallback.shouldRetry(session) ? "reconnecting" : null);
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
