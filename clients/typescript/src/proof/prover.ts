// The computation of each step of an attempt (docs/spec/wire/proof.md). These functions keep no state:
// `Attempt` enforces that each of them gets only one seed.
import { computeHash } from "../digests.js";
import { packValues } from "../packing.js";
import { ROW_LENGTH } from "../parameters.js";
import { KeyStream } from "../stream.js";
import {
  blindEntries,
  COLUMN_COUNT,
  commitWitness,
  openColumn,
  splitRows,
  STRATUM_COUNT,
  STRATUM_LENGTH,
  type BlindedWitness,
  type CommittedWitness,
} from "./commitment.js";
import {
  addElements,
  addMultiple,
  centerElement,
  convertToElement,
  ELEMENT_BITS,
  evaluatePolynomial,
  interpolatePolynomial,
  MODULUS,
  multiplyElements,
  subtractElements,
} from "./field.js";
import { MASK_GROUP_LENGTH, PROJECTION_COUNT, RESPONSE_BOUND, type BitField, type Layout } from "./layout.js";
import { addResidualWeights, describeResiduals, evaluateResiduals, type ResidualGroup } from "./residuals.js";
import type { Statement } from "./statement.js";
import type { Witness } from "./witness.js";

const SELECTOR_SIZE = 8;
const RESPONSE_BITS = 23;
/** The smallest power of two above the degree of `f`. */
const PRODUCT_POINT_COUNT = 2048;

/** What all attempts for one ciphertext share. */
export interface Prover {
  binding: Buffer;
  layout: Layout;
  residualGroups: ResidualGroup[];
  /** The entries before the masks, as elements. */
  entries: Float64Array;
  projectedValues: Float64Array;
}

/** The stream keys from which all randomness of an attempt comes. */
export type AttemptKeys = Record<"masks" | "polynomials" | "salts", Buffer>;

export interface Committed extends CommittedWitness {
  prover: Prover;
  /** The specification's `w`. */
  entries: Float64Array;
}

export interface Projected {
  selectors: Buffer;
  /** One for each group of projections. */
  candidates: number[];
  z: number[];
  projections: Buffer;
}

/** The weighted sum of all terms. */
export interface Constraint {
  alpha: Float64Array;
  linear: Float64Array;
  beta: number[][];
}

export function createProver(statement: Statement, witness: Witness, binding: Buffer): Prover {
  const { layout } = statement;
  const residualGroups = describeResiduals(statement);
  const entries = Float64Array.from(witness, convertToElement);
  const residuals = evaluateResiduals(residualGroups, entries);
  const projectedValues = Float64Array.from([...entries.subarray(0, layout.countsOffset), ...residuals]);
  return { binding, layout, residualGroups, entries, projectedValues };
}

export function computeCommitment(prover: Prover, keys: AttemptKeys): Committed {
  const { projectionBound, candidateCount, masksOffset, rowCount } = prover.layout;
  const maskBound = RESPONSE_BOUND + projectionBound;
  const masks = new KeyStream(keys.masks)
    .drawUniform(candidateCount * PROJECTION_COUNT, 2 * maskBound)
    .map((value) => convertToElement(value - maskBound));
  const entries = new Float64Array(rowCount * ROW_LENGTH);
  entries.set(prover.entries);
  entries.set(masks, masksOffset);
  const committed = commitWitness(
    blindEntries(entries, new KeyStream(keys.polynomials)),
    new KeyStream(keys.salts),
  );
  return { ...committed, prover, entries };
}

/** The specification's `expand`. */
export function expandSeed({ prover, commitment }: Committed, label: string, seed: Buffer): KeyStream {
  return new KeyStream(computeHash(label, prover.binding, commitment, seed));
}

/** Returns bit `j` minus bit 63 of the selector of projected value `index`. */
function getSign(selectors: Buffer, index: number, j: number): number {
  const offset = SELECTOR_SIZE * index;
  return ((selectors[offset + (j >> 3)] >> (j & 7)) & 1) - (selectors[offset + SELECTOR_SIZE - 1] >> 7);
}

/** Returns null if no candidate hides one of the groups of projections. */
export function computeProjections(committed: Committed, seed: Buffer): Projected | null {
  const { layout, projectedValues } = committed.prover;
  const selectors = expandSeed(committed, "validity projections", seed).readBytes(
    SELECTOR_SIZE * projectedValues.length,
  );
  const sums = new Float64Array(PROJECTION_COUNT);
  for (let index = 0; index < projectedValues.length; index++) {
    for (let j = 0; j < PROJECTION_COUNT; j++)
      sums[j] = addElements(sums[j], convertToElement(getSign(selectors, index, j) * projectedValues[index]));
  }
  const z: number[] = [];
  const candidates: number[] = [];
  for (let start = 0; start < PROJECTION_COUNT; start += MASK_GROUP_LENGTH) {
    const maskedGroups = Array.from({ length: layout.candidateCount }, (_, candidate) => {
      const masks = committed.entries.subarray(layout.masksOffset + candidate * PROJECTION_COUNT + start);
      return Array.from(sums.subarray(start, start + MASK_GROUP_LENGTH), (sum, j) =>
        centerElement(addElements(sum, masks[j])),
      );
    });
    const candidate = maskedGroups.findIndex((group) =>
      group.every((value) => value >= -RESPONSE_BOUND && value < RESPONSE_BOUND),
    );
    if (candidate < 0) return null;
    candidates.push(candidate);
    z.push(...maskedGroups[candidate]);
  }
  const shifted = z.map((value) => BigInt(value + RESPONSE_BOUND));
  const projections = Buffer.concat([Buffer.of(1, ...candidates), packValues(shifted, RESPONSE_BITS)]);
  return { selectors, candidates, z, projections };
}

