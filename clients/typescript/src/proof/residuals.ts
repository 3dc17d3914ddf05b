// The residuals, an affine function of the entries (docs/spec/wire/proof.md, "Residuals"). They are described
// once, and the description gives both their values and their contribution to `linear`.
import { mod } from "@noble/curves/abstract/modular.js";
import { SLOT_KEY_STRIDE } from "../encryption.js";
import { BODY_DEGREE, CANARY_COUNT, HEADER_DEGREE } from "../parameters.js";
import { expandBodyPolynomials } from "../polynomials.js";
import { addElements, MODULUS, multiplyElements, multiplyNegacyclic, subtractElements } from "./field.js";
import { countLevels, type EntryRange } from "./layout.js";
import type { Statement } from "./statement.js";

type Term = [entryIndex: number, coefficient: number];

/** Coefficient `stride * k` of a secret polynomial gains entry `offset + k`. */
interface SecretPart extends EntryRange {
  stride: number;
}

/** Residual `i` is `(polynomial * secret)[firstIndex + i]`, plus `getTerms(i)`, minus `constants[i]`. */
export interface ResidualGroup {
  polynomial: Float64Array;
  secret: SecretPart[];
  firstIndex: number;
  getTerms: (index: number) => Term[];
  constants: Float64Array;
}

/** Returns the function from a vector of `y` to the vector of `lift(scale, y)`. */
function createLift(modulus: bigint, level: number, scale = 1n): (values: bigint[]) => Float64Array {
  const [f0, f1] = [128, 192].map((exponent) =>
    BigInt.asUintN(128, (scale << BigInt(25 * level + exponent)) / modulus),
  );
  const p = BigInt(MODULUS);
  return (values) =>
    Float64Array.from(values, (y) => {
      const t = BigInt.asUintN(64, ((f0 * BigInt.asUintN(64, y)) >> 64n) + ((f1 * (y >> 64n)) >> 64n));
      return Number((t * p + (1n << 63n)) >> 64n) % MODULUS;
    });
}

function liftOne(modulus: bigint, level: number, scale = 1n): number {
  return createLift(modulus, level, scale)([1n])[0];
}

export function describeResiduals(statement: Statement): ResidualGroup[] {
  const { parameters, layout, a, b, c1, canaries } = statement;
  const listLevels = (bitCount: number) => Array.from({ length: countLevels(bitCount) }, (_, level) => level);
  const qLevels = listLevels(parameters.modulusBits);
  return [
    ...qLevels.map((level) =>
      describeSample(statement, level, a, layout.e1Offset, 16n << BigInt(parameters.extraBits), c1),
    ),
    ...qLevels.map((level) => describeSample(statement, level, b, layout.rOffset, 1n, canaries)),
    ...listLevels(parameters.c0Bits + 8).map((level) => describeMessages(statement, level)),
    ...describeBodies(statement),
  ];
}

/** Describes `polynomial * u + error = scale * sample`, modulo `q`. */
function describeSample(
  { layout, q }: Statement,
  level: number,
  polynomial: bigint[],
  errorOffset: number,
  scale: bigint,
  sample: bigint[],
): ResidualGroup {
  const unit = liftOne(q, level);
  return {
    polynomial: createLift(q, level)(polynomial),
    secret: [{ offset: layout.uOffset, length: HEADER_DEGREE, stride: 1 }],
    firstIndex: 0,
    getTerms: (index) => [[errorOffset + index, unit]],
    constants: createLift(q, level, scale)(sample),
  };
}

