// The exact discrete Gaussian sampler of Canonne, Kamath and Steinke, "The Discrete Gaussian for
// Differential Privacy" (2020). It uses only integers. Its running time depends on its output.
import { randomInt } from "node:crypto";
import { checkRange } from "./errors.js";

/** Returns true with probability `numerator / denominator`, comparing one base-65536 digit at a time. */
function sampleBernoulli(numerator: bigint, denominator: bigint): boolean {
  for (let remainder = numerator; ; remainder = (remainder << 16n) % denominator) {
    const digit = Number((remainder << 16n) / denominator);
    const randomDigit = randomInt(65_536);
    if (randomDigit !== digit) return randomDigit < digit;
  }
}

/** Returns true with probability `exp(-numerator / denominator)`. */
function sampleBernoulliExponential(numerator: bigint, denominator: bigint): boolean {
  let remainder = numerator;
  for (; remainder > denominator; remainder -= denominator) {
    if (!sampleBernoulliExponential(1n, 1n)) return false;
  }
  let k = 1n;
  while (sampleBernoulli(remainder, denominator * k)) k++;
  return k % 2n === 1n;
}

/** Draws `x` with probability proportional to `exp(-|x| / scale)`, for an integer `scale`. */
function sampleLaplace(scale: number): number {
  for (;;) {
    let magnitude = randomInt(scale);
    if (!sampleBernoulliExponential(BigInt(magnitude), BigInt(scale))) continue;
    while (sampleBernoulliExponential(1n, 1n)) magnitude += scale;
    if (randomInt(2) === 0) return magnitude;
    if (magnitude !== 0) return -magnitude;
  }
}

/** Draws `count` independent values of `gaussian(sigma)`. */
export function sampleGaussians(count: number, sigma: number): number[] {
  checkRange("sigma", sigma, 1, 2 ** 32);
  // A binary64 of at least 1 is a multiple of 2^-52, so sigma^2 is exactly variance / unit.
  const variance = BigInt(sigma * 2 ** 52) ** 2n;
  const unit = 1n << 104n;
  const scale = Math.floor(sigma) + 1;
  const t = BigInt(scale);
  const values: number[] = [];
  while (values.length < count) {
    const candidate = sampleLaplace(scale);
    // Accept with probability exp(-(|candidate| - sigma^2 / t)^2 / (2 sigma^2)).
    const distance = BigInt(Math.abs(candidate)) * t * unit - variance;
    if (sampleBernoulliExponential(distance ** 2n, 2n * variance * unit * t * t)) values.push(candidate);
  }
  return values;
}
