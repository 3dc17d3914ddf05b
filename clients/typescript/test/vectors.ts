// Access to testdata/vectors, with field names converted to camel case.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { computeSha256 } from "../src/digests.js";
import { decodeMessage } from "../src/encoding.js";
import {
  computeHeader,
  encryptPlaintext,
  type Contribution,
  type Plaintext,
  type UploadRandomness,
} from "../src/encryption.js";
import { Bundle, Credential, Task } from "../src/messages.js";
import { deriveParameters, type Parameters, type Spec } from "../src/parameters.js";

export interface LongVector {
  first: string[];
  sha256: string;
}

export interface EditCase {
  name: string;
  edit: { offset: number; removeCount: number; insert: string };
}

export function loadVectors(name: string): unknown {
  const text = readFileSync(new URL(`../../../../testdata/vectors/${name}.json`, import.meta.url), "utf8");
  const convertKey = (key: string) => key.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase());
  return JSON.parse(text.replace(/"\w+":/g, convertKey));
}

export function decodeHex(text: string): Buffer {
  return Buffer.from(text, "hex");
}

/** Converts byte strings to hexadecimal and 64-bit integers to decimal, as the vectors have them. */
export function convertToJson(value: unknown): unknown {
  if (Buffer.isBuffer(value)) return value.toString("hex");
  if (typeof value === "bigint") return value.toString();
  if (Array.isArray(value)) return value.map(convertToJson);
  if (typeof value !== "object" || value === null) return value;
  return Object.fromEntries(Object.entries(value).map(([name, field]) => [name, convertToJson(field)]));
}

export function assertLongVector(values: Iterable<bigint | number>, expected: LongVector): void {
  const actual = [...values];
  const sha256 = computeSha256(Buffer.from(`${actual.join("\n")}\n`)).toString("hex");
  assert.deepEqual({ first: actual.slice(0, 4).map(String), sha256 }, expected);
}

export function applyEdit(input: Buffer, { offset, removeCount, insert }: EditCase["edit"]): Buffer {
  return Buffer.concat([input.subarray(0, offset), decodeHex(insert), input.subarray(offset + removeCount)]);
}

type RoundField =
  | "authorityKey"
  | "bundle"
  | "bundleDigest"
  | "certificateDigest"
  | "checkIn"
  | "credential"
  | "headerHash"
  | "meterSeed"
  | "receipt"
  | "receiptFile"
  | "record"
  | "recordDigest"
  | "round"
  | "roundKey"
  | "task"
  | "storedBundle"
  | "taskDigest";

export const roundVectors = loadVectors("round") as Record<RoundField, string> & {
  attempt: Record<
    | "ciphertextPath"
    | "commitmentMessage"
    | "polynomialHashMessage"
    | "projectionSeed"
    | "projectionsMessage"
    | "transcriptDigest"
    | "uploadStatus",
    string
  > & { inputs: Record<"commitment" | "polynomialHash" | "projections", string> };
  invalidReceipts: { name: string; receipt: string }[];
  invalidRoundKeys: EditCase[];
};
export const authorityKey = decodeHex(roundVectors.authorityKey);
export const task = decodeMessage(Task, decodeHex(roundVectors.task));
export const bundle = decodeMessage(Bundle, decodeHex(roundVectors.bundle));
export const bundleDigest = decodeHex(roundVectors.bundleDigest);
export const credential = decodeMessage(Credential, decodeHex(roundVectors.credential));
export const round = BigInt(roundVectors.round);

export type SpecVector = Omit<Spec, "seed"> & { seed: string };

export function deriveFromVector(spec: SpecVector): Parameters {
  return deriveParameters({ ...spec, seed: decodeHex(spec.seed) });
}

export const encryption = loadVectors("encryption") as Record<
  "publicKey" | "headerHash" | "ciphertext",
  string
> & {
  spec: SpecVector;
  contribution: Contribution;
  inputs: Plaintext & UploadRandomness & { u: number[]; e1: number[] };
  intermediate: { c1: LongVector; roundedValues: LongVector[] };
};

/** Returns the inputs of `encryption.json` with `rounded_values` for `noised_values`, as the witness has them. */
export function computeRoundedInputs(): typeof encryption.inputs {
  const { spec, publicKey, inputs } = encryption;
  const parameters = deriveFromVector(spec);
  const header = computeHeader(parameters, inputs);
  return { ...inputs, ...encryptPlaintext(parameters, decodeHex(publicKey), header, inputs, inputs).rounded };
}
