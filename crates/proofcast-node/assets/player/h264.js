// Reads and edits the syntax elements of H.264 NAL units (ITU-T H.264, section 7.3).

import { concatBytes, createView } from "./records.js";

export const NAL_TYPES = { slice: 1, idrSlice: 5, sei: 6, sps: 7, pps: 8 };
export const SLICE_TYPES = { p: 0, b: 1, i: 2 };
export const UNMARK_SHORT_TERM_OPERATION = 1;
const LENGTH_SIZE = 4;
const RECOVERY_POINT_PAYLOAD_TYPE = 6;
const PROFILES_WITHOUT_CHROMA_FORMAT = [66, 77, 88];
// By memory_management_control_operation.
const OPERAND_COUNTS = [0, 1, 1, 2, 1, 0, 1];

/** Throws a RangeError at the end of the data. */
class BitReader {
  /** Starts after the header of the NAL unit. */
  position = 8;
  #bytes;

  constructor(bytes) {
    this.#bytes = bytes;
  }

  readBits(count) {
    if (this.position + count > this.#bytes.length * 8) throw new RangeError("the NAL unit is truncated");
    let value = 0;
    for (const end = this.position + count; this.position < end; this.position++) {
      value = value * 2 + ((this.#bytes[this.position >> 3] >> (7 - (this.position & 7))) & 1);
    }
    return value;
  }

  /** Reads an unsigned Exp-Golomb code. */
  readCode() {
    let zeroCount = 0;
    while (!this.readBits(1)) zeroCount++;
    return 2 ** zeroCount - 1 + this.readBits(zeroCount);
  }

  skipCodes(count) {
    for (let index = 0; index < count; index++) this.readCode();
  }
}

/** Returns the NAL units of an MP4 sample, in which each follows its length. */
export function splitUnits(sample) {
  const [units, view] = [[], createView(sample)];
  for (let offset = 0; offset < sample.length; offset += LENGTH_SIZE + units.at(-1).length) {
    units.push(sample.subarray(offset + LENGTH_SIZE, offset + LENGTH_SIZE + view.getUint32(offset)));
  }
  return units;
}

export function joinUnits(units) {
  return concatBytes(units.flatMap((unit) => [[24, 16, 8, 0].map((shift) => unit.length >> shift), unit]));
}

/** Returns a copy of `unit` without emulation prevention bytes. */
export function unescapeUnit(unit) {
  return unit.filter((byte, index) => byte !== 3 || unit[index - 1] !== 0 || unit[index - 2] !== 0);
}

export function escapeUnit(unit) {
  const output = new Uint8Array(2 * unit.length);
  let [size, zeroCount] = [0, 0];
  for (const byte of unit) {
    if (zeroCount === 2 && byte <= 3) [output[size++], zeroCount] = [3, 0];
    output[size++] = byte;
    zeroCount = byte === 0 ? zeroCount + 1 : 0;
  }
  // A unit that ends in a cabac_zero_word gets a final 3.
  if (zeroCount === 2) output[size++] = 3;
  return output.subarray(0, size);
}

export const getUnitType = (unit) => unit[0] & 0x1f;

export function hasRecoveryPoint(unit) {
  if (getUnitType(unit) !== NAL_TYPES.sei) return false;
  let offset = 1;
  const readValue = () => {
    let value = 0;
    for (; unit[offset] === 0xff; offset++) value += 0xff;
    return value + unit[offset++];
  };
  while (offset + 2 < unit.length) {
    const [type, size] = [readValue(), readValue()];
    if (type === RECOVERY_POINT_PAYLOAD_TYPE) return true;
    offset += size;
  }
  return false;
}

export function parseSps(unit) {
  const reader = new BitReader(unit);
  const profile = reader.readBits(24) >> 16;
  const sps = { id: reader.readCode(), hasChroma: true };
  if (!PROFILES_WITHOUT_CHROMA_FORMAT.includes(profile)) {
    const chromaFormat = reader.readCode();
    sps.hasColorPlanes = chromaFormat === 3 && reader.readBits(1);
    sps.hasChroma = chromaFormat !== 0 && !sps.hasColorPlanes;
    reader.skipCodes(2);
    const scalingListCount = reader.readBits(2) & 1 ? (chromaFormat === 3 ? 12 : 8) : 0;
    for (let index = 0; index < scalingListCount; index++) {
      for (let count = reader.readBits(1) * (index < 6 ? 16 : 64), scale = 8; count > 0 && scale !== 0; count--) {
        const code = reader.readCode();
        scale = (scale + (code % 2 ? (code + 1) / 2 : -code / 2)) & 0xff;
      }
    }
  }
  sps.frameNumberBitCount = reader.readCode() + 4;
  const orderType = reader.readCode();
  sps.orderBitCount = orderType === 0 ? reader.readCode() + 4 : 0;
  if (orderType === 1) {
    sps.hasOrderDelta = !reader.readBits(1);
    reader.skipCodes(2);
    reader.skipCodes(reader.readCode());
  }
  sps.maxReferenceCount = reader.readCode();
  reader.readBits(1);
  reader.skipCodes(2);
  sps.allowsFields = !reader.readBits(1);
  if (sps.frameNumberBitCount > 16 || sps.maxReferenceCount > 16) throw new RangeError("the SPS is invalid");
  return sps;
}

export function parsePps(unit) {
  const reader = new BitReader(unit);
  const pps = { id: reader.readCode(), spsId: reader.readCode(), usesCabac: reader.readBits(1), hasBottomFieldOrder: reader.readBits(1) };
  if (reader.readCode() > 0) throw new RangeError("slice groups are unsupported");
  pps.referenceCounts = [reader.readCode() + 1, reader.readCode() + 1];
  // By slice type.
  pps.hasWeights = [reader.readBits(1), reader.readBits(2) === 1];
  reader.skipCodes(3);
  pps.hasDeblockingControl = reader.readBits(1);
  pps.hasRedundantCount = reader.readBits(2) & 1;
  return pps;
}

/** Parses the header of a slice that is not of an IDR frame. Its positions are in bits. */
export function parseSlice(unit, spsById, ppsById) {
  const reader = new BitReader(unit);
  reader.skipCodes(1);
  const [type, pps] = [reader.readCode() % 5, ppsById.get(reader.readCode())];
  const sps = spsById.get(pps?.spsId);
  if (!sps || type > SLICE_TYPES.i) throw new RangeError(`a slice of type ${type} is unsupported or lacks its parameter sets`);
  if (sps.hasColorPlanes) reader.readBits(2);
  const slice = { type, sps, pps, isReference: (unit[0] & 0x60) !== 0, frameNumberPosition: reader.position, operations: null };
  slice.frameNumber = reader.readBits(sps.frameNumberBitCount);
  slice.isField = sps.allowsFields && reader.readBits(1);
  reader.readBits(slice.isField + sps.orderBitCount);
  if (sps.hasOrderDelta) reader.skipCodes(1);
  if ((sps.orderBitCount || sps.hasOrderDelta) && pps.hasBottomFieldOrder && !slice.isField) reader.skipCodes(1);
  reader.skipCodes(pps.hasRedundantCount);
  if (type !== SLICE_TYPES.i) skipPredictionFields(reader, slice);

  slice.markingStart = reader.position;
  if (slice.isReference && reader.readBits(1)) {
    slice.operations = [];
    for (let code; (code = reader.readCode()) !== 0; ) {
      slice.operations.push([code, ...Array.from({ length: OPERAND_COUNTS[code] }, () => reader.readCode())]);
    }
  }
  slice.markingEnd = reader.position;
  reader.skipCodes(pps.usesCabac && type !== SLICE_TYPES.i ? 2 : 1);
  if (pps.hasDeblockingControl && reader.readCode() !== 1) reader.skipCodes(2);
  slice.headerEnd = reader.position;
  return slice;
}

function skipPredictionFields(reader, { type, sps, pps }) {
  if (type === SLICE_TYPES.b) reader.readBits(1);
  const hasOverride = reader.readBits(1);
  const referenceCounts = pps.referenceCounts.slice(0, type === SLICE_TYPES.b ? 2 : 1).map((count) => (hasOverride ? reader.readCode() + 1 : count));
  for (let listIndex = 0; listIndex < referenceCounts.length; listIndex++) {
    if (reader.readBits(1)) while (reader.readCode() !== 3) reader.skipCodes(1);
  }
  if (!pps.hasWeights[type]) return;
  reader.skipCodes(sps.hasChroma ? 2 : 1);
  for (let count = referenceCounts[0] + (referenceCounts[1] ?? 0); count > 0; count--) {
    reader.skipCodes(2 * reader.readBits(1));
    if (sps.hasChroma) reader.skipCodes(4 * reader.readBits(1));
  }
}

/** Writes the low bits of `frameNumber` in place. */
export function writeFrameNumber(unit, { sps, frameNumberPosition }, frameNumber) {
  for (let index = 0; index < sps.frameNumberBitCount; index++) {
    const position = frameNumberPosition + sps.frameNumberBitCount - 1 - index;
    const mask = 0x80 >> (position & 7);
    unit[position >> 3] = (unit[position >> 3] & ~mask) | ((frameNumber >> index) & 1 ? mask : 0);
  }
}

/** Returns a copy of a reference slice with other memory management operations. */
export function replaceOperations(unit, { pps, markingStart, markingEnd, headerEnd }, operations) {
  const bits = Array.from(unit, (byte) => byte.toString(2).padStart(8, "0")).join("");
  const formatCode = (value) => (value + 1).toString(2).padStart(2 * Math.floor(Math.log2(value + 1)) + 1, "0");
  const marking = operations.length > 0 ? `1${[...operations.flat(), 0].map(formatCode).join("")}` : "0";
  const header = bits.slice(0, markingStart) + marking + bits.slice(markingEnd, headerEnd);
  const alignToByte = (position) => Math.ceil(position / 8) * 8;
  // CABAC data starts at a byte boundary.
  const output = pps.usesCabac ? header.padEnd(alignToByte(header.length), "1") + bits.slice(alignToByte(headerEnd)) : header + bits.slice(headerEnd, bits.lastIndexOf("1") + 1);
  return Uint8Array.from(output.match(/.{1,8}/g), (text) => parseInt(text.padEnd(8, "0"), 2));
}
