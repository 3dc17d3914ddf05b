// Recipe, models, public data and quantization (docs/spec/wire/learning.md).
import {
  bool,
  bytes,
  decodeMessage,
  defineFixedBytes,
  defineList,
  defineStruct,
  defineVersion1Or2,
  defineVersioned,
  i32,
  u8,
} from "./encoding.js";
import { checkRange, ValidationError } from "./errors.js";
import type { Recipe } from "./messages.js";

const BLOCK_LENGTH = 32;
/** The years 1 to 9999. */
const [MIN_DATE, MAX_DATE] = [-719_162, 2_932_896];
const PublicData = defineVersioned(defineStruct({ firstDate: i32, recordSize: u8, records: bytes }), 2);
const Version1PublicData = defineVersioned(
  defineStruct({ firstDate: i32, days: defineList(defineFixedBytes(4)) }),
);

export interface Models {
  isShared: boolean;
  /** Indexed by slot, then by parameter. */
  weights: number[][];
  /** One per slot, or none if the recipe has no signatures. A size of 0 marks a slot without a group. */
  centroids: { size: number; values: number[] }[];
}

export interface QuantizedUpdate {
  weight: 0 | 1;
  values: number[];
}

export function checkRecipe(recipe: Recipe): void {
  checkRange("slot_count", recipe.slotCount, 1, 64);
  checkRange("round_count", recipe.roundCount, 1, 2 ** 20);
  checkRange("shared_round_count", recipe.sharedRoundCount, 0, recipe.roundCount);
  checkRange("weight_count", recipe.weightCount, 1, 2 ** 17);
  checkRange("signature_count", recipe.signatureCount, 0, 1024);
  checkRange("metric_count", recipe.metricCount, 1, 1);
  checkRange("shared_rate", recipe.sharedRate, 0, 1);
  checkRange("group_rate", recipe.groupRate, 0, 1);
  checkRange("momentum", recipe.momentum, 0, 0.875);
  checkRange("weight_limit", recipe.weightLimit, 1, 1024);
  checkRange("weight_decay", recipe.weightDecay, 0, 1);
  checkRange("size of parameters", Buffer.byteLength(recipe.parameters), 0, 8192);
  if (recipe.kind !== "training" || !/^[\w.-]{1,64}$/.test(recipe.name))
    throw new ValidationError("the recipe has an invalid kind or name");
}

export function decodeModels(encoding: Buffer, recipe: Recipe): Models {
  const count = recipe.weightCount;
  const computeSize = (bitCount: number) =>
    Math.ceil(count / BLOCK_LENGTH) + Math.ceil((count * bitCount) / 8);
  const centroidSize = recipe.signatureCount > 0 ? 4 + 2 * recipe.signatureCount : 0;
  const defineSet = (meanSize: number, slotSize: number) =>
    defineStruct({
      isShared: bool,
      mean: defineFixedBytes(meanSize),
      slots: defineFixedBytes(recipe.slotCount * slotSize),
      groups: defineFixedBytes(recipe.slotCount * centroidSize),
    });
  const codec = defineVersion1Or2(defineSet(0, computeSize(8)), defineSet(computeSize(8), computeSize(5)));
  const { isVersion1, isShared, mean, slots, groups } = decodeMessage(codec, encoding);
  const weights = Array.from({ length: recipe.slotCount }, (_, slot) => {
    const blocks = slots.subarray((slot * slots.length) / recipe.slotCount);
    return Array.from({ length: count }, (_, index) =>
      isVersion1
        ? decodeAbsolute(blocks, index)
        : Math.fround(decodeAbsolute(mean, index) + decodeDifference(blocks, index)),
    );
  });
  const centroids = Array.from({ length: centroidSize > 0 ? recipe.slotCount : 0 }, (_, slot) => ({
    size: groups.readUInt32BE(slot * centroidSize),
    values: Array.from(
      { length: recipe.signatureCount },
      (_, index) => groups.readInt16BE(slot * centroidSize + 4 + 2 * index) / 4096,
    ),
  }));
  return { isShared: isShared && centroidSize === 0, weights, centroids };
}

/** Returns the step and the level of the weight at `index`, in blocks with `bitCount` bits per level. */
function readLevel(blocks: Buffer, index: number, bitCount: number): { step: number; level: number } {
  const blockOffset = Math.floor(index / BLOCK_LENGTH) * (1 + (BLOCK_LENGTH * bitCount) / 8);
  const code = blocks[blockOffset];
  const bitOffset = (index % BLOCK_LENGTH) * bitCount;
  const byteOffset = blockOffset + 1 + (bitOffset >> 3);
  const bits = blocks[byteOffset] | ((blocks.at(byteOffset + 1) ?? 0) << 8);
  return {
    step: (8 + (code % 8)) * 2 ** ((code >> 3) - 31),
    level: (bits >> (bitOffset % 8)) % 2 ** bitCount,
  };
}

