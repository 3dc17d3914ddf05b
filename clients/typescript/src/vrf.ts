// ECVRF-EDWARDS25519-SHA512-TAI (RFC 9381, sections 5.1 to 5.3).
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { computeSha512 } from "./digests.js";
import { checkCondition, ValidationError } from "./errors.js";

const { Point } = ed25519;
type Point = typeof Point.BASE;

const SUITE = 0x03;
const Domain = { encodeToCurve: 0x01, challenge: 0x02, output: 0x03 } as const;

function hashInDomain(domain: number, ...parts: Uint8Array[]): Buffer {
  return computeSha512(Buffer.of(SUITE, domain), ...parts, Buffer.of(0));
}

export function decodePoint(encoding: Buffer): Point | null {
  try {
    return Point.fromBytes(encoding);
  } catch {
    return null;
  }
}

/** Decodes an edwards25519 public key, which must not have small order. */
export function decodePublicKey(name: string, key: Buffer): Point {
  const point = decodePoint(key);
  checkCondition(
    point !== null && !point.isSmallOrder(),
    `${name} ${key.toString("hex")} is off the curve or has small order`,
  );
  return point;
}

function encodeToCurve(key: Buffer, input: Buffer): Point {
  for (let counter = 0; counter < 256; counter++) {
    const point = decodePoint(
      hashInDomain(Domain.encodeToCurve, key, input, Buffer.of(counter)).subarray(0, 32),
    );
    if (point !== null && !point.isSmallOrder()) return point.clearCofactor();
  }
  throw new ValidationError(`VRF input ${input.toString("hex")} maps to no curve point`);
}

function computeChallenge(...points: Point[]): Buffer {
  return hashInDomain(Domain.challenge, ...points.map((point) => point.toBytes())).subarray(0, 16);
}

function hashGamma(gamma: Point): Buffer {
  return hashInDomain(Domain.output, gamma.clearCofactor().toBytes());
}

/** Returns the 80-byte proof and the 64-byte output for `input`. `secret` is an RFC 8032 seed. */
export function proveVrf(secret: Buffer, input: Buffer): { proof: Buffer; output: Buffer } {
  const { scalar: x, prefix, point: y, pointBytes } = ed25519.utils.getExtendedPublicKey(secret);
  const h = encodeToCurve(Buffer.from(pointBytes), input);
  const gamma = h.multiply(x);
  const nonce = bytesToNumberLE(computeSha512(prefix, h.toBytes())) % Point.Fn.ORDER;
  const challenge = computeChallenge(y, h, gamma, Point.BASE.multiply(nonce), h.multiply(nonce));
  const s = (nonce + bytesToNumberLE(challenge) * x) % Point.Fn.ORDER;
  return {
    proof: Buffer.concat([gamma.toBytes(), challenge, numberToBytesLE(s, 32)]),
    output: hashGamma(gamma),
  };
}

/** Verifies `proof` and returns its 64-byte output. */
export function verifyVrfProof(key: Buffer, input: Buffer, proof: Buffer): Buffer {
  const y = decodePublicKey("vrf_key", key);
  const gamma = decodePoint(proof.subarray(0, 32));
  const challenge = proof.subarray(32, 48);
  const c = bytesToNumberLE(challenge);
  const s = bytesToNumberLE(proof.subarray(48));
  checkCondition(gamma !== null && s < Point.Fn.ORDER, "VRF proof is malformed");

  const h = encodeToCurve(key, input);
  const u = Point.BASE.multiplyUnsafe(s).subtract(y.multiplyUnsafe(c));
  const v = h.multiplyUnsafe(s).subtract(gamma.multiplyUnsafe(c));
  checkCondition(
    challenge.equals(computeChallenge(y, h, gamma, u, v)),
    `VRF proof is invalid for vrf_key ${key.toString("hex")}`,
  );
  return hashGamma(gamma);
}
