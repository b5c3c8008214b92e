// Removes timestamp discontinuities, at which mpegts.js stalls. An encoder restart, a looped file
// and a failover between two different feeds each cause one.

import { getPayload, getPid, hasAdaptationField, isUnitStart } from "./packet.js";

const TIMESTAMP_MODULUS = 2 ** 33;
export const TICKS_PER_SECOND = 90_000;
// A shorter forward gap is bridged with silence.
const MAX_STEP_TICKS = 2 * TICKS_PER_SECOND;
// Byte offsets from the start of a PES packet.
export const PTS_OFFSET = 9;
const DTS_OFFSET = 14;
const TIMESTAMP_SIZE = 5;

/** Shifts all timestamps by one shared offset, which keeps audio and video synchronized. */
export class ContinuousTimeline {
  #offsetTicks = 0;
  /** For each audio and video PID, the last shifted decode time and the step that led to it. */
  #tracks = new Map();

  /** Rewrites the timestamps of one packet in place. */
  rewritePacket(packet) {
    if (isUnitStart(packet)) this.#rewritePesHeader(getPid(packet), getPayload(packet));
    const hasPcr = hasAdaptationField(packet) && packet[4] >= 7 && packet[5] & 0x10;
    if (hasPcr) this.#rewritePcr(new DataView(packet.buffer, packet.byteOffset + 6));
  }

  /** Returns the shifted decode time of the last frame of `pid`, if it has had one. */
  getTime(pid) {
    return this.#tracks.get(pid)?.time;
  }

  /** Returns the time between the last two frames of `pid`. */
  getStepSeconds(pid) {
    return (this.#tracks.get(pid)?.step ?? 0) / TICKS_PER_SECOND;
  }

  #rewritePesHeader(pid, pes) {
    const fields = findTimestampFields(pes);
    if (fields.length === 0) return;
    const isAudioOrVideo = pes[3] >= 0xc0 && pes[3] <= 0xef;
    if (isAudioOrVideo) this.#updateOffset(pid, readTimestamp(fields.at(-1)));
    for (const field of fields) writeTimestamp(field, this.#shiftTime(readTimestamp(field)));
  }

  #rewritePcr(field) {
    const time = this.#shiftTime(field.getUint32(0) * 2 + (field.getUint8(4) >> 7));
    field.setUint32(0, time / 2);
    field.setUint8(4, ((time % 2) << 7) | (field.getUint8(4) & 0x7f));
  }

  #updateOffset(pid, decodeTime) {
    const time = this.#shiftTime(decodeTime);
    const track = this.#tracks.get(pid) ?? { time, step: 0 };
    const step = subtractTimes(time, track.time);
    if (step >= 0 && step <= MAX_STEP_TICKS) {
      this.#tracks.set(pid, { time, step });
      return;
    }
    // Continue after the track that is furthest ahead, so that none runs backward.
    const ends = [...this.#tracks.values()].map((other) => subtractTimes(other.time + other.step, track.time));
    this.#offsetTicks = wrapTime(track.time + Math.max(...ends) - decodeTime);
    track.time = this.#shiftTime(decodeTime);
  }

  #shiftTime(time) {
    return wrapTime(time + this.#offsetTicks);
  }
}

/** Returns views of the PTS and then the DTS, as far as the header of `pes` has them. */
export function findTimestampFields(pes) {
  const hasPts = pes[0] === 0 && pes[1] === 0 && pes[2] === 1 && pes[7] & 0x80;
  const offsets = pes[7] & 0x40 ? [PTS_OFFSET, DTS_OFFSET] : [PTS_OFFSET];
  if (!hasPts || pes.length < offsets.at(-1) + TIMESTAMP_SIZE) return [];
  return offsets.map((offset) => new DataView(pes.buffer, pes.byteOffset + offset));
}

export function wrapTime(ticks) {
  return ((ticks % TIMESTAMP_MODULUS) + TIMESTAMP_MODULUS) % TIMESTAMP_MODULUS;
}

/** Returns the signed difference, allowing for wraparound. */
export function subtractTimes(later, earlier) {
  return wrapTime(later - earlier + TIMESTAMP_MODULUS / 2) - TIMESTAMP_MODULUS / 2;
}

// A PES timestamp is stored as 3, 15 and 15 bits, each followed by a marker bit.
export function readTimestamp(field) {
  const high = (field.getUint8(0) >> 1) & 0x07;
  return high * 2 ** 30 + (field.getUint16(1) >> 1) * 2 ** 15 + (field.getUint16(3) >> 1);
}

export function writeTimestamp(field, time) {
  field.setUint8(0, (field.getUint8(0) & 0xf1) | ((time / 2 ** 30) << 1));
  field.setUint16(1, ((time / 2 ** 15) << 1) | 1);
  field.setUint16(3, (time << 1) | 1);
}
