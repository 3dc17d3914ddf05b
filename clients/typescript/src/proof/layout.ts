// The proof's parameters, and the index of every entry of the witness (docs/spec/wire/proof.md,
// "Parameters" and "Witness"). The order of floating-point operations is part of the specification.
import { checkRange } from "../errors.js";
import { countBits } from "../packing.js";
import {
  computeExtraRounding,
  computeSquaredNormBound,
  computeValueBound,
  getBoundedLengths,
  HEADER_DEGREE,
  ROW_LENGTH,
  type Parameters,
} from "../parameters.js";

export const PROJECTION_COUNT = 63;
/** The number of consecutive projections that share a candidate. */
export const MASK_GROUP_LENGTH = 32;
/** Every `z[j]` is in `[-RESPONSE_BOUND, RESPONSE_BOUND)`. */
export const RESPONSE_BOUND = 2 ** 22;
const MAX_CANDIDATE_COUNT = 256;
const KEY_VARIANCE = 21.16;
const R_VARIANCE = 5688.888888888889;

/** Consecutive entries of the witness. */
export interface EntryRange {
  offset: number;
  length: number;
}

/** The entries `bits(value, maximum)`. */
export interface BitField {
  offset: number;
  maximum: number;
  bitWeights: number[];
}

/** A block whose squared norm and `slack` add up to `slack.maximum`. */
export interface BoundedBlock extends EntryRange {
  slack: BitField;
}

/** Offsets are indexes of entries. */
export interface Layout {
  /** The specification's `T`. */
  projectionBound: number;
  candidateCount: number;
  /** The specification's `R`. */
  countNoiseBound: number;
  boundedBlocks: BoundedBlock[];
  countBitFields: BitField[];
  getValueIndex: (slot: number, index: number) => number;
  commonKeyOffset: number;
  keyOffsets: number[];
  uOffset: number;
  e1Offset: number;
  rOffset: number;
  bitsOffset: number;
  /** The start of the last block, and so the number of projected entries. */
  countsOffset: number;
  masksOffset: number;
  rowCount: number;
}

/** The specification's `levels`. */
export function countLevels(bitCount: number): number {
  return 1 + Math.ceil(Math.max(bitCount - 26, 0) / 25);
}

function computeC1Variance({ extraBits }: Parameters): number {
  return 31.74 + 64 * computeExtraRounding(extraBits);
}

function computeProjectionBound(parameters: Parameters, sigma: number, clipNorm: number): number {
  const { slotCount, dimension, commonLength, slotKeyLength } = parameters;
  const [keyTerm, c1Variance] = [
    commonLength > 0 ? 2242.96 : 1791.5466666666666,
    computeC1Variance(parameters),
  ];
  const [lq, lc] = [countLevels(parameters.modulusBits), countLevels(parameters.c0Bits + 8)];
  const values = slotCount * dimension * (1.25 * (sigma * sigma) + keyTerm);
  const update = clipNorm * clipNorm * (1.25 + lc / 4);
  const keys = (commonLength + slotCount * slotKeyLength) * KEY_VARIANCE * (1 + lc / 4);
  const first = HEADER_DEGREE * (1 + c1Variance + lq * (227.55555555555554 + c1Variance / 4));
  const second = HEADER_DEGREE * (R_VARIANCE + lc * 1649.7777777777778);
  return Math.ceil(10 * Math.sqrt((values + update + keys + first + second) / 2));
}

/** Returns `candidate_count`, or 257 if it is larger. */
function countCandidates(projectionBound: number): number {
  let acceptance = 1;
  for (let j = 0; j < MASK_GROUP_LENGTH; j++)
    acceptance *= RESPONSE_BOUND / (RESPONSE_BOUND + projectionBound);
  let count = 0;
  for (let failure = 1; failure > 2 ** -12 && count <= MAX_CANDIDATE_COUNT; failure *= 1 - acceptance)
    count++;
  return count;
}

