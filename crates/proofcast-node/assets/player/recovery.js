// Makes H.264 that starts without an IDR frame decodable, as with open GOPs or intra refresh. Chromium starts only at
// a recovery point that needs no refresh, and fails at any mention of a frame from before the start.

import {
  NAL_TYPES,
  SLICE_TYPES,
  UNMARK_SHORT_TERM_OPERATION,
  getUnitType,
  hasRecoveryPoint,
  joinUnits,
  parsePps,
  parseSlice,
  parseSps,
  replaceOperations,
  splitUnits,
  writeFrameNumber,
} from "./h264.js";
import { getPayload, getPid, hasAdaptationField, isUnitStart } from "./packet.js";
import { PES_LENGTH_END, createPackets } from "./silence.js";
import { PTS_OFFSET, findTimestampFields, readTimestamp, subtractTimes } from "./timeline.js";

// An SEI message with a recovery_frame_cnt of 0.
const RECOVERY_POINT_UNIT = Uint8Array.of(NAL_TYPES.sei, 6, 1, 0x84, 0x80);
const RANDOM_ACCESS_FLAG = 0x40;
const PCR_FLAG = 0x10;
// About 12 MB. The rest of a larger frame is dropped.
const MAX_FRAME_PACKET_COUNT = 2 ** 16;
// Twice the most references that a decoder holds.
const MAX_PLACEHOLDER_COUNT = 32;

const hasFlag = (packet, flag) => hasAdaptationField(packet) && packet[4] > 0 && (packet[5] & flag) !== 0;

/** From the first IDR frame on, it passes every packet unchanged. */
export class RecoveryPointRewriter {
  #hasIdrFrame = false;
  /** The packets of the current frame. */
  #packets = [];
  #spsById = new Map();
  #ppsById = new Map();
  #references = null;
  /** The PTS of the first frame, until no frame can precede it any more. */
  #startTime = null;

