// The frames of one track on their way into a SourceBuffer.

import { concatBytes, getSample } from "./records.js";
import { RAW_MPEG_AUDIO_TYPE } from "./tracks.js";

// Played media is removed in steps of this length, and at least this much is kept. A removal extends to the next keyframe.
const RETENTION_SECONDS = 15;
// Exceeds the rounding of a frame's times.
const CONTIGUITY_TOLERANCE_SECONDS = 0.001;

export class TrackBuffer {
  track;
  #video;
  #sourceBuffer = null;
  #timeOffset;
  #onError;
  /** Bytes to append, and functions that must run while the SourceBuffer is idle. */
  #queue = [];
  #format = null;
  #endTime = null;
  #removedTime = 0;

  /** `timeOffset` is a frame's `time` minus the time in its fragment. */
  constructor(track, video, timeOffset, onError) {
    this.track = track;
    this.#video = video;
    this.#timeOffset = timeOffset;
    this.#onError = onError;
  }

  get isIdle() {
    return this.#queue.length === 0 && !this.#sourceBuffer?.updating;
  }

  /** `format` is the track's at the time of the frame. */
  pushFrame({ time, endTime, payload }, format) {
    const isRaw = format.type === RAW_MPEG_AUDIO_TYPE;
    const hasNewType = format.type !== this.#format?.type;
    if (this.#format && hasNewType) this.#queue.push(() => this.#sourceBuffer.changeType(format.type));
    if (hasNewType && !isRaw) this.#queue.push(() => Object.assign(this.#sourceBuffer, { mode: "segments", timestampOffset: this.#timeOffset }));
    if (format !== this.#format && !isRaw) this.#queue.push(format.initSegment);
    // Without a container, each frame follows the previous one.
    if (isRaw && (hasNewType || time > this.#endTime + CONTIGUITY_TOLERANCE_SECONDS)) this.#queue.push(() => (this.#sourceBuffer.timestampOffset = time));
    this.#queue.push(isRaw ? getSample(payload) : payload);
    [this.#format, this.#endTime] = [format, endTime];
  }

  /** Every SourceBuffer must exist before the first append. */
  attachSource(mediaSource, type) {
    this.#sourceBuffer = mediaSource.addSourceBuffer(type);
    this.#sourceBuffer.onupdateend = () => this.flushQueue();
    this.#sourceBuffer.onerror = this.#onError;
  }

  detachSource() {
    if (this.#sourceBuffer) this.#sourceBuffer.onupdateend = this.#sourceBuffer.onerror = null;
    [this.#sourceBuffer, this.#queue] = [null, []];
  }

  flushQueue() {
    const [sourceBuffer, queue] = [this.#sourceBuffer, this.#queue];
    if (!sourceBuffer || sourceBuffer.updating || queue.length === 0 || this.#video.error) return;
    try {
      if (this.#video.currentTime > this.#removedTime + 2 * RETENTION_SECONDS) {
        this.#removedTime = this.#video.currentTime - RETENTION_SECONDS;
        return sourceBuffer.remove(0, this.#removedTime);
      }
      while (typeof queue[0] === "function") queue.shift()();
      const count = queue.findIndex((entry) => typeof entry === "function");
      sourceBuffer.appendBuffer(concatBytes(queue.splice(0, count < 0 ? queue.length : count)));
    } catch {
      // The buffer is full, or the browser has closed the source.
      this.#onError();
    }
  }
}
