// Plays a live stream in a video element through Media Source Extensions, and reports its condition.

import { CHECK_INTERVAL_MS, Session } from "./session.js";
import { MediaSourceClass } from "./tracks.js";

const UPDATE_INTERVAL_MS = 250;
// The least time from the start of a session that fails to the next one.
const RESTART_INTERVAL_MS = 1000;
// Playback that has not advanced for this long is reported as stalled.
const STALL_THRESHOLD_MS = 1000;
// Media that has arrived for this long without being played is reported as unplayable.
const DECODE_TIMEOUT_MS = 6000;
// Further behind live, a paused player stops loading.
const MAX_DELAY_SECONDS = 8;
// Audio whose session has lasted this long is decodable, so its earlier failures no longer count.
const AUDIO_RECOVERY_MS = 5000;
// After its second failure in a row, an audio track is left out for this long. Each further failure doubles that.
const AUDIO_RETRY_DELAY_MS = 5000;

/**
 * @typedef {object} Playback
 * @property {"playing" | "paused" | "waiting" | "reconnecting" | "unplayable" | "ended"} condition
 * @property {number} delaySeconds How far the picture is behind the newest media.
 * @property {string[]} codecs The names of the stream's video and audio codecs.
 * @property {string[]} unsupportedCodecs Those that the browser is known to lack.
 * @property {{language: string | null, isDescription: boolean, isSelected: boolean}[]} audioTracks Those that the browser can play.
 */

/** The source time of each element's last picture. It outlasts a player, so that the next one does not move backward. */
const shownSourceTimes = new WeakMap();

/** Leaves out audio that the browser fails to decode, because such a failure also stops the video. */
class AudioFailures {
  /** By PID. */
  #entries = new Map();

  hasFailed({ pid }) {
    return performance.now() < this.#entries.get(pid)?.retryTimeMs;
  }