  /** Takes each packet of the video track, and returns the packets that replace it. */
  handlePacket(packet) {
    const output = isUnitStart(packet) && this.#packets.length > 0 ? this.#rewriteFrame(this.#packets.splice(0)) : [];
    if (this.#hasIdrFrame) output.push(packet);
    else if ((isUnitStart(packet) || this.#packets.length > 0) && this.#packets.length < MAX_FRAME_PACKET_COUNT) this.#packets.push(packet);
    return output;
  }

  #rewriteFrame(packets) {
    const pes = joinPayloads(packets);
    const header = pes.subarray(0, PTS_OFFSET + pes[8]);
    const units = splitUnits(pes.subarray(header.length));
    this.#hasIdrFrame = units.some((unit) => getUnitType(unit) === NAL_TYPES.idrSlice);
    if (this.#hasIdrFrame || pes.length <= PTS_OFFSET) return packets;

    // In an open GOP, the frames that are displayed before the first one are predicted from the previous GOP.
    const [time, decodeTime = time] = findTimestampFields(pes).map(readTimestamp);
    if (this.#references === null) this.#startTime = time ?? null;
    else if (this.#startTime !== null && subtractTimes(decodeTime, this.#startTime) >= 0) this.#startTime = null;
    if (this.#startTime !== null && subtractTimes(time, this.#startTime) < 0) return [];

    const isKeyframe = this.#references === null || hasFlag(packets[0], RANDOM_ACCESS_FLAG) || units.some(hasRecoveryPoint);
    try {
      const output = units.filter((unit) => !hasRecoveryPoint(unit)).map((unit) => this.#rewriteUnit(unit));
      const sliceIndex = output.findIndex((unit) => getUnitType(unit) === NAL_TYPES.slice);
      if (isKeyframe && sliceIndex >= 0) output.splice(sliceIndex, 0, RECOVERY_POINT_UNIT);
      return replacePayload(packets, header, joinUnits(output), isKeyframe);
    } catch (error) {
      // The decoder judges a frame that cannot be parsed.
      if (error instanceof RangeError) return packets;
      throw error;
    }
  }

  #rewriteUnit(unit) {
    const type = getUnitType(unit);
    if (type === NAL_TYPES.sps || type === NAL_TYPES.pps) {
      const [parameters, parametersById] = type === NAL_TYPES.sps ? [parseSps(unit), this.#spsById] : [parsePps(unit), this.#ppsById];
      parametersById.set(parameters.id, parameters);
    }
    if (type !== NAL_TYPES.slice) return unit;
    const slice = parseSlice(unit, this.#spsById, this.#ppsById);
    this.#references ??= new ReferenceTracker(slice);
    return this.#references.rewriteSlice(unit, slice);
  }
}

/**
 * Renumbers the frames, and follows which of them the decoder holds as references. A decoder creates a placeholder for
 * each frame number that is skipped, so the first number determines how many it starts with.
 */
class ReferenceTracker {
  /** The number of the last slice, without wraparound, and its frame_num in the input. */
  #number;
  #inputNumber;
  /** The numbers of the references, oldest first, before the frame `#number` and after it. */
  #references = [];
  #nextReferences = [];
  #nextNumber = 0;
  /** The latest numbers that were skipped. */
  #placeholders = [];

  constructor({ type, sps, frameNumber }) {
    // A predicted frame needs placeholders to refer to.
    this.#number = type === SLICE_TYPES.i ? 0 : Math.min(sps.maxReferenceCount, 2 ** sps.frameNumberBitCount - 1);
    this.#inputNumber = frameNumber;
  }

  rewriteSlice(unit, slice) {
    const { sps, frameNumber, isReference, isField, operations } = slice;
    this.#number += (frameNumber - this.#inputNumber) & (2 ** sps.frameNumberBitCount - 1);
    this.#inputNumber = frameNumber;
    writeFrameNumber(unit, slice, this.#number);
    if (!isReference) return unit;

    if (this.#number >= this.#nextNumber) {
      const skippedNumbers = Array.from({ length: this.#number - this.#nextNumber }, (_, index) => this.#nextNumber + index);
      this.#placeholders = [...this.#placeholders, ...skippedNumbers].slice(-MAX_PLACEHOLDER_COUNT);
      // FFmpeg, Chromium's software decoder, removes a placeholder by itself at this age.
      const hasExpired = (number) => this.#placeholders.includes(number) && this.#number - 1 - number > sps.maxReferenceCount;
      this.#references = [...this.#nextReferences, ...skippedNumbers].filter((number) => !hasExpired(number)).slice(-sps.maxReferenceCount);
      this.#nextNumber = this.#number + 1;
    }
    const getTarget = ([code, difference]) => (code === UNMARK_SHORT_TERM_OPERATION ? this.#number - Math.ceil((difference + 1 - isField) / (1 + isField)) : Infinity);
    const isMissing = (number) => (number < 0 || this.#placeholders.includes(number)) && !this.#references.includes(number);
    const validOperations = (operations ?? []).filter((operation) => !isMissing(getTarget(operation)));
    const remainingNumbers = this.#references.filter((number) => !validOperations.some((operation) => getTarget(operation) === number));
    this.#nextReferences = [...remainingNumbers, this.#number].slice(-sps.maxReferenceCount);
    if (operations === null) return unit;

    // A placeholder leaves instead of a frame that the decoder never had.
    const [oldestNumber] = remainingNumbers;
    const hasOverflow = !isField && remainingNumbers.length >= sps.maxReferenceCount && this.#placeholders.includes(oldestNumber);
    if (hasOverflow) validOperations.push([UNMARK_SHORT_TERM_OPERATION, this.#number - oldestNumber - 1]);
    return hasOverflow || validOperations.length < operations.length ? replaceOperations(unit, slice, validOperations) : unit;
  }
}

function joinPayloads(packets) {
  const payloads = packets.filter((packet) => packet[3] & 0x10).map(getPayload);
  const pes = new Uint8Array(payloads.reduce((sum, payload) => sum + payload.length, 0));
  let offset = 0;
  for (const payload of payloads) {
    pes.set(payload, offset);
    offset += payload.length;
  }
  return pes;
}

/** Returns the packets of a PES packet with `header` and `payload`, after the PCRs of `packets`. */
function replacePayload(packets, header, payload, isKeyframe) {
  const pid = getPid(packets[0]);
  const length = header.length + payload.length - PES_LENGTH_END;
  // With a length, mpegts.js does not wait for the next frame.
  header.set(length < 2 ** 16 ? [length >> 8, length] : [0, 0], PES_LENGTH_END - 2);
  const [headerPackets, payloadPackets] = [createPackets(pid, header), createPackets(pid, payload)];
  if (isKeyframe && hasAdaptationField(headerPackets[0])) headerPackets[0][5] = RANDOM_ACCESS_FLAG;
  const pcrPackets = packets.filter((packet) => hasFlag(packet, PCR_FLAG));
  // They keep only their adaptation field.
  for (const packet of pcrPackets) packet[3] &= ~0x10;
  for (const packet of [...pcrPackets, ...payloadPackets.slice(0, 1)]) packet[1] &= ~0x40;
  return [...pcrPackets, ...headerPackets, ...payloadPackets];
}
