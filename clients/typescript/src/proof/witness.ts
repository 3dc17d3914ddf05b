// The witness (docs/spec/wire/proof.md, "Witness").
import { mod } from "@noble/curves/abstract/modular.js";
import { computeScaledMessage, type Plaintext, type UploadRandomness } from "../encryption.js";
import { CANARY_COUNT } from "../parameters.js";
import { multiplyPolynomials } from "../polynomials.js";
import type { BitField } from "./layout.js";
import type { Statement } from "./statement.js";

/** The entries of `w` before the masks, as signed integers. They disclose the update. */
export type Witness = Int32Array;

/**
 * Takes the rounded plaintext that `encryptPlaintext` returns. Returns null if an entry exceeds a bound, in
 * which case the meter must skip the round.
 */
export function computeWitness(
  { parameters, layout, q, roundedModulus, a, roundedKey, c1, c0 }: Statement,
  { u, e0, commonKey, keys, noisedValues, noisedCounts }: Plaintext & UploadRandomness & { u: number[] },
): Witness | null {
  const e1 = multiplyPolynomials(a, u, q).map((product, i) =>
    centerResidue((c1[i] << BigInt(4 + parameters.extraBits)) - product, q),
  );
  const keyProduct = multiplyPolynomials(roundedKey, u, roundedModulus).slice(CANARY_COUNT);
  const r = computeScaledMessage(parameters, { e0, commonKey, keys }, noisedCounts).map((message, i) =>
    centerResidue(256n * (c0[i] - message) - keyProduct[i], roundedModulus),
  );

  const entries = new Float64Array(layout.masksOffset);
  for (const [slot, values] of noisedValues.entries()) {
    for (const [index, value] of values.entries()) entries[layout.getValueIndex(slot, index)] = value;
    entries.set(keys[slot], layout.keyOffsets[slot]);
  }
  entries.set(commonKey, layout.commonKeyOffset);
  entries.set(u, layout.uOffset);
  entries.set(e1, layout.e1Offset);
  entries.set([...e0.slice(0, CANARY_COUNT), ...r], layout.rOffset);
  entries.set(noisedCounts, layout.countsOffset);

  const hasValidNorms = layout.boundedBlocks.every(({ offset, length, slack }) => {
    const squaredNorm = entries.subarray(offset, offset + length).reduce((sum, entry) => sum + entry ** 2, 0);
    return writeBits(entries, slack, slack.maximum - squaredNorm);
  });
  const hasValidCounts = layout.countBitFields.every((field, slot) =>
    writeBits(entries, field, noisedCounts[slot] + layout.countNoiseBound),
  );
  return hasValidNorms && hasValidCounts ? Int32Array.from(entries) : null;
}

function centerResidue(value: bigint, modulus: bigint): number {
  const residue = mod(value, modulus);
  return Number(2n * residue >= modulus ? residue - modulus : residue);
}

/** Writes `bits(value, maximum)`, or returns false if `value` is outside `[0, maximum]`. */
function writeBits(entries: Float64Array, { offset, maximum, bitWeights }: BitField, value: number): boolean {
  if (value < 0 || value > maximum) return false;
  let remainder = value;
  for (let index = bitWeights.length - 1; index >= 0; index--) {
    entries[offset + index] = remainder >= 2 ** index ? 1 : 0;
    remainder -= entries[offset + index] * bitWeights[index];
  }
  return true;
}