/** Describes `c0`, which encrypts the counts and the keys. */
function describeMessages(statement: Statement, level: number): ResidualGroup {
  const { parameters, layout, roundedModulus, roundedKey, c0 } = statement;
  const { slotCount, countsLength, commonLength, slotLength, laneCount, laneRadix, messageScale } =
    parameters;
  const coarseWeight = liftOne(roundedModulus, level, 256n * parameters.coarseScale);
  const unit = liftOne(roundedModulus, level);
  const laneWeights = Array.from({ length: laneCount }, (_, lane) =>
    liftOne(roundedModulus, level, 256n * messageScale * BigInt(laneRadix) ** BigInt(lane)),
  );
  const getMessageTerms = (index: number): Term[] => {
    if (index < slotCount) return [[layout.countsOffset + index, laneWeights[0]]];
    if (index < countsLength) return [[layout.countsOffset + index - slotCount, coarseWeight]];
    const keyIndex = index - countsLength - commonLength;
    if (keyIndex < 0) return [[layout.commonKeyOffset + index - countsLength, laneWeights[0]]];
    const keyOffset = layout.keyOffsets[Math.floor(keyIndex / slotLength)];
    return laneWeights
      .map((weight, lane): Term => [keyOffset + lane * slotLength + (keyIndex % slotLength), weight])
      .filter(([entryIndex]) => entryIndex < keyOffset + parameters.slotKeyLength);
  };
  return {
    polynomial: createLift(roundedModulus, level)(roundedKey.map((value) => value % roundedModulus)),
    secret: [{ offset: layout.uOffset, length: HEADER_DEGREE, stride: 1 }],
    firstIndex: CANARY_COUNT,
    getTerms: (index) => [[layout.rOffset + CANARY_COUNT + index, unit], ...getMessageTerms(index)],
    constants: createLift(roundedModulus, level, 256n)(c0),
  };
}

function describeBodies({ parameters, layout, bodies }: Statement): ResidualGroup[] {
  const { bodyBits, droppedBits, commonLength, slotKeyLength } = parameters;
  const modulus = 1n << BigInt(bodyBits);
  const [liftValues, liftBody] = [0, droppedBits].map((shift) => createLift(modulus, 0, 1n << BigInt(shift)));
  const unit = liftOne(modulus, 0);
  return expandBodyPolynomials(parameters).flatMap((polynomials, slot) =>
    polynomials.map((polynomial, j) => ({
      polynomial: liftValues(polynomial.map((value) => mod(value, modulus))),
      secret: [
        { offset: layout.commonKeyOffset, length: commonLength, stride: 1 },
        {
          offset: layout.keyOffsets[slot],
          length: slotKeyLength,
          stride: commonLength > 0 ? SLOT_KEY_STRIDE : 1,
        },
      ],
      firstIndex: 0,
      getTerms: (index): Term[] => [[layout.getValueIndex(slot, BODY_DEGREE * j + index), unit]],
      constants: liftBody(bodies[slot].slice(BODY_DEGREE * j, BODY_DEGREE * (j + 1))),
    })),
  );
}

export function evaluateResiduals(groups: ResidualGroup[], entries: Float64Array): number[] {
  return groups.flatMap(({ polynomial, secret, firstIndex, getTerms, constants }) => {
    const coefficients = new Float64Array(polynomial.length);
    for (const { offset, length, stride } of secret)
      for (let k = 0; k < length; k++)
        coefficients[stride * k] = addElements(coefficients[stride * k], entries[offset + k]);
    const product = multiplyNegacyclic(polynomial, coefficients);
    return Array.from(constants, (constant, index) =>
      getTerms(index).reduce(
        (sum, [entryIndex, coefficient]) =>
          addElements(sum, multiplyElements(coefficient, entries[entryIndex])),
        subtractElements(product[firstIndex + index], constant),
      ),
    );
  });
}

/** Adds to `linear` the coefficients of the sum of `omega[i] * residual[i]`. */
export function addResidualWeights(linear: Float64Array, groups: ResidualGroup[], omega: Float64Array): void {
  let residualOffset = 0;
  for (const { polynomial, secret, firstIndex, getTerms, constants } of groups) {
    const degree = polynomial.length;
    const weights = new Float64Array(degree);
    for (let index = 0; index < constants.length; index++) {
      const weight = omega[residualOffset++];
      weights[firstIndex + index] = weight;
      for (const [entryIndex, coefficient] of getTerms(index))
        linear[entryIndex] = addElements(linear[entryIndex], multiplyElements(coefficient, weight));
    }
    const adjoint = polynomial.map((value, i) =>
      i === 0 ? value : subtractElements(0, polynomial[degree - i]),
    );
    const gains = multiplyNegacyclic(adjoint, weights);
    for (const { offset, length, stride } of secret)
      for (let k = 0; k < length; k++)
        linear[offset + k] = addElements(linear[offset + k], gains[stride * k]);
  }
}
