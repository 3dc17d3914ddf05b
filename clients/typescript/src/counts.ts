// ElGamal encryption of the noised counts, with its range proof (docs/spec/wire/counts.md).
import { pippenger } from "@noble/curves/abstract/curve.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE, numberToBytesLE } from "@noble/curves/utils.js";
import { computeHash } from "./digests.js";
import { i32, i64 } from "./encoding.js";
import { checkCondition, checkRange } from "./errors.js";
import type { Parameters } from "./parameters.js";
import { KeyStream } from "./stream.js";
import { decodePoint } from "./vrf.js";

const { Point } = ed25519;
type Point = typeof Point.BASE;
type Term = [scalar: bigint, point: Point];

const CHALLENGE_BITS = 131n;
const RESPONSE_SIZE = 18;

interface Layout {
  radix: number;
  min: number;
  max: number;
  weights: number[];
  size: number;
}

interface Statement extends Layout {
  digest: Buffer;
  keys: Point[];
  blinding: Point;
  generators: Point[];
}

export interface CountInputs {
  parameters: Pick<Parameters, "slotCount" | "clipNorm" | "noiseSigma">;
  countKey: Buffer;
  countContext: Buffer;
  noisedCounts: number[];
  /** 32 secret, uniform bytes. */
  seed: Buffer;
}

/** Returns `encrypted_counts`. It throws if a count is outside the layout's bounds. */
export function encryptCounts({
  parameters,
  countKey,
  countContext,
  noisedCounts,
  seed,
}: CountInputs): Buffer {
  const statement = createStatement(parameters, countKey);
  checkRange("noised_counts length", noisedCounts.length, parameters.slotCount, parameters.slotCount);
  const encodedCounts = noisedCounts.map((count) => i32.encode(count));
  const stream = new KeyStream(
    computeHash("count prover", seed, statement.digest, countContext, ...encodedCounts),
  );
  for (;;) {
    const encrypted = runAttempt(statement, countContext, noisedCounts, stream);
    if (encrypted !== null) return encrypted;
  }
}

function chooseLayout({ slotCount, clipNorm, noiseSigma }: CountInputs["parameters"]): Layout {
  const margin = Math.ceil(8.5 * noiseSigma);
  const max = clipNorm + margin;
  let best: Layout | null = null;
  for (let radix = 2; radix <= 8; radix++) {
    const weightSum = Math.ceil((max + margin) / (radix - 1));
    const weights: number[] = [];
    for (let power = 1, remainder = weightSum; remainder > 0; remainder -= power, power *= radix)
      weights.push(Math.min(power, remainder));
    const size = 32 * (slotCount + radix + 6) + RESPONSE_SIZE * slotCount * weights.length;
    if (weights.length <= 10 && (best === null || size < best.size))
      best = { radix, min: max - weightSum * (radix - 1), max, weights, size };
  }
  checkCondition(best !== null, `counts from ${-margin} to ${max} need more than 10 digits`);
  return best;
}

function createStatement(parameters: CountInputs["parameters"], countKey: Buffer): Statement {
  const { slotCount } = parameters;
  const layout = chooseLayout(parameters);
  const keys = Array.from({ length: slotCount }, (_, slot) => {
    const key = decodePoint(countKey.subarray(32 * slot, 32 * (slot + 1)));
    checkCondition(key !== null, `the count key of slot ${slot} is off the curve`);
    return key;
  });
  const bounds = [layout.min, layout.max].map((bound) => i64.encode(BigInt(bound)));
  const generatorCount = Math.max(slotCount * layout.weights.length, layout.radix);
  return {
    ...layout,
    digest: computeHash("count statement", Buffer.of(slotCount, layout.radix), ...bounds, countKey),
    keys,
    blinding: deriveGenerator(0),
    generators: Array.from({ length: generatorCount }, (_, index) => deriveGenerator(1 + index)),
  };
}

function deriveGenerator(index: number): Point {
  for (let counter = 0; ; counter++) {
    const point = decodePoint(computeHash("count generator", Buffer.of(index, counter)));
    if (point !== null) return point.clearCofactor();
  }
}

function splitCount({ radix, min, max, weights }: Layout, count: number): bigint[] {
  checkCondition(count >= min && count <= max, `a noised count is outside ${min} to ${max}`);
  let remainder = count - min;
  return weights.reduceRight<bigint[]>((digits, weight) => {
    const digit = Math.min(radix - 1, Math.floor(remainder / weight));
    remainder -= digit * weight;
    return [BigInt(digit), ...digits];
  }, []);
}

