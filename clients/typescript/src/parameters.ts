// Derivation of the encryption parameters (docs/spec/wire/encryption.md). The order of floating-point
// operations is part of the specification.
import { checkPrimeSync } from "node:crypto";
import { checkCondition, checkRange } from "./errors.js";
import type { Policy } from "./messages.js";
import { getRoundKeyBound } from "./sample.js";
import { countBits } from "./packing.js";

export const HEADER_DEGREE = 4096;
export const BODY_DEGREE = 1024;
export const KEY_LENGTH = 1016;
export const SHORT_KEY_LENGTH = 256;
export const CANARY_COUNT = 16;
export const ROW_LENGTH = 512;
// The most that one upload adds to the rounding error of c0 and, by extra_bits, to the decryption noise,
// and that 19 deals add to the flooding, in sigmas.
const UPLOAD_ROUNDING_BOUND = 3961;
export const UPLOAD_NOISE_BOUNDS = [10_768_343, 17_865_634, 33_160_556, 64_400_548, 127_221_225];
export const DEAL_FLOODING_BOUND = 310;

export interface Spec {
  seed: Buffer;
  minRosterSize: number;
  maxRosterSize: number;
  rosterSize: number;
  stolenKeyBound: number;
  noiseMultiplier: number;
  minUploadFraction: number;
  slotCount: number;
  dimension: number;
}

interface Quantization {
  minContributorCount: number;
  honestCount: number;
  coordinateBound: number;
  clipNorm: number;
  noiseSigma: number;
  valueSigma: number;
  countBound: number;
  bodyBits: number;
  droppedBits: number;
}

interface HeaderLayout {
  /** 0 if the slots have independent keys. */
  commonLength: number;
  slotKeyLength: number;
  countsLength: number;
  extraBits: number;
  laneCount: number;
  slotLength: number;
  usedLength: number;
  laneRadix: number;
  countLimit: number;
  headerSigma: number;
  c0Bits: number;
  modulusBits: number;
  messageScale: bigint;
  coarseScale: bigint;
}

export interface Parameters extends Spec, Quantization, HeaderLayout {
  p0: bigint;
  p1: bigint;
  publicKeySize: number;
}

export function createSpec(policy: Policy, rosterSize: number): Spec {
  const { seed, minRosterSize, maxRosterSize, noiseMultiplier, minUploadFraction, recipe } = policy;
  const gradientLength = recipe.halvesGradients ? Math.ceil(recipe.weightCount / 2) : recipe.weightCount;
  const dimension = gradientLength + recipe.signatureCount + recipe.metricCount;
  const shape = { slotCount: recipe.slotCount, dimension };
  return {
    seed,
    minRosterSize,
    maxRosterSize,
    rosterSize,
    stolenKeyBound: getRoundKeyBound(policy),
    noiseMultiplier,
    minUploadFraction,
    ...shape,
  };
}

export function deriveParameters(spec: Spec): Parameters {
  checkRange("slot_count", spec.slotCount, 1, 16);
  checkRange("dimension", spec.dimension, 1, 100_000);
  checkRange("max_roster_size", spec.maxRosterSize, 1, 4_000_000);
  checkRange("roster_size", spec.rosterSize, spec.minRosterSize, spec.maxRosterSize);
  const quantization = deriveQuantization(spec, spec.rosterSize);
  const layout = selectHeaderLayout(spec);
  checkRange("count_bound", quantization.countBound, 0, layout.countLimit);
  checkCondition(
    layout.commonLength === 0 || isShortKeySecure(quantization, quantization.bodyBits),
    `roster_size ${spec.rosterSize} has too little noise for a common key`,
  );
  const p1 = findPrimeBelow(1n << BigInt(Math.ceil(layout.modulusBits / 2)));
  const p0Limit = 1n << BigInt(Math.floor(layout.modulusBits / 2));
  const p0 = findPrimeBelow(p0Limit < p1 ? p0Limit : p1);
  const publicKeySize = 1 + (HEADER_DEGREE * (layout.modulusBits - 9 - layout.extraBits)) / 8;
  return { ...spec, ...quantization, ...layout, p0, p1, publicKeySize };
}

