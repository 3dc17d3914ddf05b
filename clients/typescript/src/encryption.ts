// Noise and encryption (docs/wire/encryption.md). Sampling is separate from the deterministic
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
import { CANARY_COUNT, HEADER_DEGREE, KEY_LENGTH, type Parameters } from "./parameters.js";
import {
  combineResidues,
  expandBodyPolynomials,
  expandHeaderPolynomial,
  multiplyPolynomials,
} from "./polynomials.js";

const ERROR_SIGMA = 3.2;
const KEY_SIGMA = 4.6;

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

export function sampleUploadRandomness({ slotCount }: Parameters): UploadRandomness {
  return {
    e0: sampleGaussians(HEADER_DEGREE, ERROR_SIGMA),
    keys: Array.from({ length: slotCount }, () => sampleGaussians(KEY_LENGTH, KEY_SIGMA)),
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
  // Adding 7 and the low bit of the quotient rounds ties to even.
  return { u, c1: x.map((value) => (value + 7n + ((value >> 4n) & 1n)) >> 4n) };
}

export function computeKeyMessage({ slotLength, laneRadix }: Parameters, key: number[]): bigint[] {
  const message = new Array<bigint>(slotLength).fill(0n);
  key.forEach((value, index) => {
    message[index % slotLength] +=
      BigInt(laneRadix) ** BigInt(Math.floor(index / slotLength)) * BigInt(value);
  });
  return message;
}

/** Returns `b`. */
export function decodeRoundPublicKey({ p0, p1, modulusBits }: Parameters, publicKey: Buffer): bigint[] {
  const values = unpackWideValues(publicKey.subarray(1), HEADER_DEGREE, modulusBits - 9);
  return values.map((value) => (512n * value) % (p0 * p1));
}

/** Returns the ciphertext and its counts section. `publicKey` must have passed `verifyRoundKey`. */
export function encryptPlaintext(
  parameters: Parameters,
  publicKey: Buffer,
  header: Header,
  { e0, keys }: UploadRandomness,
  { noisedValues, noisedCounts }: Plaintext,
): { ciphertext: Buffer; counts: Buffer } {
  const { p0, p1, modulusBits, c0Bits, bodyBits, messageScale, slotCount, slotLength } = parameters;
  const q = p0 * p1;
  const b = decodeRoundPublicKey(parameters, publicKey);
  const mask = computeLatticeSample(b, header.u, e0, q);
  const encodeMessages = (offset: number, messages: bigint[]): Buffer => {
    const roundMask = (index: number) => ((mask[offset + index] << BigInt(c0Bits)) + q / 2n) / q;
    return packValues(
      messages.map((message, index) => roundMask(index) + message * messageScale),
      c0Bits,
    );
  };

  const canaries = [p0, p1].map((prime) =>
    packValues(
      mask.slice(0, CANARY_COUNT).map((value) => value % prime),
      countBits(prime),
    ),
  );
  const counts = encodeMessages(CANARY_COUNT, noisedCounts.map(BigInt));
  const bodyPolynomials = expandBodyPolynomials(parameters);
  const slots = keys.flatMap((key, slot) => {
    const bodyMask = bodyPolynomials.flatMap((a) => multiplyPolynomials(a, key, 1n << BigInt(bodyBits)));
    const body = noisedValues[slot].map((value, index) => bodyMask[index] + BigInt(value));
    const keyOffset = CANARY_COUNT + slotCount + slot * slotLength;
    return [encodeMessages(keyOffset, computeKeyMessage(parameters, key)), packValues(body, bodyBits)];
  });
  const c1 = packWideValues(header.c1, modulusBits - 4);
  return { ciphertext: Buffer.concat([Buffer.of(1), c1, ...canaries, counts, ...slots]), counts };
}

/** Decodes a result of `encryptPlaintext`. */
export function decodeCiphertext(parameters: Parameters, ciphertext: Buffer): Ciphertext {
  const { p0, p1, modulusBits, c0Bits, bodyBits, slotCount, slotLength, dimension } = parameters;
  const reader = new Reader(ciphertext.subarray(1));
  const readValues = (count: number, width: number, unpack = unpackValues) =>
    unpack(reader.readBytes(computePackedSize(count, width)), count, width);
  const c1 = readValues(HEADER_DEGREE, modulusBits - 4, unpackWideValues);
  const canaryResidues = [p0, p1].map((prime) => readValues(CANARY_COUNT, countBits(prime)));
  const c0 = readValues(slotCount, c0Bits);
  const bodies = Array.from({ length: slotCount }, () => {
    c0.push(...readValues(slotLength, c0Bits));
    return readValues(dimension, bodyBits);
  });
  return { c1, canaries: combineResidues(parameters, canaryResidues), c0, bodies };
}