  recordFailure({ pid }, sessionDurationMs) {
    const count = 1 + (sessionDurationMs < AUDIO_RECOVERY_MS ? (this.#entries.get(pid)?.count ?? 0) : 0);
    this.#entries.set(pid, { count, retryTimeMs: count > 1 ? performance.now() + AUDIO_RETRY_DELAY_MS * 2 ** (count - 2) : 0 });
  }
}

export class LivePlayer {
  /** While set, the player finishes its buffer and opens no further stream. */
  hasMatchEnded = false;
  /** Whether the viewer has paused. Unlike the element's `paused`, it outlasts a session. */
  isPaused = false;
  #video;
  #openStream;
  #onCue = null;
  #session = null;
  /** The condition after a failed session. It lasts until playback advances again. */
  #failedCondition = null;
  #trackFields = { codecs: [], unsupportedCodecs: [], audioTracks: [] };
  /** Shared with the sessions. */
  #audioPreference = {};
  #audioFailures = new AudioFailures();
  #position = 0;
  #progressTimeMs = -Infinity;
  #abortController = new AbortController();

  /**
   * `openStream(signal, skipsBuffer)` resolves to a ReadableStream of records that begins at the latest keyframe,
   * or with `skipsBuffer` at the next.
   */
  constructor(video, openStream) {
    this.#video = video;
    this.#openStream = openStream;
  }

  /** Starts to load. Calls `onUpdate` with a {@link Playback} several times a second, and `onCue` with each SCTE-35 cue. */
  startPlayback(onUpdate, onCue) {
    if (!MediaSourceClass) {
      // Later, so that a caller can first add its listeners.
      setTimeout(() => onUpdate({ condition: "unplayable", delaySeconds: 0, ...this.#trackFields }));
      return;
    }
    const [video, { signal }] = [this.#video, this.#abortController];
    // An element also pauses by itself at its end and at an error.
    video.addEventListener("pause", () => (this.isPaused ||= video.paused && !video.ended && !video.error && video.readyState > 0), { signal });
    video.addEventListener("play", () => video.paused || this.#resumePlayback(), { signal });
    this.#onCue = onCue;
    this.#restartSession();
    const timers = [setInterval(() => this.#checkSession(), CHECK_INTERVAL_MS), setInterval(() => onUpdate(this.#getPlayback()), UPDATE_INTERVAL_MS)];
    signal.addEventListener("abort", () => timers.forEach(clearInterval));
  }

  /** Closes the stream and releases the video element. */
  destroy() {
    this.#abortController.abort();
    if (!this.#session) return;
    this.#endSession();
    this.#session = null;
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  setMatchEnded(hasMatchEnded) {
    const isNextMatch = this.hasMatchEnded && !hasMatchEnded;
    this.hasMatchEnded = hasMatchEnded;
    if (!isNextMatch || !this.#session) return;
    // A paused player opens the next match's stream when it is resumed.
    if (this.isPaused) this.#session.suspendLoading();
    else this.#restartSession();
  }

  /** `preference` has `language` and `isDescription`. The nearest track plays. */
  selectAudio({ language, isDescription }) {
    Object.assign(this.#audioPreference, { language, isDescription });
  }

  returnToLive() {
    if (!this.#session) return;
    this.#session.seekToLiveEdge();
    this.#resumePlayback();
    if (this.#session.hasStarted) void this.#requestPlayback();
  }

  #resumePlayback() {
    this.isPaused = false;
    if (this.#session.isSuspended) this.#restartSession();
  }

  #endSession() {
    const sourceTime = this.#session.getShownSourceTime();
    if (sourceTime !== undefined) shownSourceTimes.set(this.#video, sourceTime);
    this.#session.destroy();
  }

  #restartSession() {
    if (this.hasMatchEnded) return;
    const previous = this.#session;
    const audioTrack = previous?.failure === "decoder" && previous.findFailedAudioTrack();
    if (audioTrack) this.#audioFailures.recordFailure(audioTrack, performance.now() - previous.startTimeMs);
    // The frame at which the video decoder has failed follows the latest keyframe.
    const skipsBuffer = previous?.failure === "decoder" && !audioTrack;
    if (previous) this.#endSession();
    // What is left of the previous session would play on, beyond the position at which the next one starts.
    if (previous?.hasStarted) this.#video.playbackRate = 0;
    this.#session = new Session(this.#video, {
      openStream: (signal) => this.#openStream(signal, skipsBuffer),
      audioPreference: this.#audioPreference,
      hasFailed: (track) => this.#audioFailures.hasFailed(track),
      shownSourceTime: shownSourceTimes.get(this.#video),
      onCue: (cue) => this.#onCue?.(cue),
      onStart: () => {
        this.#position = this.#video.currentTime;
        if (!this.isPaused) void this.#requestPlayback();
      },
    });
  }

  async #requestPlayback() {
    try {
      await this.#video.play();
    } catch (error) {
      // Browsers allow sound only after a user gesture. Other rejections mean a restart.
      if (error.name !== "NotAllowedError") return;
      if (this.#video.muted) return void (this.isPaused = true);
      this.#video.muted = true;
      // A page tells this from the viewer's own muting by the event, which must therefore precede playback.
      await new Promise((resolve) => this.#video.addEventListener("volumechange", resolve, { once: true }));
      if (this.isPaused || !this.#session) return;
      await this.#requestPlayback();
    }
  }

  #checkSession() {
    const [video, session, nowMs] = [this.#video, this.#session, performance.now()];
    const hasAdvanced = session.hasStarted && !video.paused && !video.seeking && video.currentTime > this.#position;
    if (hasAdvanced || (this.isPaused && session.hasStarted && (session.isSuspended || session.unplayedDurationMs > 0))) {
      [this.#progressTimeMs, this.#failedCondition] = [nowMs, null];
      session.recordProgress();
    }
    session.controlPlayback();
    this.#position = video.currentTime;

    if (session.unplayedDurationMs > DECODE_TIMEOUT_MS) {
      this.#failedCondition = "unplayable";
      // A decoder can also fail by producing nothing.
      if (session.getDelaySeconds() > DECODE_TIMEOUT_MS / 2000 || video.seeking) session.failure ??= session.hasStarted ? "decoder" : null;
    }
    if (session.failure === "connection") this.#failedCondition = "reconnecting";
    else if (session.failure === "decoder" && video.played.length === 0) this.#failedCondition = "unplayable";
    else if (this.#failedCondition === "reconnecting" && session.isConnected) this.#failedCondition = null;

    if (this.isPaused && session.hasStarted) {
      if (session.failure || session.getDelaySeconds() > MAX_DELAY_SECONDS) session.suspendLoading();
    } else if (session.failure && nowMs - session.startTimeMs > RESTART_INTERVAL_MS) {
      this.#restartSession();
    }
  }

  #getPlayback() {
    this.#trackFields = this.#session.describeTracks() ?? this.#trackFields;
    let condition = this.isPaused ? "paused" : "playing";
    if (performance.now() - this.#progressTimeMs > STALL_THRESHOLD_MS) condition = "waiting";
    if (this.#failedCondition && condition !== "paused") condition = this.#failedCondition;
    if (this.hasMatchEnded && (this.#video.ended || condition !== "playing")) condition = "ended";
    return { condition, delaySeconds: this.#session.getDelaySeconds(), ...this.#trackFields };
  }
}
