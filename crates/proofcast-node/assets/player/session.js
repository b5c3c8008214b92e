// One connection to the stream, with the MediaSource that it feeds. A session keeps the tracks with which it has started.

import { DelayController } from "./delay-controller.js";
import { RecordReader, getSample, replaceSample } from "./records.js";
import { RecoveryPointRewriter, isIdrFrame } from "./recovery.js";
import { TrackBuffer } from "./track-buffer.js";
import { MediaSourceClass, TrackList } from "./tracks.js";

export const CHECK_INTERVAL_MS = 100;
// A longer time between two arrivals is an outage, which does not count toward a timeout.
const MAX_ARRIVAL_INTERVAL_MS = 1000;
// A decoder holds back frames, so playback can stop this long before the end of a buffered range.
const MAX_HOLE_DISTANCE_SECONDS = 1;
// WebKit lists a frame as a range of its own until the B frames before it arrive, and hangs in a seek to it.
const MIN_RANGE_SECONDS = 0.2;
// Keeps a rounded seek target inside its range.
const SEEK_MARGIN_SECONDS = 0.001;
// A stream starts at the latest keyframe, so at most this long before what an earlier session has shown.
const MAX_GOP_SECONDS = 12;
// If media that has been shown arrives for longer, the source has restarted its timestamps.
const MAX_BACKLOG_DURATION_MS = 3000;
// A browser shows the frame at time 0 as soon as it has one, and Chromium any within 1 s. So a session that must not show its first keyframe starts later.
const RESUMPTION_OFFSET_SECONDS = 2;
// A browser presents frames a little ahead of `currentTime`.
const MAX_PICTURE_LEAD_SECONDS = 0.1;
// A track that stalled the previous session ends at about its last picture.
const MIN_NEW_MEDIA_SECONDS = 0.25;
// Bounds the memory of a hidden page, whose media element may not load until it is shown.
const MAX_QUEUED_SECONDS = 30;
// WebKitGTK flushes its decoder at each change of the rate, and may then repeat a frame. So there, stalls and seeks alone adapt the buffer.
// It can also hang in a seek before its first frame.
const IS_WEBKIT = globalThis.navigator?.vendor?.startsWith("Apple");
// Another seek ends such a hang. One that succeeds takes a few tens of milliseconds.
const WEBKIT_SEEK_TIMEOUT_MS = 1000;
// More than a decoder holds back before its first frame.
const PREROLL_SECONDS = 0.5;

const getNowSeconds = () => performance.now() / 1000;

/**
 * @typedef {"connection" | "tracks" | "position" | "decoder"} Failure Why a session must be replaced: the stream has failed, other tracks
 * should play, the decoder cannot continue at the live edge, or it has failed.
 */

export class Session {
  startTimeMs = performance.now();
  isConnected = false;
  /** @type {Failure | null} */
  failure = null;
  #video;
  #options;
  #abortController = new AbortController();
  #timeOffset;
  #tracks;
  /** Each frame with its format, until the tracks are selected. */
  #earlyFrames = [];
  /** @type {TrackBuffer[] | null} */
  #buffers = null;
  #mediaSource = null;
  #controller = new DelayController();
  #rewriter = new RecoveryPointRewriter();
  /** The time of the first H.264 keyframe after the start that is not an IDR frame. The decoder fails if it starts there. */
  #maxSeekTime = Infinity;
  /** Where the playhead starts at the earliest, since earlier frames have been shown. */
  #minTime = null;
  /** The source time minus the time of the newest frame, and of the frames before each change. */
  #sourceOffsets = [];
  #hasStarted = false;
  #hasStreamEnded = false;
  #suspensionTimeMs = null;
  #firstFrameTimeMs = null;
  #arrivalTimeMs = Infinity;
  #unplayedDurationMs = 0;
  #skippedHoleEnd = null;
  #shortageTimer;
  #seekTimeMs = null;