export function computeConstraint(committed: Committed, projected: Projected, seed: Buffer): Constraint {
  const { layout, residualGroups, projectedValues } = committed.prover;
  const { boundedBlocks, countBitFields, bitsOffset, countsOffset, masksOffset, rowCount } = layout;
  const stream = expandSeed(committed, "validity weights", seed);
  const weightCounts = [PROJECTION_COUNT, boundedBlocks.length, countBitFields.length, 1, rowCount, rowCount];
  const [gamma, nu, kappa, [mu], ...beta] = weightCounts.map((count) => stream.drawUniform(count, MODULUS));

  const omega = new Float64Array(projectedValues.length);
  for (let index = 0; index < omega.length; index++) {
    for (let j = 0; j < PROJECTION_COUNT; j++)
      omega[index] = addElements(
        omega[index],
        convertToElement(getSign(projected.selectors, index, j) * gamma[j]),
      );
  }
  const alpha = new Float64Array(rowCount);
  const linear = new Float64Array(rowCount * ROW_LENGTH);
  linear.set(omega.subarray(0, countsOffset));
  for (const [j, weight] of gamma.entries())
    linear[masksOffset + projected.candidates[Math.floor(j / MASK_GROUP_LENGTH)] * PROJECTION_COUNT + j] =
      weight;
  addResidualWeights(linear, residualGroups, omega.subarray(countsOffset));

  const addBitField = ({ offset, bitWeights }: BitField, weight: number) => {
    addMultiple(linear.subarray(offset), weight, Float64Array.from(bitWeights));
  };
  for (const [k, { offset, length, slack }] of boundedBlocks.entries()) {
    alpha.fill(nu[k], offset / ROW_LENGTH, Math.ceil((offset + length) / ROW_LENGTH));
    addBitField(slack, nu[k]);
  }
  for (const [slot, field] of countBitFields.entries()) {
    addBitField(field, kappa[slot]);
    linear[countsOffset + slot] = subtractElements(linear[countsOffset + slot], kappa[slot]);
  }
  alpha.fill(mu, bitsOffset / ROW_LENGTH, countsOffset / ROW_LENGTH);
  for (let index = bitsOffset; index < countsOffset; index++)
    linear[index] = subtractElements(linear[index], mu);
  return { alpha, linear, beta };
}

/** Returns the specification's `polynomials`: the packed coefficients of each `g` and of `f`. */
export function computePolynomials(
  { rowPolynomials, masksG, maskF }: BlindedWitness,
  { alpha, linear, beta }: Constraint,
): Buffer {
  const g = masksG.map((mask) => mask.slice());
  const fValues = evaluatePolynomial(maskF, PRODUCT_POINT_COUNT);
  for (const [row, linearRow] of splitRows(linear).entries()) {
    for (const [k, sum] of g.entries()) addMultiple(sum, beta[k][row], rowPolynomials[row]);
    const pValues = evaluatePolynomial(rowPolynomials[row], PRODUCT_POINT_COUNT);
    const factors = evaluatePolynomial(interpolatePolynomial(linearRow), PRODUCT_POINT_COUNT);
    addMultiple(factors, alpha[row], pValues);
    for (let i = 0; i < PRODUCT_POINT_COUNT; i++)
      fValues[i] = addElements(fValues[i], multiplyElements(pValues[i], factors[i]));
  }
  const f = interpolatePolynomial(fValues).subarray(0, maskF.length);
  return packValues([...g[0], ...g[1], ...f].map(BigInt), ELEMENT_BITS);
}

/** Returns the index of one column in each stratum, and then of any column. */
export function drawColumns(committed: Committed, seed: Buffer): number[] {
  const stream = expandSeed(committed, "validity columns", seed);
  const offsets = stream.drawUniform(STRATUM_COUNT, STRATUM_LENGTH);
  return [
    ...offsets.map((offset, stratum) => stratum * STRATUM_LENGTH + offset),
    ...stream.drawUniform(1, COLUMN_COUNT),
  ];
}

export function computeProof(committed: Committed, polynomials: Buffer, seed: Buffer): Buffer {
  const openings = drawColumns(committed, seed).map((index) => openColumn(committed, index));
  return Buffer.concat([Buffer.of(1), polynomials, ...openings]);
}
