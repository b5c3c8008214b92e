// Fills gaps in MP2 and MP3 with silence. A browser takes those without timestamps, so each gap would
// move the sound ahead of the picture. mpegts.js fills the gaps of the other codecs itself.

import { PACKET_SIZE, getPayload, getPid, isUnitStart } from "./packet.js";
import { PTS_OFFSET, TICKS_PER_SECOND, readTimestamp, subtractTimes, wrapTime, writeTimestamp } from "./timeline.js";

const PES_HEADER_SIZE = 14;
// A PES packet's length field counts from here.
export const PES_LENGTH_END = 6;
const MAX_PAYLOAD_SIZE = PACKET_SIZE - 4;
// Exceeds the video that precedes the audio in a session. A longer gap is not filled.
const MAX_GAP_TICKS = 30 * TICKS_PER_SECOND;
// By the indices in a frame header (ISO/IEC 11172-3 and 13818-3).
const SAMPLE_RATES = [44_100, 48_000, 32_000];
const SAMPLE_RATE_DIVISORS = [4, NaN, 2, 1];
const LAYER_2_KBPS = [NaN, 32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384];
const LAYER_3_KBPS = [NaN, 32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320];
const MPEG_2_KBPS = [NaN, 8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160];

export class SilenceInserter {
  /** The bytes of the current PES packet. */
  #pes = [];
  #lastFrame = null;
  /** The timestamp at which the browser places the next frame. */
  #nextTime = null;
  /** The timestamp of the first video frame. Audio that starts later is preceded by silence. */
  videoStartTime;

  /** Takes each packet of the audio track, and returns the packets to insert before it. */
  handlePacket(packet) {
    const [payload, silence] = [getPayload(packet), []];
    if (isUnitStart(packet)) {
      this.#finishPes();
      if (payload.length >= PES_HEADER_SIZE && payload[7] & 0x80) {
        const time = readTimestamp(new DataView(payload.buffer, payload.byteOffset + PTS_OFFSET));
        this.#lastFrame ??= parseFrameHeader(payload.slice(PTS_OFFSET + payload[8]));
        this.#nextTime ??= subtractTimes(time, this.videoStartTime ?? time) > 0 ? this.videoStartTime : time;
        if (subtractTimes(time, this.#nextTime) > MAX_GAP_TICKS) this.#nextTime = time;
        while (subtractTimes(time, this.#nextTime) > this.#lastFrame?.durationTicks / 2) {
          silence.push(...createPackets(getPid(packet), createSilentPes(this.#lastFrame, this.#nextTime)));
          this.#nextTime += this.#lastFrame.durationTicks;
        }
      }
    }
    if (this.#pes.length < PES_LENGTH_END + 2 ** 16) this.#pes.push(...payload);
    return silence;
  }

  #finishPes() {
    const pes = this.#pes.splice(0);
    const length = (pes[4] << 8) | pes[5];
    // mpegts.js drops a PES packet that is incomplete.
    if (this.#nextTime === null || (length > 0 && length !== pes.length - PES_LENGTH_END)) return;
    for (let offset = PTS_OFFSET + pes[8], frame; (frame = parseFrameHeader(pes.slice(offset, offset + 4))); offset += frame.size) {
      this.#lastFrame = frame;
      this.#nextTime += frame.durationTicks;
    }
  }
}

/** Returns `null` unless `header` starts a frame of layer 2 or 3. */
export function parseFrameHeader(header) {
  const [version, layer] = [(header[1] >> 3) & 3, 4 - ((header[1] >> 1) & 3)];
  if (header[0] !== 0xff || header[1] < 0xe0 || (layer !== 2 && layer !== 3)) return null;
  const isMpeg1 = version === 3;
  const kbps = (isMpeg1 ? [LAYER_2_KBPS, LAYER_3_KBPS][layer - 2] : MPEG_2_KBPS)[header[2] >> 4];
  const sampleRate = SAMPLE_RATES[(header[2] >> 2) & 3] / SAMPLE_RATE_DIVISORS[version];
  const sampleCount = layer === 3 && !isMpeg1 ? 576 : 1152;
  const size = Math.floor((sampleCount * kbps * 125) / sampleRate) + ((header[2] >> 1) & 1);
  return size > 0 ? { header, layer, kbps, size, durationTicks: (sampleCount * TICKS_PER_SECOND) / sampleRate } : null;
}

/** A frame without a CRC is silent if all bits after its header are 0. */
function createSilentPes({ header, size }, time) {
  const pes = new Uint8Array(PES_HEADER_SIZE + size);
  const length = pes.length - PES_LENGTH_END;
  pes.set([0, 0, 1, 0xc0, length >> 8, length, 0x80, 0x80, PES_HEADER_SIZE - PTS_OFFSET, 0x21]);
  writeTimestamp(new DataView(pes.buffer, PTS_OFFSET), wrapTime(Math.round(time)));
  pes.set([header[0], header[1] | 1, header[2], header[3]], PES_HEADER_SIZE);
  return pes;
}

/** mpegts.js ignores the continuity counter, and the content of an adaptation field without flags. */
export function createPackets(pid, pes) {
  return Array.from({ length: Math.ceil(pes.length / MAX_PAYLOAD_SIZE) }, (_, index) => {
    const [packet, payload] = [new Uint8Array(PACKET_SIZE), pes.subarray(index * MAX_PAYLOAD_SIZE, (index + 1) * MAX_PAYLOAD_SIZE)];
    const stuffingSize = MAX_PAYLOAD_SIZE - payload.length;
    packet.set([0x47, (index === 0 ? 0x40 : 0) | (pid >> 8), pid, stuffingSize > 0 ? 0x30 : 0x10, stuffingSize - 1]);
    packet.set(payload, PACKET_SIZE - payload.length);
    return packet;
  });
}
