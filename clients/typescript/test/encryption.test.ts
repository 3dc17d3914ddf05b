import assert from "node:assert/strict";
import { test } from "node:test";
import { addNoise, computeHeader, encryptPlaintext } from "../src/encryption.js";
import { ValidationError } from "../src/errors.js";
import { sampleGaussians } from "../src/gaussian.js";
import { deriveGenerators, hashHeader } from "../src/header-hash.js";
import { packValues, packWideValues, unpackValues, unpackWideValues } from "../src/packing.js";
import { expandBodyPolynomials, expandHeaderPolynomial } from "../src/polynomials.js";
import {
  assertLongVector,
  convertToJson,
  decodeHex,
  deriveFromVector,
  encryption,
  loadVectors,
  type LongVector,
  type SpecVector,
} from "./vectors.js";

const generators = deriveGenerators();

const parameterVectors = loadVectors("parameters") as {
  cases: { name: string; valid: boolean; spec: SpecVector; parameters: Record<string, unknown> }[];
};
for (const { name, valid, spec, parameters: expected } of parameterVectors.cases) {
  test(`parameters.json: ${name}`, () => {
    if (!valid) {
      assert.throws(() => deriveFromVector(spec), ValidationError);
      return;
    }
    const parameters = deriveFromVector(spec);
    const createZeros = (length: number) => new Array<number>(length).fill(0);
    const createSlots = (length: number) => createZeros(spec.slotCount).map(() => createZeros(length));
    const { ciphertext, counts } = encryptPlaintext(
      parameters,
      Buffer.alloc(parameters.publicKeySize),
      { u: [], c1: createZeros(4096).map(BigInt) },
      {
        e0: createZeros(4096),
        commonKey: createZeros(parameters.commonLength),
        keys: createSlots(parameters.slotKeyLength),
      },
      { noisedValues: createSlots(spec.dimension), noisedCounts: createZeros(spec.slotCount) },
    );
    const actual = convertToJson({
      ...parameters,
      ciphertextSize: ciphertext.length,
      countsSize: counts.length,
    }) as typeof expected;
    for (const field of Object.keys(expected)) assert.equal(actual[field], expected[field], field);
  });
}

const primitives = loadVectors("primitives") as {
  packing: { values: string[]; width: number; packed: string }[];
  generators: { index: number; encoding: string }[];
  headerHashes: { leadingCoefficients: string[]; headerHash: string }[];
  polynomials: Record<"seed" | "p0" | "p1", string> &
    Record<"aModP0" | "aModP1", LongVector> &
    Record<"bodyBits" | "slotCount" | "dimension" | "commonLength", number> & { aJ: LongVector[] };
};

test("primitives.json: packing", () => {
  for (const { values, width, packed } of primitives.packing) {
    const [pack, unpack] = width > 64 ? [packWideValues, unpackWideValues] : [packValues, unpackValues];
    assert.equal(pack(values.map(BigInt), width).toString("hex"), packed);
    assert.deepEqual(
      unpack(decodeHex(packed), values.length, width),
      values.map((value) => BigInt.asUintN(width, BigInt(value))),
    );
  }
});

test("primitives.json: public polynomials", () => {
  const expected = primitives.polynomials;
  const [seed, p0, p1] = [decodeHex(expected.seed), BigInt(expected.p0), BigInt(expected.p1)];
  const a = expandHeaderPolynomial({ seed, p0, p1 });
  assertLongVector(
    a.map((value) => value % p0),
    expected.aModP0,
  );
  assertLongVector(
    a.map((value) => value % p1),
    expected.aModP1,
  );
  const bodyPolynomials = expandBodyPolynomials({ ...expected, seed }).flat();
  for (const [j, vector] of expected.aJ.entries()) assertLongVector(bodyPolynomials[j], vector);
});

test("primitives.json: generators and header hashes", () => {
  for (const { index, encoding } of primitives.generators) assert.equal(generators[index].toHex(), encoding);
  for (const { leadingCoefficients, headerHash } of primitives.headerHashes) {
    const c1 = generators.map((_, index) => BigInt(leadingCoefficients.at(index) ?? 0));
    assert.equal(hashHeader(generators, c1).toString("hex"), headerHash);
  }
});

test("encryption.json", () => {
  const { spec, inputs } = encryption;
  const header = computeHeader(deriveFromVector({ ...spec, rosterSize: spec.maxRosterSize }), inputs);
  assertLongVector(header.c1, encryption.intermediate.c1);
  assert.equal(hashHeader(generators, header.c1).toString("hex"), encryption.headerHash);
  const { ciphertext, rounded } = encryptPlaintext(
    deriveFromVector(spec),
    decodeHex(encryption.publicKey),
    header,
    inputs,
    inputs,
  );
  assert.equal(ciphertext.toString("hex"), encryption.ciphertext);
  for (const [slot, vector] of encryption.intermediate.roundedValues.entries())
    assertLongVector(rounded.noisedValues[slot], vector);
});

test("every slot gets noise of noise_sigma, and only the meter's own slot gets the contribution", () => {
  const parameters = { ...deriveFromVector(encryption.spec), clipNorm: 1e6 };
  const values = new Array<number>(parameters.dimension).fill(1e6);
  const { noisedValues, noisedCounts } = addNoise(parameters, { slot: 1, weight: 1, values });
  for (const [slot, mean] of [0, 1e6].entries()) {
    const variance = noisedValues[slot].reduce((sum, value) => sum + (value - mean) ** 2, 0) / values.length;
    assert.ok(
      Math.abs(Math.sqrt(variance) / parameters.noiseSigma - 1) < 0.15,
      `slot ${slot}: variance ${variance}`,
    );
    assert.ok(Math.abs(noisedCounts[slot] - mean) < 8 * parameters.noiseSigma);
  }
});

for (const sigma of [1, 3.2, 62.40627402755867]) {
  test(`gaussian(${sigma}) has the expected frequencies`, () => {
    const samples = sampleGaussians(100_000, sigma);
    const frequencies = new Map<number, number>();
    for (const sample of samples) frequencies.set(sample, (frequencies.get(sample) ?? 0) + 1);
    for (let x = -Math.floor(2.5 * sigma); x <= 2.5 * sigma; x++) {
      const expected =
        (samples.length * Math.exp(-(x * x) / (2 * sigma * sigma))) / (sigma * Math.sqrt(2 * Math.PI));
      const actual = frequencies.get(x) ?? 0;
      assert.ok(
        Math.abs(actual - expected) < 7 * Math.sqrt(expected),
        `${actual} samples of ${x}, expected ${expected}`,
      );
    }
  });
}
