import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { addNoise, computeHeader, encryptPlaintext, sampleUploadRandomness } from "../src/encryption.js";
import { unpackValues } from "../src/packing.js";
import { Attempt, AttemptEndedError } from "../src/proof/attempt.js";
import { splitRows } from "../src/proof/commitment.js";
import {
  centerElement,
  convertToElement,
  interpolatePolynomial,
  MODULUS,
  multiplyElements,
  PSI,
} from "../src/proof/field.js";
import {
  computeCommitment,
  computeConstraint,
  computePolynomials,
  computeProjections,
  createProver,
  drawColumns,
  expandSeed,
  type AttemptKeys,
} from "../src/proof/prover.js";
import { createStatement } from "../src/proof/statement.js";
import { computeWitness } from "../src/proof/witness.js";
import { KeyStream } from "../src/stream.js";
import {
  assertLongVector,
  convertToJson,
  computeRoundedInputs,
  decodeHex,
  deriveFromVector,
  encryption,
  loadVectors,
  type LongVector,
} from "./vectors.js";

type KeyVectors = Record<"masks" | "polynomials" | "salts", string>;
const vectors = loadVectors("proof") as {
  parameters: unknown;
  intermediate: Record<string, unknown>;
  randomness: KeyVectors;
  transcript: Record<string, string>;
  proof: string;
  transcriptHash: string;
  repeatedColumn: { columnSeed: string; columns: number[]; proof: string };
};
const { transcript } = vectors;
const keys = decodeKeys(vectors.randomness);
const seeds = [transcript.projectionSeed, transcript.weightSeed, transcript.columnSeed].map(decodeHex);
const parameters = deriveFromVector(encryption.spec);
const statement = createStatement(
  parameters,
  decodeHex(encryption.publicKey),
  decodeHex(encryption.ciphertext),
);
const { layout } = statement;
const witness = computeWitness(statement, computeRoundedInputs());
assert.ok(witness !== null);
const prover = createProver(statement, witness, decodeHex(transcript.binding));

function decodeKeys({ masks, polynomials, salts }: KeyVectors): AttemptKeys {
  return { masks: decodeHex(masks), polynomials: decodeHex(polynomials), salts: decodeHex(salts) };
}

function listSteps(attempt: Attempt): ((seed: Buffer) => unknown)[] {
  return [
    (seed) => attempt.answerProjectionSeed(seed),
    (seed) => attempt.answerWeightSeed(seed),
    (seed) => attempt.answerColumnSeed(seed),
  ];
}

test("products of elements equal those of BigInt", () => {
  const edgeCases = [
    0,
    1,
    2,
    2 ** 25 - 1,
    2 ** 25,
    2 ** 49,
    2 ** 50 - 2 ** 25 - 1,
    2 ** 50 - 2 ** 25,
    MODULUS - 1,
  ];
  const elements = [...edgeCases, ...new KeyStream(keys.masks).drawUniform(500, MODULUS)];
  for (const left of elements) {
    for (const right of elements)
      assert.equal(multiplyElements(left, right), Number((BigInt(left) * BigInt(right)) % BigInt(MODULUS)));
  }
});

test("proof.json: parameters", () => {
  const actual = {
    bounds: layout.boundedBlocks.map(({ slack }) => slack.maximum),
    candidateCount: layout.candidateCount,
    projectionBound: layout.projectionBound,
    psi: String(PSI),
    residualCount: prover.projectedValues.length - layout.countsOffset,
    rowCount: layout.rowCount,
  };
  assert.deepEqual(actual, vectors.parameters);
});

test("proof.json: every intermediate value", async (t) => {
  const committed = computeCommitment(prover, keys);
  const projected = computeProjections(committed, seeds[0]);
  assert.ok(projected !== null);
  const constraint = computeConstraint(committed, projected, seeds[1]);
  const coefficients = unpackValues(computePolynomials(committed, constraint), 2 * 545 + 1089, 50);
  const weightCount = 63 + layout.boundedBlocks.length + parameters.slotCount + 1 + 2 * layout.rowCount;
  const longVectors: Record<string, Iterable<bigint | number>> = {
    roundedKey: statement.roundedKey,
    entries: committed.entries,
    residuals: prover.projectedValues.subarray(layout.countsOffset),
    maskG: committed.masksG.flatMap((mask) => [...mask]),
    maskF: committed.maskF,
    p: committed.rowPolynomials.flatMap((polynomial) => [...polynomial]),
    selectors: Array.from(prover.projectedValues, (_, index) =>
      projected.selectors.readBigUInt64LE(8 * index),
    ),
    weights: expandSeed(committed, "validity weights", seeds[1]).drawUniform(weightCount, MODULUS),
    alpha: constraint.alpha,
    linear: constraint.linear,
    l: splitRows(constraint.linear).flatMap((row) => [...interpolatePolynomial(row)]),
    g: coefficients.slice(0, 2 * 545),
    f: coefficients.slice(2 * 545),
  };
  const shortValues: Record<string, unknown> = {
    firstColumn: committed.cosets[0].evaluations.map((values) => BigInt(values[0])),
    firstLeaf: committed.cosets[0].levels[0][0],
    roots: committed.cosets.flatMap(({ roots }) => roots),
    candidates: projected.candidates,
    z: projected.z.map(convertToElement).map(BigInt),
    columns: drawColumns(committed, seeds[2]),
  };
  for (const [name, expected] of Object.entries(vectors.intermediate)) {
    await t.test(name, () => {
      if (name in longVectors) assertLongVector(longVectors[name], expected as LongVector);
      else assert.deepEqual(convertToJson(shortValues[name]), expected);
    });
  }
});

