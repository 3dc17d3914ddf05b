import assert from "node:assert/strict";
import { test } from "node:test";
import { ValidationError } from "../src/errors.js";
import {
  checkPublicData,
  decodeModels,
  quantizeUpdate,
  rotateVector,
  selectUploadValues,
  type Models,
  type QuantizedUpdate,
} from "../src/learning.js";
import type { Recipe } from "../src/messages.js";
import { decodeHex, loadVectors } from "./vectors.js";

const { models, rotations, halves, quantizations } = loadVectors("learning") as {
  models: (Models & { name: string; encoding: string; recipe: Recipe })[];
  rotations: { input: number[]; output: number[]; step: number }[];
  halves: { input: number[]; output: number[]; step: number; weightCount: number }[];
  quantizations: (QuantizedUpdate & { name: string; update: number[] } & Record<
      "step" | "clipNorm" | "coordinateBound",
      number
    >)[];
};

for (const { name, encoding, recipe, isShared, weights, centroids } of models) {
  test(`learning.json: models, ${name}`, () => {
    assert.deepEqual(decodeModels(decodeHex(encoding), recipe), { isShared, weights, centroids });
    assert.throws(() => decodeModels(decodeHex(`${encoding}00`), recipe), ValidationError);
    assert.throws(() => decodeModels(decodeHex(`03${encoding.slice(2)}`), recipe), ValidationError);
  });
}

test("learning.json: rotations", () => {
  for (const { input, output, step } of rotations) {
    const values = Float32Array.from(input);
    rotateVector(values, step);
    assert.deepEqual([...values], output);
  }
});

test("learning.json: halves", () => {
  for (const { input, output, step, weightCount } of halves) {
    const recipe = {
      ...models[0].recipe,
      weightCount,
      signatureCount: 1,
      metricCount: 1,
      halvesGradients: true,
    };
    assert.deepEqual(selectUploadValues(Float32Array.from(input), step, recipe), Float32Array.from(output));
  }
});

for (const { name, update, step, weight, values, ...bounds } of quantizations) {
  test(`learning.json: ${name}`, () => {
    const actual = quantizeUpdate(Float32Array.from(update), step, { ...bounds, dimension: update.length });
    assert.deepEqual(actual, { weight, values });
  });
}

test("a non-finite update or one of the wrong length becomes zeros with weight 0", () => {
  for (const update of [[1, NaN], [1, 1e39], [1]]) {
    const actual = quantizeUpdate(Float32Array.from(update), 0, {
      dimension: 2,
      clipNorm: 8,
      coordinateBound: 8,
    });
    assert.deepEqual(actual, { weight: 0, values: [0, 0] });
  }
});

test("weather must have its stated number of days", () => {
  checkPublicData(decodeHex("01" + "00005000" + "00000001" + "80407878"));
  assert.throws(() => {
    checkPublicData(decodeHex("01" + "00005000" + "00000002" + "80407878"));
  }, ValidationError);
});

test("weather must start in the years 1 to 9999", () => {
  for (const encoding of ["01" + "80000000" + "00000000", "02" + "7ffffff0" + "04" + "00000000"])
    assert.throws(() => {
      checkPublicData(decodeHex(encoding));
    }, /first_date/);
});
