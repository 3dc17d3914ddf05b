// Negacyclic products and the public polynomials (docs/spec/wire/encryption.md).
import { invert, mod } from "@noble/curves/abstract/modular.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { computeHash } from "./digests.js";
import { computePackedSize, countBits, packValues, unpackValues } from "./packing.js";
import { BODY_DEGREE, HEADER_DEGREE, type Parameters } from "./parameters.js";
import { KeyStream } from "./stream.js";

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
    computePackedSize(2 * degree, width),
  );
  const terms = unpackValues(Buffer.from(product), 2 * degree, width);
  return f.map((_, k) => mod(terms[k] - terms[k + degree], modulus));
}

/** Returns the values modulo `p0 * p1` that have the given residues modulo each prime. */
export function combineResidues(
  { p0, p1 }: Pick<Parameters, "p0" | "p1">,
  [residues0, residues1]: bigint[][],
): bigint[] {
  const inverse = invert(p0, p1);
  return residues0.map((residue, index) => residue + p0 * mod((residues1[index] - residue) * inverse, p1));
}

/** Returns `a`, modulo `p0 * p1`. */
export function expandHeaderPolynomial({ seed, p0, p1 }: Pick<Parameters, "seed" | "p0" | "p1">): bigint[] {
  const stream = new KeyStream(computeHash("lattice header polynomial", seed));
  const residues = [p0, p1].map((prime) => stream.drawUniform(HEADER_DEGREE, Number(prime)).map(BigInt));
  return combineResidues({ p0, p1 }, residues);
}

/** Returns every `a[s][j]`. Only with a common key do they differ between slots. */
export function expandBodyPolynomials({
  seed,
  slotCount,
  dimension,
  bodyBits,
  commonLength,
}: Pick<Parameters, "seed" | "slotCount" | "dimension" | "bodyBits" | "commonLength">): bigint[][][] {
  const stream = new KeyStream(computeHash("lattice body polynomials", seed));
  const modulus = 2 ** bodyBits;
  const drawPolynomials = () =>
    Array.from({ length: Math.ceil(dimension / BODY_DEGREE) }, () =>
      stream.drawUniform(BODY_DEGREE, modulus).map((value) => BigInt(value - modulus / 2)),
    );
  return commonLength > 0
    ? Array.from({ length: slotCount }, drawPolynomials)
    : new Array<bigint[][]>(slotCount).fill(drawPolynomials());
}
