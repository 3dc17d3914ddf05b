import assert from "node:assert/strict";
import { test } from "node:test";
import { invert } from "@noble/curves/abstract/modular.js";
import { unpackValues } from "../src/packing.js";
import { blindEntries } from "../src/proof/commitment.js";
import { addElements, addMultiple, MODULUS, multiplyElements, subtractElements } from "../src/proof/field.js";
import { computePolynomials } from "../src/proof/prover.js";
import { KeyStream } from "../src/stream.js";

const [ROW_COUNT, OPENING_COUNT, COEFFICIENT_COUNT] = [2, 33, 2 * 545 + 1089];
const stream = new KeyStream(Buffer.alloc(32));
const drawElements = (count: number) => Float64Array.from(stream.drawUniform(count, MODULUS));
const [entries, points] = [drawElements(ROW_COUNT * 512), drawElements(OPENING_COUNT)];
const constraint = {
  alpha: drawElements(ROW_COUNT),
  linear: drawElements(entries.length),
  beta: [0, 1].map(() => [...drawElements(ROW_COUNT)]),
};

/** Returns what a replica sees if the random element with `unitIndex` is 1, and all others are 0. */
function computeDisclosedValues(unitIndex: number): Float64Array {
  let drawCount = 0;
  const blinded = blindEntries(entries, {
    drawUniform: (count) => Array.from({ length: count }, () => Number(drawCount++ === unitIndex)),
  });
  const columns = blinded.rowPolynomials.flatMap((polynomial) =>
    Array.from(points, (point) =>
      polynomial.reduceRight((value, coefficient) =>
        addElements(multiplyElements(value, point), coefficient),
      ),
    ),
  );
  return Float64Array.from([
    ...columns,
    ...unpackValues(computePolynomials(blinded, constraint), COEFFICIENT_COUNT, 50).map(Number),
  ]);
}

test("the blinding moves the columns, both g and f in every direction that keeps the sum of f", () => {
  const origin = computeDisclosedValues(-1);
  const basis = new Map<number, Float64Array>(); // by the index of the first nonzero element, which is 1
  for (let unitIndex = 0; unitIndex < origin.length; unitIndex++) {
    const vector = computeDisclosedValues(unitIndex).map((value, index) =>
      subtractElements(value, origin[index]),
    );
    for (let index = 0; index < vector.length; index++) {
      if (vector[index] === 0) continue;
      const pivotRow = basis.get(index);
      if (pivotRow === undefined) {
        const scale = Number(invert(BigInt(vector[index]), BigInt(MODULUS)));
        basis.set(
          index,
          vector.map((value) => multiplyElements(value, scale)),
        );
        break;
      }
      addMultiple(vector, subtractElements(0, vector[index]), pivotRow);
    }
  }
  assert.equal(basis.size, ROW_COUNT * OPENING_COUNT + COEFFICIENT_COUNT - 1);
});
