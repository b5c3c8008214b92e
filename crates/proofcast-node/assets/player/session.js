// One connection to the stream, with the mpegts.js player that it feeds.

import { CodecFilter } from "./codecs.js";
import { createLoaderClass } from "./loader.js";
import { getPid, isUnitStart } from "./packet.js";
import { RecoveryPointRewriter } from "./recovery.js";
import { SilenceInserter } from "./silence.js";
import { ContinuousTimeline } from "./timeline.js";

// A session fails when frames have arrived for this long without being played.
const DECODE_TIMEOUT_MS = 6000;
// A longer time between two frames is an outage, which does not count toward a timeout.
const MAX_FRAME_INTERVAL_MS = 1000;
// After this much video without audio, the audio track is removed, because the video would wait for it.
const AUDIO_TIMEOUT_SECONDS = 2;
// A decoder holds back frames, so playback can stop this long before the end of a buffered range.
const MAX_HOLE_DISTANCE_SECONDS = 1;
// Keeps a rounded seek target inside its range.
const SEEK_MARGIN_SECONDS = 0.001;
export const TARGET_DELAY_SECONDS = 1;
const PLAYER_CONFIG = {
  enableStashBuffer: false,
  lazyLoad: false,
  autoCleanupSourceBuffer: true,
  autoCleanupMaxBackwardDuration: 30,
  autoCleanupMinBackwardDuration: 15,
  // Playback starts up to one GOP behind. It returns to the live edge by playing slightly fast,
  // and seeks only when it is far behind.
  liveSync: true,
  liveSyncMaxLatency: 2,
  liveSyncTargetLatency: TARGET_DELAY_SECONDS,
  liveSyncPlaybackRate: 1.1,
  liveBufferLatencyChasing: true,
  liveBufferLatencyMaxLatency: 6,
  liveBufferLatencyMinRemain: TARGET_DELAY_SECONDS,
};

export class Session {
  startTimeMs = performance.now();
  isConnected = false;
  isAudioRejected;
  #video;
  #player;
  #abortController = new AbortController();
  #timeline = new ContinuousTimeline();
  #recoveryPointRewriter = new RecoveryPointRewriter();
  #silenceInserter = new SilenceInserter();
  #codecFilter;
  #removesAudio;
  /** The duration of the video since the last audio frame. */
  #audioGapSeconds;
  #failure = null;
  #suspensionTimeMs = null;
  #frameTimeMs = Infinity;
  #unplayedDurationMs = 0;
  #skippedHoleEnd = null;