/** Returns the proved bound on the squared norm of `length` values of the given variance. */
export function computeSquaredNormBound(length: number, variance: number): number {
  return Math.ceil(variance * (length + 8.5 * Math.sqrt(2 * length) + 72.25));
}

/** Returns the proved bound on the squared norm of `length` noised values that include one update. */
export function computeValueBound(
  { clipNorm, valueSigma }: Pick<Quantization, "clipNorm" | "valueSigma">,
  length: number,
): number {
  const updateTerm = clipNorm * (clipNorm + 17 * valueSigma);
  return computeSquaredNormBound(length, valueSigma * valueSigma) + Math.ceil(updateTerm);
}

/** Returns how many values of a slot fill whole rows of the proof, and how many of all slots remain. */
export function getBoundedLengths({ dimension, slotCount }: Spec): [number, number] {
  const remainder = dimension % ROW_LENGTH;
  return [dimension - remainder, remainder * slotCount];
}

function deriveQuantization(spec: Spec, n: number): Quantization {
  const minContributorCount = Math.ceil(spec.minUploadFraction * n - 1e-9);
  const honestCount = minContributorCount - spec.stolenKeyBound;
  checkRange("honest_count", honestCount, 1, Infinity);
  let result: Quantization | null = null;
  for (let coordinateBound = 8; coordinateBound <= 32_768; coordinateBound++) {
    const clipNorm = Math.floor((coordinateBound * Math.sqrt(spec.dimension)) / 4);
    const privacySigma = (spec.noiseMultiplier * clipNorm) / Math.sqrt(honestCount);
    const noiseSigma = Math.max(privacySigma, 6.4);
    const noiseBound = Math.ceil(8.5 * noiseSigma * Math.sqrt(n));
    const droppedBits = countBits(BigInt(Math.floor(1.5 * noiseSigma))) - 1;
    const valueSigma = Math.sqrt(noiseSigma * noiseSigma + 4 ** droppedBits / 9);
    const valueNoiseBound = Math.ceil(8.5 * valueSigma * Math.sqrt(n));
    const [rowsBound, remaindersBound] = getBoundedLengths(spec).map((length) =>
      computeValueBound({ clipNorm, valueSigma }, length),
    );
    const slotNormBound = Math.sqrt(rowsBound + remaindersBound);
    const totalBound = n * coordinateBound + valueNoiseBound + Math.ceil(spec.stolenKeyBound * slotNormBound);
    if (totalBound >= 2 ** 25) break;
    const countBound = n * clipNorm + noiseBound + spec.stolenKeyBound * Math.ceil(8.5 * noiseSigma);
    const bodyBits = countBits(BigInt(totalBound)) + 1;
    result = {
      minContributorCount,
      honestCount,
      coordinateBound,
      clipNorm,
      noiseSigma,
      valueSigma,
      countBound,
      bodyBits,
      droppedBits,
    };
    if (privacySigma >= 6.4) break;
  }
  checkCondition(result !== null, `total_bound is at least 2^25 for a roster of ${n}`);
  return result;
}

function isShortKeySecure({ noiseSigma, honestCount }: Quantization, bodyBits: number): boolean {
  const sigmaProduct = 4.6 * noiseSigma * honestCount;
  return sigmaProduct * sigmaProduct >= 2 ** (3 * Math.max(bodyBits, 18) - 24);
}

function selectHeaderLayout(spec: Spec): HeaderLayout {
  const { slotCount, dimension, minRosterSize, maxRosterSize } = spec;
  const [smallest, largest] = [minRosterSize, maxRosterSize].map((n) => deriveQuantization(spec, n));
  const permitsCommonKey =
    slotCount >= 3 &&
    slotCount <= 8 &&
    slotCount * Math.ceil(dimension / BODY_DEGREE) <= 64 &&
    isShortKeySecure(smallest, Math.max(smallest.bodyBits, largest.bodyBits));
  let best = permitsCommonKey ? deriveHeaderLayout(spec, largest.countBound, true, 0) : null;
  const computeSize = ({ modulusBits, extraBits, usedLength, c0Bits }: HeaderLayout) =>
    2 * HEADER_DEGREE * (modulusBits - extraBits) + usedLength * c0Bits;
  for (let extraBits = 1; best !== null && extraBits <= 4; extraBits++) {
    const other = deriveHeaderLayout(spec, largest.countBound, true, extraBits);
    if (other?.modulusBits === 80 && computeSize(other) < computeSize(best)) best = other;
  }
  best ??= deriveHeaderLayout(spec, largest.countBound, false, 0);
  checkCondition(
    best !== null,
    `no header is feasible for max_roster_size ${maxRosterSize} and slot_count ${slotCount}`,
  );
  return best;
}