  /**
   * `options` has `openStream(signal)`, `audioPreference`, `hasFailed(track)`, `onCue(cue)`, `onStart()`, which is called once the
   * element has its source, and `shownSourceTime`, the source time of the last picture of an earlier session.
   */
  constructor(video, options) {
    this.#video = video;
    this.#options = options;
    this.#timeOffset = options.shownSourceTime === undefined ? 0 : RESUMPTION_OFFSET_SECONDS;
    this.#tracks = new TrackList(this.#timeOffset, options.audioPreference, options.hasFailed);
    this.#readStream().catch(() => {
      if (!this.#abortController.signal.aborted) this.failure ??= "connection";
    });
  }

  /** Whether the element plays this session. Until then it keeps the last picture of the previous one. */
  get hasStarted() {
    return this.#hasStarted;
  }

  get isSuspended() {
    return this.#suspensionTimeMs !== null;
  }

  /** For how long media has been arriving since `recordProgress`. */
  get unplayedDurationMs() {
    return this.#unplayedDurationMs;
  }

  recordProgress() {
    this.#unplayedDurationMs = 0;
  }

  describeTracks() {
    return this.#tracks.describeTracks(this.#tracks.selectTracks());
  }

  /** Returns the audio track if the element's error points to it. */
  findFailedAudioTrack() {
    const track = this.#buffers?.find(({ track }) => track.kind === "audio")?.track;
    return this.#buffers?.length === 1 || /audio|aac/i.test(this.#video.error?.message) ? track : undefined;
  }

  /** Returns a source time that no picture has passed, or `undefined` before the first. */
  getShownSourceTime() {
    const { currentTime } = this.#video;
    const entry = this.#sourceOffsets.find(({ time }) => time <= currentTime) ?? this.#sourceOffsets.at(-1);
    return this.#hasStarted && entry ? currentTime + MAX_PICTURE_LEAD_SECONDS + entry.offset : undefined;
  }

  getDelaySeconds() {
    const bufferedSeconds = this.#hasStarted ? Math.max(0, this.#tracks.endTime - this.#video.currentTime) : 0;
    // Unlike performance.now(), the wall clock keeps running while the device sleeps.
    return bufferedSeconds + (this.isSuspended ? (Date.now() - this.#suspensionTimeMs) / 1000 : 0);
  }

  /** Keeps the playhead near the live edge, and checks for failures. Call it every `CHECK_INTERVAL_MS`. */
  controlPlayback() {
    const video = this.#video;
    if (this.#mediaSource && video.error) this.failure = "decoder";
    if (this.failure || !this.#mediaSource) return;
    if (this.#hasStreamEnded && this.#mediaSource.readyState === "open" && this.#buffers.every(({ isIdle }) => isIdle)) this.#mediaSource.endOfStream();
    if (IS_WEBKIT) this.#repeatStalledSeek();
    if (video.buffered.length === 0 || video.seeking) return;
    if (!this.#hasStarted) {
      const startTime = this.#findBufferedTime(Math.max(this.#minTime, Math.min(this.#getLiveTime(), this.#maxSeekTime - MAX_HOLE_DISTANCE_SECONDS)));
      if (startTime === undefined || (IS_WEBKIT && !this.#hasPrerolled(startTime))) return;
      if (startTime > video.currentTime + MAX_PICTURE_LEAD_SECONDS) video.currentTime = startTime;
      this.#hasStarted = true;
      this.#options.onStart();
    } else if (!video.paused && !this.#skipBufferHole()) {
      const rate = this.#hasStreamEnded ? 1 : this.#controller.selectRate(getNowSeconds(), video.currentTime, video.playbackRate);
      if (rate === null) this.seekToLiveEdge();
      else if (!IS_WEBKIT) this.#applyRate(rate);
    }
  }

  seekToLiveEdge() {
    if (!this.#hasStarted || !this.#buffers.every(({ isIdle }) => isIdle)) return;
    const time = this.#findBufferedTime(this.#getLiveTime());
    if (time > this.#video.currentTime + MAX_PICTURE_LEAD_SECONDS) this.#seekForward(time);
  }

  /** Closes the connection and keeps the picture. */
  suspendLoading() {
    this.#suspensionTimeMs ??= Date.now();
    this.#abortController.abort();
  }

  /** Leaves the element as it is. */
  destroy() {
    clearTimeout(this.#shortageTimer);
    this.#abortController.abort();
    for (const buffer of this.#buffers ?? []) buffer.detachSource();
    if (this.#mediaSource) this.#mediaSource.onsourceopen = null;
  }

  #repeatStalledSeek() {
    this.#seekTimeMs = this.#video.seeking ? (this.#seekTimeMs ?? performance.now()) : null;
    if (this.#seekTimeMs === null || performance.now() - this.#seekTimeMs < WEBKIT_SEEK_TIMEOUT_MS) return;
    this.#seekTimeMs = null;
    this.#seekForward(this.#findBufferedTime(this.#video.currentTime + MAX_PICTURE_LEAD_SECONDS));
  }

  /** Also schedules a check for when the buffer runs short, if that precedes the next regular one. */
  #applyRate(rate) {
    const video = this.#video;
    if (rate !== video.playbackRate) video.playbackRate = rate;
    const delayMs = 1000 * this.#controller.getShortageDelay(video.currentTime, rate);
    clearTimeout(this.#shortageTimer);
    if (delayMs < CHECK_INTERVAL_MS && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#shortageTimer = setTimeout(() => this.controlPlayback(), Math.ceil(delayMs) + 1);
    }
  }

  async #readStream() {
    const { signal } = this.#abortController;
    const [streamReader, recordReader] = [(await this.#options.openStream(signal)).getReader(), new RecordReader(this.#timeOffset)];
    this.isConnected = true;
    for (;;) {
      const { value, done } = await streamReader.read();
      if (signal.aborted) return;
      if (done) return void (this.#hasStreamEnded = true);
      if (!this.failure) this.#handleRecords(recordReader.readRecords(value));
    }
  }

  #handleRecords(records) {
    let followsGap = false;
    for (const record of records) {
      if (record.kind === "frame" || record.kind === "activity") this.#recordArrival();
      if (record.kind === "frame") {
        followsGap ||= record.followsGap;
        this.#handleFrame(record);
      } else if (record.kind === "cue") {
        this.#options.onCue({ time: record.time, section: record.payload.slice() });
      } else {
        this.#tracks.handleRecord(record);
      }
    }
    // A listener of a cue may have ended the session.
    if (this.#abortController.signal.aborted) return;
    const tracks = this.#tracks.selectTracks();
    const isReady = tracks.length > 0 && tracks.every(({ format }) => format);
    if (!this.#buffers) {
      this.#earlyFrames = this.#earlyFrames.filter(([{ endTime }]) => endTime > this.#tracks.endTime - MAX_QUEUED_SECONDS);
      if (!isReady || !this.#hasNewMedia(tracks)) return;
      this.#openSource(tracks);
    } else if (isReady && (tracks.length !== this.#buffers.length || tracks.some((track, index) => track !== this.#buffers[index].track))) {
      this.failure ??= "tracks";
    } else if (!this.#hasStarted && this.#tracks.endTime > this.#minTime + MAX_QUEUED_SECONDS) {
      this.failure ??= "position";
    }
    this.#controller.recordArrival(getNowSeconds(), Math.min(...this.#buffers.map(({ track }) => track.endTime)), followsGap);
    for (const buffer of this.#buffers) buffer.flushQueue();
    this.controlPlayback();
  }

  #handleFrame(frame) {
    const track = this.#tracks.findTrack(frame.pid);
    if (this.#minTime === null) {
      const overlapSeconds = this.#options.shownSourceTime - frame.sourceTime;
      this.#minTime = overlapSeconds > 0 && overlapSeconds < MAX_GOP_SECONDS ? frame.time + overlapSeconds : 0;
      this.#firstFrameTimeMs = performance.now();
    }
    this.#tracks.handleRecord(frame);
    if (track.unsupportedName !== null) return;
    if (this.#buffers) this.#bufferFrame(frame, track.format);
    else this.#earlyFrames.push([frame, track.format]);
  }

  /** Returns whether each of `tracks` has passed the last picture of the previous session. */
  #hasNewMedia(tracks) {
    const hasNewMedia = tracks.every(({ endTime }) => endTime > this.#minTime + (this.#minTime > 0 ? MIN_NEW_MEDIA_SECONDS : 0));
    if (hasNewMedia || performance.now() - this.#firstFrameTimeMs < MAX_BACKLOG_DURATION_MS) return hasNewMedia;
    this.#minTime = 0;
    return true;
  }

  #openSource(tracks) {
    this.#buffers = tracks.map((track) => new TrackBuffer(track, this.#video, this.#timeOffset, () => (this.failure ??= "decoder")));
    const types = tracks.map(({ pid }) => this.#earlyFrames.find(([frame]) => frame.pid === pid)?.[1].type);
    for (const [frame, format] of this.#earlyFrames.splice(0)) this.#bufferFrame(frame, format);
    const mediaSource = (this.#mediaSource = new MediaSourceClass());
    const url = URL.createObjectURL(mediaSource);
    mediaSource.onsourceopen = () => {
      mediaSource.onsourceopen = null;
      URL.revokeObjectURL(url);
      mediaSource.duration = Infinity;
      this.#buffers.forEach((buffer, index) => buffer.attachSource(mediaSource, types[index] ?? buffer.track.format.type));
      for (const buffer of this.#buffers) buffer.flushQueue();
    };
    this.#video.addEventListener("loadedmetadata", () => this.controlPlayback(), { signal: this.#abortController.signal });
    // A ManagedMediaSource opens only without AirPlay.
    if (MediaSourceClass !== globalThis.MediaSource) this.#video.disableRemotePlayback = true;
    this.#video.src = url;
  }

  #bufferFrame(frame, format) {
    const buffer = this.#buffers.find(({ track }) => track.pid === frame.pid);
    if (!buffer || this.failure) return;
    if (buffer === this.#buffers[0] && !frame.followsGap) this.#recordSourceOffset(frame);
    if (!format.type.includes("avc1")) return buffer.pushFrame(frame, format);

    const sample = getSample(frame.payload);
    if (frame.isKeyframe && this.#rewriter.hasStarted && !isIdrFrame(sample)) {
      this.#maxSeekTime = Math.min(this.#maxSeekTime, frame.time);
      // Only a new decoder can start at such a frame.
      if (frame.followsGap) return void (this.failure = "position");
    }
    const output = this.#rewriter.rewriteFrame(sample, frame.isKeyframe);
    buffer.pushFrame(output === sample ? frame : { ...frame, payload: replaceSample(frame.payload, output) }, format);
  }

  #recordSourceOffset({ time, sourceTime }) {
    const [offset, latest] = [sourceTime - time, this.#sourceOffsets[0]];
    if (!(Math.abs(offset - latest?.offset) < SEEK_MARGIN_SECONDS)) this.#sourceOffsets = [{ time, offset }, ...this.#sourceOffsets.slice(0, 7)];
  }

  #recordArrival() {
    const nowMs = performance.now();
    this.#unplayedDurationMs += Math.min(Math.max(0, nowMs - this.#arrivalTimeMs), MAX_ARRIVAL_INTERVAL_MS);
    this.#arrivalTimeMs = nowMs;
  }

  #getLiveTime() {
    return this.#controller.getTargetTime(getNowSeconds());
  }

  /** Returns the earliest buffered time from `minTime` on, if there is one. A seek into a hole would never end. */
  #findBufferedTime(minTime) {
    const range = this.#listRanges().find(({ end }) => end > minTime);
    return range && Math.max(minTime, range.start + SEEK_MARGIN_SECONDS);
  }

  /** Returns whether the decoder has its first frame or, if nothing is buffered at the playhead, will have one at `startTime`. */
  #hasPrerolled(startTime) {
    const ranges = this.#listRanges();
    if (ranges[0].start < MAX_PICTURE_LEAD_SECONDS && ranges.length === 1) return this.#video.readyState >= HTMLMediaElement.HAVE_CURRENT_DATA;
    return ranges.some(({ start, end }) => start <= startTime && end > start + PREROLL_SECONDS && end > startTime);
  }

  #listRanges() {
    const { buffered } = this.#video;
    const ranges = Array.from({ length: buffered.length }, (_, index) => ({ start: buffered.start(index), end: buffered.end(index) }));
    return ranges.filter(({ start, end }, index) => index === 0 || end - start > MIN_RANGE_SECONDS);
  }

  #seekForward(time) {
    if (time >= this.#maxSeekTime) this.failure ??= "position";
    else if (time > this.#video.currentTime) this.#video.currentTime = time;
  }

  /** Seeks once across each hole that playback reaches. Audio without a silent frame leaves one, and so does an eviction. */
  #skipBufferHole() {
    const { currentTime, readyState } = this.#video;
    const position = currentTime + (readyState < HTMLMediaElement.HAVE_FUTURE_DATA ? MAX_HOLE_DISTANCE_SECONDS : 0);
    const ranges = this.#listRanges();
    const holeEnd = ranges.slice(1).filter((_, index) => ranges[index].end <= position).at(-1)?.start ?? null;
    const isNewHole = holeEnd !== null && holeEnd !== this.#skippedHoleEnd;
    if (isNewHole) this.#seekForward(holeEnd + SEEK_MARGIN_SECONDS);
    this.#skippedHoleEnd = holeEnd;
    return isNewHole;
  }
}
