// The commitment to the witness, and its openings (docs/spec/wire/proof.md, "Commitment" and "Columns").
import { blake3 } from "@noble/hashes/blake3.js";
import { computeHash } from "../digests.js";
import { packValues } from "../packing.js";
import { ROW_LENGTH } from "../parameters.js";
import type { KeyStream } from "../stream.js";
import {
  addElements,
  ELEMENT_BITS,
  evaluatePolynomial,
  interpolatePolynomial,
  MODULUS,
  subtractElements,
} from "./field.js";

const COSET_COUNT = 16;
export const COLUMN_COUNT = COSET_COUNT * ROW_LENGTH;
export const STRATUM_COUNT = 32;
export const STRATUM_LENGTH = COLUMN_COUNT / STRATUM_COUNT;
const OPENING_COUNT = STRATUM_COUNT + 1;
const PADDED_LENGTH = ROW_LENGTH + OPENING_COUNT;
const SALT_SIZE = 16;
const NODE_SIZE = 24;

export interface Coset {
  /** The values of every `P[i]`, then of each `G` and of `F`, on the coset. */
  evaluations: Float64Array[];
  salts: Buffer[];
  /** The levels of the hash trees below their roots, from the leaves up. */
  levels: Buffer[][];
  /** One for each stratum of the coset. */
  roots: Buffer[];
}

/** The specification's `P`, `G` and `F`. */
export interface BlindedWitness {
  rowPolynomials: Float64Array[];
  masksG: Float64Array[];
  maskF: Float64Array;
}

export interface CommittedWitness extends BlindedWitness {
  cosets: Coset[];
  commitment: Buffer;
}

export function splitRows(entries: Float64Array): Float64Array[] {
  return Array.from({ length: entries.length / ROW_LENGTH }, (_, row) =>
    entries.subarray(row * ROW_LENGTH, (row + 1) * ROW_LENGTH),
  );
}

export function blindEntries(
  entries: Float64Array,
  polynomialStream: Pick<KeyStream, "drawUniform">,
): BlindedWitness {
  const rows = splitRows(entries);
  const paddings = polynomialStream.drawUniform(OPENING_COUNT * rows.length, MODULUS);
  const rowPolynomials = rows.map((row, rowIndex) => {
    const polynomial = new Float64Array(PADDED_LENGTH);
    polynomial.set(interpolatePolynomial(row));
    for (let k = 0; k < OPENING_COUNT; k++) {
      polynomial[ROW_LENGTH + k] = paddings[k * rows.length + rowIndex];
      polynomial[k] = subtractElements(polynomial[k], polynomial[ROW_LENGTH + k]);
    }
    return polynomial;
  });
  const masksG = [0, 1].map(() => Float64Array.from(polynomialStream.drawUniform(PADDED_LENGTH, MODULUS)));
  const maskF = Float64Array.of(0, ...polynomialStream.drawUniform(2 * PADDED_LENGTH - 2, MODULUS));
  maskF[0] = subtractElements(0, addElements(maskF[ROW_LENGTH], maskF[2 * ROW_LENGTH]));
  return { rowPolynomials, masksG, maskF };
}

export function commitWitness(
  { rowPolynomials, masksG, maskF }: BlindedWitness,
  saltStream: KeyStream,
): CommittedWitness {
  const cosets = Array.from({ length: COSET_COUNT }, (_, cosetIndex) =>
    commitCoset([...rowPolynomials, ...masksG, maskF], cosetIndex, saltStream),
  );
  const commitment = computeHash("validity commitment", ...cosets.flatMap(({ roots }) => roots));
  return { rowPolynomials, masksG, maskF, cosets, commitment };
}

function commitCoset(polynomials: Float64Array[], cosetIndex: number, saltStream: KeyStream): Coset {
  // x[512 c] is psi^(2 * reverse(c, 4) + 1).
  const reversedIndex = [0, 1, 2, 3].reduce((result, bit) => 2 * result + ((cosetIndex >> bit) & 1), 0);
  const evaluations = polynomials.map((polynomial) =>
    evaluatePolynomial(polynomial, ROW_LENGTH, 2 * reversedIndex + 1),
  );
  const saltBytes = saltStream.readBytes(ROW_LENGTH * SALT_SIZE);
  const salts = Array.from({ length: ROW_LENGTH }, (_, i) =>
    saltBytes.subarray(i * SALT_SIZE, (i + 1) * SALT_SIZE),
  );
  const column = Buffer.alloc(8 * evaluations.length);
  let nodes = salts.map((salt, index) => {
    // pack(column, 64), without a BigInt per element.
    for (let row = 0; row < evaluations.length; row++) {
      column.writeUInt32LE(evaluations[row][index] >>> 0, 8 * row);
      column.writeUInt32LE(Math.floor(evaluations[row][index] / 2 ** 32), 8 * row + 4);
    }
    return hashNode(column, salt);
  });
  const levels: Buffer[][] = [];
  while (nodes.length > ROW_LENGTH / STRATUM_LENGTH) {
    const children = nodes;
    levels.push(children);
    nodes = Array.from({ length: children.length / 2 }, (_, i) =>
      hashNode(children[2 * i], children[2 * i + 1]),
    );
  }
  return { evaluations, salts, levels, roots: nodes };
}

function hashNode(left: Buffer, right: Buffer): Buffer {
  return Buffer.from(blake3(Buffer.concat([left, right]), { dkLen: NODE_SIZE }));
}

export function openColumn({ cosets }: CommittedWitness, columnIndex: number): Buffer {
  const { evaluations, salts, levels } = cosets[Math.floor(columnIndex / ROW_LENGTH)];
  const index = columnIndex % ROW_LENGTH;
  const column = evaluations.map((values) => BigInt(values[index]));
  const siblings = levels.map((nodes, height) => nodes[(index >> height) ^ 1]);
  return Buffer.concat([packValues(column, ELEMENT_BITS), salts[index], ...siblings]);
}
