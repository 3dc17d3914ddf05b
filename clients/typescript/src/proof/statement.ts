// The public values that a proof is about.
import { decodeCiphertext, decodeRoundPublicKey, type Ciphertext } from "../encryption.js";
import type { Parameters } from "../parameters.js";
import { expandHeaderPolynomial } from "../polynomials.js";
import { deriveLayout, type Layout } from "./layout.js";

export interface Statement extends Ciphertext {
  parameters: Parameters;
  layout: Layout;
  q: bigint;
  /** The specification's `Q`. */
  roundedModulus: bigint;
  a: bigint[];
  b: bigint[];
  /** The specification's `b'`. */
  roundedKey: bigint[];
}

export function createStatement(parameters: Parameters, publicKey: Buffer, ciphertext: Buffer): Statement {
  const q = parameters.p0 * parameters.p1;
  const roundedModulus = 1n << BigInt(parameters.c0Bits + 8);
  const b = decodeRoundPublicKey(parameters, publicKey);
  return {
    ...decodeCiphertext(parameters, ciphertext),
    parameters,
    layout: deriveLayout(parameters),
    q,
    roundedModulus,
    a: expandHeaderPolynomial(parameters),
    b,
    roundedKey: b.map((value) => (value * roundedModulus + q / 2n) / q),
  };
}
