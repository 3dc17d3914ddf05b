// Noise and encryption (docs/spec/wire/encryption.md). Sampling is separate from the deterministic
// computation, so that the test vectors can supply the randomness.
import { randomInt } from "node:crypto";
import { mod } from "@noble/curves/abstract/modular.js";
import { Reader } from "./encoding.js";
import { sampleGaussians } from "./gaussian.js";
import type { QuantizedUpdate } from "./learning.js";
import {
  computePackedSize,
  countBits,
  packValues,
  packWideValues,
  unpackValues,
  unpackWideValues,
} from "./packing.js";
import { BODY_DEGREE, CANARY_COUNT, HEADER_DEGREE, type Parameters } from "./parameters.js";
import {
  combineResidues,
  expandBodyPolynomials,
  expandHeaderPolynomial,
  multiplyPolynomials,
} from "./polynomials.js";

const ERROR_SIGMA = 3.2;
const KEY_SIGMA = 4.6;
/** The distance between the coefficients of a slot key that is added to a common key. */
export const SLOT_KEY_STRIDE = 4;

export interface Contribution extends QuantizedUpdate {
  slot: number;
}

/** What a meter adds to the total, indexed by slot. One meter's noise is too small to hide its update. */
export interface Plaintext {
  noisedValues: number[][];
  noisedCounts: number[];
}

/** The part of a ciphertext that is fixed at check-in. `u` is secret and must be used only once. */
export interface Header {
  u: number[];
  c1: bigint[];
}

export interface UploadRandomness {
  e0: number[];
  /** Empty if the slots have independent keys. */
  commonKey: number[];
  keys: number[][];
}

export interface Ciphertext {
  c1: bigint[];
  /** `mask[0..15]`. */
  canaries: bigint[];
  /** The encoded counts and then keys, so element `i` is the specification's `c0[16 + i]`. */
  c0: bigint[];
  bodies: bigint[][];
}

export function sampleHeaderRandomness(): { u: number[]; e1: number[] } {
  return {
    u: Array.from({ length: HEADER_DEGREE }, () => randomInt(-1, 2)),
    e1: sampleGaussians(HEADER_DEGREE, ERROR_SIGMA),
  };
}

export function sampleUploadRandomness({
  slotCount,
  commonLength,
  slotKeyLength,
}: Parameters): UploadRandomness {
  return {
    e0: sampleGaussians(HEADER_DEGREE, ERROR_SIGMA),
    commonKey: sampleGaussians(commonLength, KEY_SIGMA),
    keys: Array.from({ length: slotCount }, () => sampleGaussians(slotKeyLength, KEY_SIGMA)),
  };
}

/** Adds noise to every slot, and `contribution` to its own. */
export function addNoise(
  { slotCount, dimension, clipNorm, noiseSigma }: Parameters,
  { slot, weight, values }: Contribution,
): Plaintext {
  const noisedValues = Array.from({ length: slotCount }, () => sampleGaussians(dimension, noiseSigma));
  const noisedCounts = sampleGaussians(slotCount, noiseSigma);
  noisedValues[slot] = noisedValues[slot].map((noise, index) => noise + values[index]);
  noisedCounts[slot] += weight * clipNorm;
  return { noisedValues, noisedCounts };
}

/** Returns `(f * secret + error) mod modulus`. */
function computeLatticeSample(f: bigint[], secret: number[], error: number[], modulus: bigint): bigint[] {
  return multiplyPolynomials(f, secret, modulus).map((value, index) =>
    mod(value + BigInt(error[index]), modulus),
  );
}

export function computeHeader(parameters: Parameters, { u, e1 }: { u: number[]; e1: number[] }): Header {
  const x = computeLatticeSample(expandHeaderPolynomial(parameters), u, e1, parameters.p0 * parameters.p1);
  return { u, c1: x.map((value) => shiftRounded(value, 4 + parameters.extraBits)) };
}

/** Returns `value / 2^bitCount`, rounded to the nearest integer with ties to even. `bitCount` is positive. */
function shiftRounded(value: bigint, bitCount: number): bigint {
  const shift = BigInt(bitCount);
  return (value + (1n << (shift - 1n)) - 1n + ((value >> shift) & 1n)) >> shift;
}

function computeKeyMessage({ slotLength, laneRadix }: Parameters, key: number[]): bigint[] {
  const message = new Array<bigint>(slotLength).fill(0n);
  key.forEach((value, index) => {
    message[index % slotLength] +=
      BigInt(laneRadix) ** BigInt(Math.floor(index / slotLength)) * BigInt(value);
  });
  return message;
}

