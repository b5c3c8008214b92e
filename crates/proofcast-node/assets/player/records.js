// Reads the records of a stream. crates/proofcast-remux/src/player/mod.rs writes them, and describes the format.

const HEADER_SIZE = 32;
const KINDS = ["program", "format", "unsupported-format", "frame", "cue", "activity"];
const BOX_HEADER_SIZE = 8;
// From the end of the `moof` box of one sample.
const SAMPLE_SIZE_OFFSET = -12;

/**
 * @typedef {object} MediaRecord
 * @property {string} kind
 * @property {number} pid
 * @property {boolean} isKeyframe
 * @property {boolean} followsGap Whether frames were lost before it.
 * @property {number} time The presentation time on the video element's timeline, in seconds.
 * @property {number} endTime The end of the decoding time on that timeline.
 * @property {number} sourceTime The presentation time in the source.
 * @property {Uint8Array} payload
 */

export class RecordReader {
  #pending = new Uint8Array();
  #timeOffset;

  /** `timeOffset` is added to each `time` and `endTime`. */
  constructor(timeOffset = 0) {
    this.#timeOffset = timeOffset;
  }

  /** Returns the records that `input` completes. */
  readRecords(input) {
    let bytes = this.#pending.length > 0 ? concatBytes([this.#pending, input]) : input;
    const records = [];
    while (bytes.length >= HEADER_SIZE) {
      const view = createView(bytes);
      const endOffset = HEADER_SIZE + view.getUint32(0, true);
      if (bytes.length < endOffset) break;
      const [time, endTime, sourceTime] = [8, 16, 24].map((offset, index) => view.getFloat64(offset, true) + (index < 2 ? this.#timeOffset : 0));
      const flags = { isKeyframe: (bytes[5] & 1) !== 0, followsGap: (bytes[5] & 2) !== 0 };
      records.push({ kind: KINDS[bytes[4]], pid: view.getUint16(6, true), ...flags, time, endTime, sourceTime, payload: bytes.subarray(HEADER_SIZE, endOffset) });
      bytes = bytes.subarray(endOffset);
    }
    this.#pending = bytes;
    return records;
  }
}

export const decodeText = (bytes) => new TextDecoder().decode(bytes);

export const createView = (bytes) => new DataView(bytes.buffer, bytes.byteOffset, bytes.length);

/** Returns the sample in the fragment of one frame. */
export const getSample = (fragment) => fragment.subarray(createView(fragment).getUint32(0) + BOX_HEADER_SIZE);

export function replaceSample(fragment, sample) {
  const moofSize = createView(fragment).getUint32(0);
  const output = concatBytes([fragment.subarray(0, moofSize + BOX_HEADER_SIZE), sample]);
  createView(output).setUint32(moofSize + SAMPLE_SIZE_OFFSET, sample.length);
  createView(output).setUint32(moofSize, BOX_HEADER_SIZE + sample.length);
  return output;
}

export function concatBytes(parts) {
  const output = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let offset = 0;
  for (const part of parts) {
    output.set(part, offset);
    offset += part.length;
  }
  return output;
}