/** Returns the specification's `g`, by which the variances of the rounding errors grow. */
export function computeExtraRounding(extraBits: number): number {
  return (4 ** extraBits - 1) / 3;
}

/** Returns null if no moduli are feasible. */
function deriveHeaderLayout(
  spec: Spec,
  maxCountBound: number,
  hasCommonKey: boolean,
  extraBits: number,
): HeaderLayout | null {
  const { maxRosterSize: n, slotCount, stolenKeyBound } = spec;
  const [commonLength, slotKeyLength, countsLength] = hasCommonKey
    ? [KEY_LENGTH, SHORT_KEY_LENGTH, 2 * slotCount]
    : [0, KEY_LENGTH, slotCount];
  const computeUsedLength = (lanes: number) =>
    CANARY_COUNT + countsLength + commonLength + slotCount * Math.ceil(slotKeyLength / lanes);
  let laneCount = hasCommonKey ? 1 : 2;
  while (computeUsedLength(laneCount) > HEADER_DEGREE) laneCount++;
  const slotLength = Math.ceil(slotKeyLength / laneCount);
  const usedLength = computeUsedLength(laneCount);
  const laneRadix = 2 * Math.ceil(39.1 * Math.sqrt(n) + 134 * stolenKeyBound) + 1;
  const laneRange = new Array<number>(laneCount)
    .fill(laneRadix)
    .reduce((product, factor) => product * factor);
  const messageRange = hasCommonKey ? laneRange : Math.max(laneRange, 4 * maxCountBound + 1);
  const countRange = hasCommonKey ? 4 * maxCountBound + 1 : messageRange;
  const headerSigma = Math.sqrt((739269847.04 + 1521134250.6666667 * computeExtraRounding(extraBits)) * n);
  const roundingRoom = (stolenKeyBound * UPLOAD_ROUNDING_BOUND) / 256;
  const noiseRoom =
    stolenKeyBound * UPLOAD_NOISE_BOUNDS[extraBits] + DEAL_FLOODING_BOUND * (2 ** 26 * headerSigma);
  const lengths = { commonLength, slotKeyLength, countsLength, laneCount, slotLength, usedLength };
  const common = { ...lengths, extraBits, laneRadix, headerSigma, countLimit: Math.floor(countRange / 2) };

  let [best, bestSize]: [HeaderLayout | null, number] = [null, Infinity];
  for (let c0Bits = 1; c0Bits <= 62; c0Bits++) {
    const messageScale = Math.floor(2 ** c0Bits / messageRange);
    const coarseScale = hasCommonKey ? Math.floor((2 ** c0Bits - messageScale) / countRange) : 0;
    if (hasCommonKey && coarseScale * messageRange < 2 * messageScale) continue;
    for (let modulusBits = 80; modulusBits <= 100; modulusBits++) {
      const flooding = 1.01 * 2 ** 26 * Math.sqrt(20) * headerSigma * 2 ** (c0Bits - modulusBits);
      const room = roundingRoom + noiseRoom * 2 ** (c0Bits - modulusBits);
      const error = 8.5 * Math.sqrt(flooding * flooding + n / 12) + 2 * n * 2 ** (c0Bits - 64) + room + 1;
      const size = HEADER_DEGREE * modulusBits + usedLength * c0Bits;
      if (2 * error < messageScale && size < bestSize) {
        best = {
          ...common,
          c0Bits,
          modulusBits,
          messageScale: BigInt(messageScale),
          coarseScale: BigInt(coarseScale),
        };
        bestSize = size;
      }
    }
  }
  return best;
}

/** Returns the largest prime below `limit` that is 1 modulo 8192. */
function findPrimeBelow(limit: bigint): bigint {
  let candidate = ((limit - 2n) / 8192n) * 8192n + 1n;
  while (!checkPrimeSync(candidate)) candidate -= 8192n;
  return candidate;
}