test("proof.json: the messages, which an attempt repeats for the same seeds", () => {
  const attempt = new Attempt(prover, keys);
  assert.equal(attempt.commitment.toString("hex"), transcript.commitment);
  for (let repetition = 0; repetition < 2; repetition++) {
    const answers = listSteps(attempt).map((answerSeed, step) => answerSeed(Buffer.from(seeds[step])));
    assert.deepEqual(convertToJson(answers), [
      transcript.projections,
      { polynomialHash: transcript.polynomialHash, transcriptHash: vectors.transcriptHash },
      vectors.proof,
    ]);
  }
});

test("proof.json: a column that is opened twice", () => {
  const { columnSeed, columns, proof } = vectors.repeatedColumn;
  const attempt = new Attempt(prover, keys);
  attempt.answerProjectionSeed(seeds[0]);
  attempt.answerWeightSeed(seeds[1]);
  assert.equal(new Set(columns).size, 32);
  assert.equal(attempt.answerColumnSeed(decodeHex(columnSeed)).toString("hex"), proof);
});

for (const [step, name] of ["projection_seed", "weight_seed", "column_seed"].entries()) {
  test(`a second ${name} ends the attempt`, () => {
    const steps = listSteps(new Attempt(prover, keys));
    for (let index = 0; index <= step; index++) steps[index](seeds[index]);
    assert.throws(() => steps[step](randomBytes(32)), new RegExp(`${name} differs`));
    for (const [index, answerSeed] of steps.entries())
      assert.throws(() => answerSeed(seeds[index]), AttemptEndedError);
  });
}

test("every attempt has fresh randomness", () => {
  assert.notDeepEqual(new Attempt(prover).commitment, new Attempt(prover).commitment);
});

test("projections that no candidate hides end the attempt without an answer", () => {
  const attempt = new Attempt(
    { ...prover, projectedValues: prover.projectedValues.map(() => 2 ** 24) },
    keys,
  );
  assert.throws(() => attempt.answerProjectionSeed(seeds[0]), /no candidate/);
  assert.throws(() => attempt.answerProjectionSeed(randomBytes(32)), /had ended/);
});

test("each group has the first candidate whose masks hide it, or nothing is sent", () => {
  for (const [j, expected] of [
    [31, Buffer.of(1, 1, 0)],
    [32, Buffer.of(1, 0, 1)],
    [62, Buffer.of(1, 0, 1)],
  ] as const) {
    const committed = computeCommitment(prover, keys);
    committed.entries.fill(0, layout.masksOffset);
    committed.entries[layout.masksOffset + j] = 2 ** 23;
    assert.deepEqual(computeProjections(committed, seeds[0])?.projections.subarray(0, 3), expected);
    for (let candidate = 0; candidate < layout.candidateCount; candidate++)
      committed.entries[layout.masksOffset + 63 * candidate + j] = 2 ** 23;
    assert.equal(computeProjections(committed, seeds[0]), null);
  }
});

test("a witness exists exactly up to its bounds", () => {
  const { inputs } = encryption;
  const [minimum, maximum] = [-layout.countNoiseBound, parameters.clipNorm + layout.countNoiseBound];
  const hasWitness = (changes: Partial<typeof inputs>) =>
    encryptAndProve(parameters, { ...inputs, ...changes }) !== null;
  const counts = [minimum - 1, minimum, maximum, maximum + 1];
  assert.deepEqual(
    counts.map((count) => hasWitness({ noisedCounts: [0, count, 0] })),
    [false, true, true, false],
  );
  assert.deepEqual(
    [3003, 3004].map((norm) => hasWitness({ u: inputs.u.map((_, index) => Number(index < norm)) })),
    [true, false],
  );
});

for (const shape of [
  { slotCount: 1, dimension: 300 },
  { slotCount: 3, dimension: 1024 },
  { slotCount: 9, dimension: 1537, maxRosterSize: 400, stolenKeyBound: 0 },
]) {
  test(`residuals are small for ${JSON.stringify(shape)}`, () => {
    const shaped = deriveFromVector({ ...encryption.spec, ...shape });
    const values = new Array<number>(shape.dimension).fill(1);
    const plaintext = addNoise(shaped, { slot: 0, weight: 1, values });
    const result = encryptAndProve(shaped, {
      ...encryption.inputs,
      ...sampleUploadRandomness(shaped),
      ...plaintext,
    });
    assert.ok(result?.projectedValues.every((value) => Math.abs(centerElement(value)) < 2000));
  });
}

/** Encrypts under an arbitrary public key. Returns null if there is no witness. */
function encryptAndProve(shaped: typeof parameters, inputs: typeof encryption.inputs) {
  const publicKey = new KeyStream(keys.salts).readBytes(shaped.publicKeySize);
  const { ciphertext, rounded: plaintext } = encryptPlaintext(
    shaped,
    publicKey,
    computeHeader(shaped, inputs),
    inputs,
    inputs,
  );
  const shapedStatement = createStatement(shaped, publicKey, ciphertext);
  const shapedWitness = computeWitness(shapedStatement, { ...inputs, ...plaintext });
  return shapedWitness && createProver(shapedStatement, shapedWitness, prover.binding);
}