/** Throws a ValidationError unless this roster, and so every larger one, has a proof. */
export function checkProofExistence(parameters: Parameters): void {
  const { valueSigma, clipNorm, maxRosterSize, noiseMultiplier } = parameters;
  const projectionBound = computeProjectionBound(
    parameters,
    Math.max(valueSigma, 10),
    Math.max(clipNorm, (9.6 * Math.sqrt(maxRosterSize)) / noiseMultiplier),
  );
  checkRange("candidate_count of the proof", countCandidates(projectionBound), 1, MAX_CANDIDATE_COUNT);
}

export function deriveLayout(parameters: Parameters): Layout {
  checkProofExistence(parameters);
  const { slotCount, dimension, usedLength, commonLength, slotKeyLength, noiseSigma, valueSigma, clipNorm } =
    parameters;
  const [wholeLength, restLength] = getBoundedLengths(parameters);
  const projectionBound = computeProjectionBound(parameters, valueSigma, clipNorm);
  const candidateCount = countCandidates(projectionBound);
  const countNoiseBound = Math.ceil(8.5 * noiseSigma);

  let entryCount = 0;
  const padToRow = () => (entryCount = ROW_LENGTH * Math.ceil(entryCount / ROW_LENGTH));
  const blocks: (EntryRange & { bound: number })[] = [];
  /** Appends `length` entries in blocks of at most `blockLength`, and returns the offset of the first. */
  const appendBlocks = (length: number, bound: number, blockLength = length): number => {
    const offset = entryCount;
    do {
      blocks.push({ offset: entryCount, length: blockLength, bound });
      entryCount += blockLength;
    } while (entryCount < offset + length);
    padToRow();
    return offset;
  };
  const appendBitField = (maximum: number): BitField => {
    const bitCount = countBits(BigInt(maximum));
    const bitWeights = Array.from({ length: bitCount - 1 }, (_, index) => 2 ** index);
    bitWeights.push(maximum - 2 ** (bitCount - 1) + 1);
    entryCount += bitCount;
    return { offset: entryCount - bitCount, maximum, bitWeights };
  };
  const mapSlots = <T>(create: () => T): T[] => Array.from({ length: slotCount }, create);

  const valueOffsets = mapSlots(() => appendBlocks(wholeLength, computeValueBound(parameters, wholeLength)));
  const restOffset = appendBlocks(restLength, computeValueBound(parameters, restLength));
  const keyBound = computeSquaredNormBound(ROW_LENGTH, KEY_VARIANCE);
  const appendKeyRows = (length: number) => appendBlocks(length, keyBound, ROW_LENGTH);
  const commonKeyOffset = entryCount;
  let keyOffsets: number[];
  if (commonLength > 0) {
    appendKeyRows(commonLength);
    const firstOffset = appendKeyRows(slotCount * slotKeyLength);
    keyOffsets = Array.from({ length: slotCount }, (_, slot) => firstOffset + slot * slotKeyLength);
  } else {
    keyOffsets = mapSlots(() => appendKeyRows(slotKeyLength));
  }
  const uOffset = appendBlocks(HEADER_DEGREE, 3003);
  const e1Offset = appendBlocks(
    HEADER_DEGREE,
    computeSquaredNormBound(HEADER_DEGREE, computeC1Variance(parameters)),
  );
  const rOffset = appendBlocks(usedLength, computeSquaredNormBound(ROW_LENGTH, R_VARIANCE), ROW_LENGTH);
  const bitsOffset = entryCount;
  const boundedBlocks = blocks.map(({ bound, ...range }) => ({ ...range, slack: appendBitField(bound) }));
  const countBitFields = mapSlots(() => appendBitField(clipNorm + 2 * countNoiseBound));
  const countsOffset = padToRow();
  const masksOffset = countsOffset + slotCount;
  return {
    projectionBound,
    candidateCount,
    countNoiseBound,
    boundedBlocks,
    countBitFields,
    getValueIndex: (slot, index) =>
      index < wholeLength
        ? valueOffsets[slot] + index
        : restOffset + slot * (dimension - wholeLength) + index - wholeLength,
    commonKeyOffset,
    keyOffsets,
    uOffset,
    e1Offset,
    rOffset,
    bitsOffset,
    countsOffset,
    masksOffset,
    rowCount: Math.ceil((masksOffset + candidateCount * PROJECTION_COUNT) / ROW_LENGTH),
  };
}