/** Returns `scaled_message` from index 16 on. */
export function computeScaledMessage(
  parameters: Parameters,
  { commonKey, keys }: UploadRandomness,
  noisedCounts: number[],
): bigint[] {
  const { commonLength, messageScale, coarseScale } = parameters;
  const counts = noisedCounts.map(BigInt);
  const keyMessages = [
    ...commonKey.map(BigInt),
    ...keys.flatMap((key) => computeKeyMessage(parameters, key)),
  ];
  return [
    ...counts.map((count) => count * messageScale),
    ...(commonLength > 0 ? counts.map((count) => count * coarseScale) : []),
    ...keyMessages.map((message) => message * messageScale),
  ];
}

/** Returns `body_key[slot]`. */
function composeBodyKey({ commonKey, keys }: UploadRandomness, slot: number): number[] {
  if (commonKey.length === 0) return keys[slot];
  const key = Array.from({ length: BODY_DEGREE }, (_, index) => commonKey.at(index) ?? 0);
  for (const [index, value] of keys[slot].entries()) key[SLOT_KEY_STRIDE * index] += value;
  return key;
}

/** Returns `b`. */
export function decodeRoundPublicKey(
  { p0, p1, modulusBits, extraBits }: Parameters,
  publicKey: Buffer,
): bigint[] {
  const values = unpackWideValues(publicKey.subarray(1), HEADER_DEGREE, modulusBits - 9 - extraBits);
  return values.map((value) => (value << BigInt(9 + extraBits)) % (p0 * p1));
}

/**
 * Returns the ciphertext, its counts section, and what it adds to the total: `plaintext` plus the rounding
 * errors of the body. `publicKey` must have passed `verifyRoundKey`.
 */
export function encryptPlaintext(
  parameters: Parameters,
  publicKey: Buffer,
  header: Header,
  randomness: UploadRandomness,
  { noisedValues, noisedCounts }: Plaintext,
): { ciphertext: Buffer; counts: Buffer; rounded: Plaintext } {
  const { p0, p1, modulusBits, extraBits, c0Bits, bodyBits, droppedBits } = parameters;
  const q = p0 * p1;
  const b = decodeRoundPublicKey(parameters, publicKey);
  const mask = computeLatticeSample(b, header.u, randomness.e0, q);
  const remainingC0 = computeScaledMessage(parameters, randomness, noisedCounts).map(
    (message, index) => ((mask[CANARY_COUNT + index] << BigInt(c0Bits)) + q / 2n) / q + message,
  );
  const packNextC0 = (length: number) => packValues(remainingC0.splice(0, length), c0Bits);

  const canaries = [p0, p1].map((prime) =>
    packValues(
      mask.slice(0, CANARY_COUNT).map((value) => value % prime),
      countBits(prime),
    ),
  );
  const counts = packNextC0(parameters.countsLength);
  const commonKey = packNextC0(parameters.commonLength);
  const roundedValues: number[][] = [];
  const slots = expandBodyPolynomials(parameters).flatMap((polynomials, slot) => {
    const key = composeBodyKey(randomness, slot);
    const bodyMask = polynomials.flatMap((a) => multiplyPolynomials(a, key, 1n << BigInt(bodyBits)));
    const body = noisedValues[slot].map((value, index) =>
      shiftRounded(bodyMask[index] + BigInt(value), droppedBits),
    );
    roundedValues.push(body.map((value, index) => Number((value << BigInt(droppedBits)) - bodyMask[index])));
    return [packNextC0(parameters.slotLength), packValues(body, bodyBits - droppedBits)];
  });
  const c1 = packWideValues(header.c1, modulusBits - 4 - extraBits);
  const ciphertext = Buffer.concat([Buffer.of(1), c1, ...canaries, counts, commonKey, ...slots]);
  return { ciphertext, counts, rounded: { noisedValues: roundedValues, noisedCounts } };
}

/** Decodes a result of `encryptPlaintext`. */
export function decodeCiphertext(parameters: Parameters, ciphertext: Buffer): Ciphertext {
  const { p0, p1, modulusBits, extraBits, c0Bits, bodyBits, droppedBits, slotCount, dimension } = parameters;
  const reader = new Reader(ciphertext.subarray(1));
  const readValues = (count: number, width: number, unpack = unpackValues) =>
    unpack(reader.readBytes(computePackedSize(count, width)), count, width);
  const c1 = readValues(HEADER_DEGREE, modulusBits - 4 - extraBits, unpackWideValues);
  const canaryResidues = [p0, p1].map((prime) => readValues(CANARY_COUNT, countBits(prime)));
  const c0 = [...readValues(parameters.countsLength, c0Bits), ...readValues(parameters.commonLength, c0Bits)];
  const bodies = Array.from({ length: slotCount }, () => {
    c0.push(...readValues(parameters.slotLength, c0Bits));
    return readValues(dimension, bodyBits - droppedBits);
  });
  return { c1, canaries: combineResidues(parameters, canaryResidues), c0, bodies };
}
