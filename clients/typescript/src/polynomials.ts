// Negacyclic products and the public polynomials (docs/wire/encryption.md).
import { createCipheriv } from "node:crypto";
import { invert, mod } from "@noble/curves/abstract/modular.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { computeHash } from "./digests.js";
import { countBits, packValues, unpackValues } from "./packing.js";
import { BODY_DEGREE, HEADER_DEGREE, type Parameters } from "./parameters.js";

/**
 * Returns the negacyclic product of `f` and the no longer `g`, modulo `modulus`. Kronecker substitution
 * turns it into one product of large integers, which the runtime computes in subquadratic time.
 */
export function multiplyPolynomials(f: bigint[], g: number[], modulus: bigint): bigint[] {
  const degree = f.length;
  const width = countBits(BigInt(degree) * modulus * modulus);
  const convertToInteger = (coefficients: (bigint | number)[]): bigint => {
    const residues = coefficients.map((coefficient) => mod(BigInt(coefficient), modulus));
    return bytesToNumberLE(packValues(residues, width));
  };
  const product = numberToBytesLE(
    convertToInteger(f) * convertToInteger(g),
    8 * Math.ceil((2 * degree * width) / 64),
  );
  const terms = unpackValues(Buffer.from(product), 2 * degree, width);
  return f.map((_, k) => mod(terms[k] - terms[k + degree], modulus));
}

/** Returns a function that draws `count` times `uniform(modulus)` from the stream of `key`. */
function createUniformStream(key: Buffer): (count: number, modulus: bigint) => bigint[] {
  const cipher = createCipheriv("aes-256-ctr", key, Buffer.alloc(16));
  return (count, modulus) => {
    const width = countBits(modulus - 1n);
    const values: bigint[] = [];
    while (values.length < count) {
      const value = BigInt.asUintN(width, cipher.update(Buffer.alloc(8)).readBigUInt64LE());
      if (value < modulus) values.push(value);
    }
    return values;
  };
}

/** Returns `a`, modulo `p0 * p1`. */
export function expandHeaderPolynomial({ seed, p0, p1 }: Pick<Parameters, "seed" | "p0" | "p1">): bigint[] {
  const drawUniform = createUniformStream(computeHash("lattice header polynomial", seed));
  const residues0 = drawUniform(HEADER_DEGREE, p0);
  const residues1 = drawUniform(HEADER_DEGREE, p1);
  const inverse = invert(p0, p1);
  return residues0.map((residue, index) => residue + p0 * mod((residues1[index] - residue) * inverse, p1));
}

/** Returns every `a_j`. */
export function expandBodyPolynomials({
  seed,
  dimension,
  bodyBits,
}: Pick<Parameters, "seed" | "dimension" | "bodyBits">): bigint[][] {
  const drawUniform = createUniformStream(computeHash("lattice body polynomials", seed));
  const modulus = 1n << BigInt(bodyBits);
  return Array.from({ length: Math.ceil(dimension / BODY_DEGREE) }, () =>
    drawUniform(BODY_DEGREE, modulus).map((value) => value - modulus / 2n),
  );
}
