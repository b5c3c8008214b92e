// Makes H.264 that starts without an IDR frame decodable, as with open GOPs or intra refresh. Chromium starts only at
// a recovery point that needs no refresh, and fails at any mention of a frame from before the start.

import {
  NAL_TYPES,
  SLICE_TYPES,
  UNMARK_SHORT_TERM_OPERATION,
  escapeUnit,
  getUnitType,
  hasRecoveryPoint,
  joinUnits,
  parsePps,
  parseSlice,
  parseSps,
  replaceOperations,
  splitUnits,
  unescapeUnit,
  writeFrameNumber,
} from "./h264.js";

// An SEI message with a recovery_frame_cnt of 0.
const RECOVERY_POINT_UNIT = Uint8Array.of(NAL_TYPES.sei, 6, 1, 0x84, 0x80);
// Twice the most references that a decoder holds.
const MAX_PLACEHOLDER_COUNT = 32;

export const isIdrFrame = (sample) => splitUnits(sample).some((unit) => getUnitType(unit) === NAL_TYPES.idrSlice);

/** From the first IDR frame on, it passes every frame unchanged. The leading frames of an open GOP must already be removed. */
export class RecoveryPointRewriter {
  hasStarted = false;
  #hasIdrFrame = false;
  #spsById = new Map();
  #ppsById = new Map();
  #references = null;

  /** Takes each MP4 sample of the video track, and returns it or its replacement. */
  rewriteFrame(sample, isKeyframe) {
    this.hasStarted = true;
    if ((this.#hasIdrFrame ||= isIdrFrame(sample))) return sample;
    try {
      const units = splitUnits(sample).map(unescapeUnit);
      const output = units.filter((unit) => !hasRecoveryPoint(unit)).map((unit) => this.#rewriteUnit(unit));
      const sliceIndex = output.findIndex((unit) => getUnitType(unit) === NAL_TYPES.slice);
      if (isKeyframe && sliceIndex >= 0) output.splice(sliceIndex, 0, RECOVERY_POINT_UNIT);
      return joinUnits(output.map(escapeUnit));
    } catch (error) {
      // The decoder judges a frame that cannot be parsed.
      if (error instanceof RangeError) return sample;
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
