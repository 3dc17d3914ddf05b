// Derivation of the encryption parameters (docs/wire/encryption.md). The order of floating-point
// operations is part of the specification.
import { checkPrimeSync } from "node:crypto";
import { checkCondition, checkRange } from "./errors.js";
import { countParameters } from "./learning.js";
import type { Policy } from "./messages.js";
import { countBits } from "./packing.js";

export const HEADER_DEGREE = 4096;
export const BODY_DEGREE = 1024;
export const KEY_LENGTH = 1016;
export const CANARY_COUNT = 16;
export const ROW_LENGTH = 512;
// The most that one upload adds to the rounding error of c0 and to the decryption noise, and that 19
// deals add to the flooding, in sigmas.
const UPLOAD_ROUNDING_BOUND = 3961;
export const UPLOAD_NOISE_BOUND = 10_768_343;
export const DEAL_FLOODING_BOUND = 310;

export interface Spec {
  seed: Buffer;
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
  coordinateBound: number;
  clipNorm: number;
  noiseSigma: number;
  countBound: number;
  bodyBits: number;
}

interface HeaderLayout {
  laneCount: number;
  slotLength: number;
  usedLength: number;
  laneRadix: number;
  messageRange: number;
  headerSigma: number;
  c0Bits: number;
  modulusBits: number;
  messageScale: bigint;
}

export interface Parameters extends Spec, Quantization, HeaderLayout {
  p0: bigint;
  p1: bigint;
  publicKeySize: number;
}

export function createSpec(policy: Policy, rosterSize: number): Spec {
  const { seed, maxRosterSize, stolenKeyBound, noiseMultiplier, minUploadFraction, recipe } = policy;
  const shape = { slotCount: recipe.slotCount, dimension: countParameters(recipe) + 1 };
  return { seed, maxRosterSize, rosterSize, stolenKeyBound, noiseMultiplier, minUploadFraction, ...shape };
}

export function deriveParameters(spec: Spec): Parameters {
  checkRange("slot_count", spec.slotCount, 1, 16);
  checkRange("dimension", spec.dimension, 1, 100_000);
  checkRange("max_roster_size", spec.maxRosterSize, 1, 4_000_000);
  checkRange("roster_size", spec.rosterSize, 1, spec.maxRosterSize);
  const quantization = deriveQuantization(spec, spec.rosterSize);
  const layout = deriveHeaderLayout(spec, deriveQuantization(spec, spec.maxRosterSize).countBound);
  checkRange("count_bound", quantization.countBound, 0, Math.floor(layout.messageRange / 2));
  const p1 = findPrimeBelow(1n << BigInt(Math.ceil(layout.modulusBits / 2)));
  const p0Limit = 1n << BigInt(Math.floor(layout.modulusBits / 2));
  const p0 = findPrimeBelow(p0Limit < p1 ? p0Limit : p1);
  const publicKeySize = 1 + (HEADER_DEGREE * (layout.modulusBits - 9)) / 8;
  return { ...spec, ...quantization, ...layout, p0, p1, publicKeySize };
}

/** Returns the proved bound on the squared norm of `length` values of the given variance. */
export function computeSquaredNormBound(length: number, variance: number): number {
  return Math.ceil(variance * (length + 8.5 * Math.sqrt(2 * length) + 72.25));
}

/** Returns the proved bound on the squared norm of `length` noised values that include one update. */
export function computeValueBound(
  { clipNorm, noiseSigma }: Pick<Quantization, "clipNorm" | "noiseSigma">,
  length: number,
): number {
  const updateTerm = clipNorm * (clipNorm + 17 * noiseSigma);
  return computeSquaredNormBound(length, noiseSigma * noiseSigma) + Math.ceil(updateTerm);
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
    const [rowsBound, remaindersBound] = getBoundedLengths(spec).map((length) =>
      computeValueBound({ clipNorm, noiseSigma }, length),
    );
    const slotNormBound = Math.sqrt(rowsBound + remaindersBound);
    const totalBound = n * coordinateBound + noiseBound + Math.ceil(spec.stolenKeyBound * slotNormBound);
    if (totalBound >= 2 ** 25) break;
    const countBound = n * clipNorm + noiseBound + spec.stolenKeyBound * Math.ceil(8.5 * noiseSigma);
    const bodyBits = countBits(BigInt(totalBound)) + 1;
    result = { minContributorCount, coordinateBound, clipNorm, noiseSigma, countBound, bodyBits };
    if (privacySigma >= 6.4) break;
  }
  checkCondition(result !== null, `total_bound is at least 2^25 for a roster of ${n}`);
  return result;
}

function deriveHeaderLayout(spec: Spec, maxCountBound: number): HeaderLayout {
  const { maxRosterSize: n, slotCount, stolenKeyBound } = spec;
  const computeUsedLength = (lanes: number) =>
    CANARY_COUNT + slotCount + slotCount * Math.ceil(KEY_LENGTH / lanes);
  let laneCount = 2;
  while (computeUsedLength(laneCount) > HEADER_DEGREE) laneCount++;
  const slotLength = Math.ceil(KEY_LENGTH / laneCount);
  const usedLength = computeUsedLength(laneCount);
  const laneRadix = 2 * Math.ceil(39.1 * Math.sqrt(n) + 134 * stolenKeyBound) + 1;
  const laneRange = new Array<number>(laneCount)
    .fill(laneRadix)
    .reduce((product, factor) => product * factor);
  const messageRange = Math.max(laneRange, 4 * maxCountBound + 1);
  const headerSigma = Math.sqrt(739269847.04 * n);
  const roundingRoom = (stolenKeyBound * UPLOAD_ROUNDING_BOUND) / 256;
  const noiseRoom = stolenKeyBound * UPLOAD_NOISE_BOUND + DEAL_FLOODING_BOUND * (2 ** 26 * headerSigma);

  let best: { size: number; c0Bits: number; modulusBits: number; messageScale: bigint } | null = null;
  for (let c0Bits = 1; c0Bits <= 62; c0Bits++) {
    const messageScale = Math.floor(2 ** c0Bits / messageRange);
    for (let modulusBits = 80; modulusBits <= 100; modulusBits++) {
      const flooding = 1.01 * 2 ** 26 * Math.sqrt(20) * headerSigma * 2 ** (c0Bits - modulusBits);
      const room = roundingRoom + noiseRoom * 2 ** (c0Bits - modulusBits);
      const error = 8.5 * Math.sqrt(flooding * flooding + n / 12) + 2 * n * 2 ** (c0Bits - 64) + room + 1;
      const size = HEADER_DEGREE * modulusBits + usedLength * c0Bits;
      if (2 * error < messageScale && (best === null || size < best.size)) {
        best = { size, c0Bits, modulusBits, messageScale: BigInt(messageScale) };
      }
    }
  }
  checkCondition(best !== null, `no header is feasible for max_roster_size ${n} and slot_count ${slotCount}`);
  const { c0Bits, modulusBits, messageScale } = best;
  return {
    laneCount,
    slotLength,
    usedLength,
    laneRadix,
    messageRange,
    headerSigma,
    c0Bits,
    modulusBits,
    messageScale,
  };
}

/** Returns the largest prime below `limit` that is 1 modulo 8192. */
function findPrimeBelow(limit: bigint): bigint {
  let candidate = ((limit - 2n) / 8192n) * 8192n + 1n;
  while (!checkPrimeSync(candidate)) candidate -= 8192n;
  return candidate;
}