  /**
   * With `removesAudio` the session plays only the video, and fails when the audio returns.
   * With `isAudioRejected` it plays only the video in any case.
   */
  constructor(video, openStream, removesAudio, isAudioRejected) {
    this.#codecFilter = new CodecFilter(removesAudio || isAudioRejected);
    this.isAudioRejected = isAudioRejected;
    this.#removesAudio = removesAudio;
    this.#audioGapSeconds = removesAudio ? Infinity : 0;
    const connect = async () => {
      const stream = await openStream(this.#abortController.signal);
      this.isConnected = true;
      return stream;
    };
    const customLoader = createLoaderClass(connect, this.#abortController, (packet) => {
      this.#codecFilter.rewritePacket(packet);
      if (this.#codecFilter.isFrameStart(packet)) this.#recordFrame();
      this.#timeline.rewritePacket(packet);
      this.#silenceInserter.videoStartTime ??= this.#timeline.getTime(this.#codecFilter.findPid("video"));
      if (isUnitStart(packet)) this.#updateAudioGap(getPid(packet));
      if (isUnitStart(packet) && getPid(packet) === this.#codecFilter.findPid("audio")) this.#codecFilter.inspectAudio(packet);
      if (this.#codecFilter.isH264Video(packet)) return this.#recoveryPointRewriter.handlePacket(packet);
      return this.#codecFilter.isMpegAudio(packet) ? [...this.#silenceInserter.handlePacket(packet), packet] : [packet];
    });
    this.#video = video;
    // mpegts.js requires a URL, which the loader ignores.
    this.#player = mpegts.createPlayer({ type: "mpegts", isLive: true, url: "live" }, { ...PLAYER_CONFIG, customLoader });
    this.#player.on(mpegts.Events.ERROR, (type) => {
      this.#failure ??= type === mpegts.ErrorTypes.NETWORK_ERROR ? "reconnecting" : "unplayable";
    });
    this.#player.attachMediaElement(video);
    this.#player.load();
  }

  get isSuspended() {
    return this.#suspensionTimeMs !== null;
  }

  get isAudioAbsent() {
    return this.#audioGapSeconds > AUDIO_TIMEOUT_SECONDS;
  }

  get irregularAudioName() {
    return this.#codecFilter.irregularAudioName;
  }

  get hasProgramChanged() {
    return this.#codecFilter.hasProgramChanged;
  }

  getCodecs() {
    const codecs = this.#codecFilter.getCodecs();
    if (this.isAudioRejected && this.#codecFilter.findPid("audio") !== undefined) codecs.unsupportedCodecs.push(this.#codecFilter.getAudioName());
    return codecs;
  }

  /** Returns whether the media element has failed, and its message or the audio's format points to the audio. */
  hasAudioFailed() {
    const { error } = this.#video;
    if (!error || this.isAudioRejected || this.#codecFilter.findPid("audio") === undefined) return false;
    return Boolean(this.irregularAudioName) || /audio|aac/i.test(error.message);
  }

  /** Seeks once across each hole that playback reaches. Chromium's video waits there, even if the audio continues for 3 s. */
  skipBufferHole() {
    const { buffered, currentTime, paused, readyState, seeking } = this.#video;
    if (paused || seeking) return;
    const position = currentTime + (readyState < HTMLMediaElement.HAVE_FUTURE_DATA ? MAX_HOLE_DISTANCE_SECONDS : 0);
    let holeEnd = null;
    for (let index = 1; index < buffered.length && buffered.end(index - 1) <= position; index++) holeEnd = buffered.start(index);
    if (holeEnd !== null && holeEnd !== this.#skippedHoleEnd) this.#video.currentTime = Math.max(currentTime, holeEnd + SEEK_MARGIN_SECONDS);
    this.#skippedHoleEnd = holeEnd;
  }

  getFailure() {
    // mpegts.js and the media element keep the tracks with which they have started.
    if (this.#codecFilter.hasProgramChanged || this.isAudioAbsent !== this.#removesAudio) return "reconnecting";
    const hasDecodeFailed = this.#video.error || this.getUnplayedDurationMs() > DECODE_TIMEOUT_MS;
    const failure = this.#failure ?? (hasDecodeFailed ? "unplayable" : null);
    // After some playback the cause is damaged or changed media, not the codec.
    return failure && this.#video.played.length > 0 ? "reconnecting" : failure;
  }

  getDelaySeconds() {
    const { buffered, currentTime } = this.#video;
    const bufferedSeconds = buffered.length > 0 ? buffered.end(buffered.length - 1) - currentTime : 0;
    // Unlike performance.now(), the wall clock keeps running while the device sleeps.
    return bufferedSeconds + (this.isSuspended ? (Date.now() - this.#suspensionTimeMs) / 1000 : 0);
  }

  /** Returns for how long frames have been arriving since `recordProgress`. */
  getUnplayedDurationMs() {
    return this.#unplayedDurationMs;
  }

  recordProgress() {
    this.#unplayedDurationMs = 0;
  }

  /** Closes the connection and keeps the picture. */
  suspendLoading() {
    this.#suspensionTimeMs ??= Date.now();
    this.#abortController.abort();
  }

  destroy() {
    this.#abortController.abort();
    this.#player.destroy();
  }

  #updateAudioGap(pid) {
    const audioPid = this.#codecFilter.findPid("audio");
    if (pid === audioPid) this.#audioGapSeconds = 0;
    if (audioPid === undefined || pid !== this.#codecFilter.findPid("video")) return;
    this.#audioGapSeconds += Math.min(this.#timeline.getStepSeconds(pid), MAX_FRAME_INTERVAL_MS / 1000);
  }

  #recordFrame() {
    const nowMs = performance.now();
    this.#unplayedDurationMs += Math.min(Math.max(0, nowMs - this.#frameTimeMs), MAX_FRAME_INTERVAL_MS);
    this.#frameTimeMs = nowMs;
  }
}