function decodeAbsolute(blocks: Buffer, index: number): number {
  const { step, level } = readLevel(blocks, index, 8);
  return (level < 128 ? level : level - 256) * step;
}

function decodeDifference(blocks: Buffer, index: number): number {
  const { step, level } = readLevel(blocks, index, 5);
  return (level - 15.5) * step;
}

export function checkPublicData(encoding: Buffer): void {
  if (encoding[0] === 1) {
    const { firstDate, days } = decodeMessage(Version1PublicData, encoding);
    checkRange("first_date", firstDate, MIN_DATE, MAX_DATE);
    checkRange("day count", days.length, 0, 400);
  } else if (encoding.length > 0) {
    const { firstDate, recordSize, records } = decodeMessage(PublicData, encoding);
    checkRange("first_date", firstDate, MIN_DATE, MAX_DATE);
    checkRange("record_size", recordSize, 1, 255);
    checkRange("size of the incomplete record", records.length % recordSize, 0, 0);
    checkRange("day count", records.length / recordSize, 0, 400);
  }
}

/** Returns the values that `step` uploads for `update`, or none if that has the wrong length. */
export function selectUploadValues(update: Float32Array, step: number, recipe: Recipe): Float32Array {
  const { weightCount } = recipe;
  if (update.length !== weightCount + recipe.signatureCount + recipe.metricCount) return new Float32Array();
  if (!recipe.halvesGradients) return update;
  const rotated = update.slice(0, weightCount);
  rotateVector(rotated, Math.ceil(step / 2));
  const middle = Math.ceil(weightCount / 2);
  const half = step % 2 === 1 ? rotated.subarray(0, middle) : rotated.subarray(middle);
  const halved = new Float32Array(update.length - weightCount + middle);
  halved.set(half.map((value) => value * Math.fround(Math.SQRT2)));
  halved.set(update.subarray(weightCount), middle);
  return halved;
}

/** Clips, rotates and rounds `update`. One of the wrong length or with a non-finite value gets weight 0. */
export function quantizeUpdate(
  update: Float32Array,
  step: number,
  { dimension, clipNorm, coordinateBound }: { dimension: number; clipNorm: number; coordinateBound: number },
): QuantizedUpdate {
  if (update.length !== dimension || !update.every(Number.isFinite)) {
    return { weight: 0, values: new Array<number>(dimension).fill(0) };
  }
  const squaredBound = clipNorm * clipNorm;
  const scale = Math.sqrt(
    Math.max(squaredBound - Math.floor(dimension / 12) - clipNorm, Math.floor(squaredBound / 4), 1),
  );
  const factor = scale / Math.max(1, Math.sqrt(sumSquares(update)));
  const scaled = update.map((value) => value * factor);
  rotateVector(scaled, step);
  const values = Int32Array.from(scaled, (value) =>
    Math.max(-coordinateBound, Math.min(coordinateBound, roundHalfToEven(value))),
  );
  let excess = sumSquares(values) - squaredBound;
  for (let index = 0; excess > 0; index = (index + 1) % dimension) {
    const previous = values[index];
    values[index] -= Math.sign(previous);
    excess -= previous ** 2 - values[index] ** 2;
  }
  return { weight: 1, values: [...values] };
}

function sumSquares(values: Iterable<number>): number {
  return [...values].reduce((sum, value) => sum + value * value, 0);
}

function roundHalfToEven(value: number): number {
  return Math.abs(value % 1) === 0.5 ? 2 * Math.round(value / 2) : Math.round(value);
}

/** Applies the rotation of `step` in place. */
export function rotateVector(values: Float32Array, step: number): void {
  const length = 2 ** (31 - Math.clz32(values.length));
  for (const pass of [0n, 1n]) {
    for (let i = 0; i < values.length; i++) {
      const r = mixBits((BigInt(step) << 32n) + (pass << 24n) + BigInt(i));
      const j = Number(((r >> 32n) * BigInt(i + 1)) >> 32n);
      [values[i], values[j]] = [values[j], values[i]];
      if (r % 2n === 1n) values[i] = -values[i];
    }
    applyHadamard(values.subarray(0, length));
    if (length < values.length) applyHadamard(values.subarray(-length));
  }
}

function mixBits(input: bigint): bigint {
  let z = BigInt.asUintN(64, input + 0x9e3779b97f4a7c15n);
  z = BigInt.asUintN(64, (z ^ (z >> 30n)) * 0xbf58476d1ce4e5b9n);
  z = BigInt.asUintN(64, (z ^ (z >> 27n)) * 0x94d049bb133111ebn);
  return z ^ (z >> 31n);
}

function applyHadamard(values: Float32Array): void {
  for (let d = 1; d < values.length; d *= 2) {
    for (let i = 0; i < values.length; i++) {
      if ((i & d) === 0) [values[i], values[i + d]] = [values[i] + values[i + d], values[i] - values[i + d]];
    }
  }
  const factor = Math.fround(1 / Math.sqrt(values.length));
  values.set(values.map((value) => value * factor));
}