/** Returns null if a response would disclose a digit. Variables are named as in the specification. */
function runAttempt(
  statement: Statement,
  context: Buffer,
  counts: number[],
  stream: KeyStream,
): Buffer | null {
  const { radix, keys, weights } = statement;
  const drawScalar = () => Point.Fn.create(bytesToNumberLE(stream.readBytes(64)));
  const listTerms = (blinding: bigint, values: bigint[]): Term[] => [
    [blinding, statement.blinding],
    ...values.map((value, index): Term => [value, statement.generators[index]]),
  ];
  const d = counts.flatMap((count) => splitCount(statement, count));
  const [r, mR, tBlinding] = [drawScalar(), drawScalar(), drawScalar()];
  const u = [0n, ...Array.from({ length: radix }, drawScalar)];
  const m = d.map(() => bytesToNumberLE(stream.readBytes(RESPONSE_SIZE)));

  const firstMessage = Buffer.concat([
    encodeSum([r, Point.BASE]),
    ...keys.map((key, slot) => encodeSum([BigInt(counts[slot]), Point.BASE], [r, key])),
    encodeSum(...listTerms(r, d)),
  ]);
  const h1 = computeHash("count weights", statement.digest, context, firstMessage);
  const [w, y0, ...y] = Array.from({ length: keys.length + 2 }, (_, index) =>
    bytesToNumberLE(computeHash("count challenge", h1, Buffer.of(index)).subarray(0, 31)),
  );

  const baseCoefficient = m.reduce(
    (sum, mask, j) => sum + y[Math.floor(j / weights.length)] * BigInt(weights[j % weights.length]) * mask,
    y0 * mR,
  );
  const keyTerms = keys.map((key, slot): Term => [mR * y[slot], key]);
  const t = computePolynomial(radix, d, m, w);
  const secondMessage = Buffer.concat([
    encodeSum(...listTerms(mR, m), [baseCoefficient, Point.BASE], ...keyTerms),
    encodeSum(...listTerms(tBlinding, t)),
  ]);
  const h2 = computeHash("count masks", h1, secondMessage);
  const c = bytesToNumberLE(h2) % (1n << CHALLENGE_BITS);

  const z = m.map((mask, j) => mask + c * d[j]);
  const [lower, limit] = [BigInt(radix - 1) << CHALLENGE_BITS, 1n << BigInt(8 * RESPONSE_SIZE)];
  if (z.some((response) => response < lower || response >= limit)) return null;
  u[0] = -u.slice(0, radix).reduceRight((value, coefficient) => value * c + coefficient);
  const thirdMessage = Buffer.concat([
    ...z.map((response) => numberToBytesLE(response, RESPONSE_SIZE)),
    encodeScalar(mR + c * r),
    encodeSum(...listTerms(u[radix], u.slice(0, radix))),
  ]);
  const e = bytesToNumberLE(computeHash("count opening", h2, thirdMessage).subarray(0, 31));

  const f = [...t, tBlinding].map((coefficient, index) => encodeScalar(u[index] + e * coefficient));
  return Buffer.concat([firstMessage, secondMessage, thirdMessage, ...f.slice(1)]);
}

/** Returns `t[0]` to `t[radix - 1]`. */
function computePolynomial(radix: number, digits: bigint[], masks: bigint[], weight: bigint): bigint[] {
  return masks.reduceRight((sum, mask, j) => {
    let product = sum.map((_, degree): bigint => (degree === 0 ? 1n : 0n));
    for (let k = 0n; k < radix; k++)
      product = product.map((value, i, old) => value * mask + (i > 0 ? old[i - 1] * (digits[j] - k) : 0n));
    return sum.map((value, degree) => Point.Fn.create(value * weight + product[degree]));
  }, new Array<bigint>(radix).fill(0n));
}

function encodeScalar(value: bigint): Uint8Array {
  return numberToBytesLE(Point.Fn.create(value), 32);
}

function encodeSum(...terms: Term[]): Uint8Array {
  const scalars = terms.map(([scalar]) => Point.Fn.create(scalar));
  const points = terms.map(([, point]) => point);
  return pippenger(Point, points, scalars).toBytes();
}
