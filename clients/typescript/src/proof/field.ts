// Arithmetic modulo p (docs/spec/wire/proof.md, "Field"). An element is a number in [0, p). Every
// intermediate value is an integer below 2^53, so binary64 holds it exactly.
import { invert, pow } from "@noble/curves/abstract/modular.js";

/** 2^50 mod p. */
const OVERFLOW = 16_383;
const LIMB = 2 ** 25;
export const MODULUS = 2 ** 50 - OVERFLOW;
export const ELEMENT_BITS = 50;
export const PSI_ORDER = 16_384;
export const PSI = Number(pow(11n, BigInt((MODULUS - 1) / PSI_ORDER), BigInt(MODULUS)));

/** Converts an integer in [-p, p) to an element. */
export function convertToElement(value: number): number {
  // A product instead of a branch, which the processor would mispredict half of the time.
  return value + MODULUS * Number(value < 0);
}

/** The specification's `centered(element, p)`. */
export function centerElement(element: number): number {
  return element >= MODULUS / 2 ? element - MODULUS : element;
}

export function addElements(left: number, right: number): number {
  return convertToElement(left + right - MODULUS);
}

export function subtractElements(left: number, right: number): number {
  return convertToElement(left - right);
}

export function multiplyElements(left: number, right: number): number {
  const leftHigh = Math.floor(left / LIMB);
  const leftLow = left - leftHigh * LIMB;
  const rightHigh = Math.floor(right / LIMB);
  const rightLow = right - rightHigh * LIMB;
  // The product is high * 2^50 + middle * 2^25 + low. Each 2^50 is replaced with OVERFLOW.
  const high = leftHigh * rightHigh;
  const highCarry = Math.floor(high / LIMB);
  const middle = leftHigh * rightLow + leftLow * rightHigh + highCarry * OVERFLOW;
  const middleCarry = Math.floor(middle / LIMB);
  const low = leftLow * rightLow + (high - highCarry * LIMB + middleCarry) * OVERFLOW;
  const sum = low + (middle - middleCarry * LIMB) * LIMB;
  return convertToElement(sum - (Math.floor(sum / (LIMB * LIMB)) + 1) * MODULUS);
}

/** Adds `factor * source` to the start of `target`. */
export function addMultiple(target: Float64Array, factor: number, source: Float64Array): void {
  for (let i = 0; i < source.length; i++)
    target[i] = addElements(target[i], multiplyElements(factor, source[i]));
}

const psiPowers = new Float64Array(PSI_ORDER).fill(1);
for (let i = 1; i < PSI_ORDER; i++) psiPowers[i] = multiplyElements(psiPowers[i - 1], PSI);

/** Returns `psi^exponent`, also for a negative `exponent`. */
function getPsiPower(exponent: number): number {
  return psiPowers[exponent & (PSI_ORDER - 1)];
}

/**
 * Returns the values of a polynomial at the points `psi^shift * root^reverse(i)`, for `i < pointCount`.
 * `pointCount` is a power of two, and `root` is `psi^(16384 / pointCount)`.
 */
export function evaluatePolynomial(coefficients: Float64Array, pointCount: number, shift = 0): Float64Array {
  const values = new Float64Array(pointCount);
  for (let k = 0; k < coefficients.length; k++) {
    const term = multiplyElements(coefficients[k], getPsiPower(shift * k));
    values[k % pointCount] = addElements(values[k % pointCount], term);
  }
  for (let half = pointCount / 2; half >= 1; half >>= 1) {
    const step = PSI_ORDER / (2 * half);
    for (let start = 0; start < pointCount; start += 2 * half) {
      for (let k = 0; k < half; k++) {
        const left = values[start + k];
        const right = values[start + k + half];
        values[start + k] = addElements(left, right);
        values[start + k + half] = multiplyElements(subtractElements(left, right), getPsiPower(step * k));
      }
    }
  }
  return values;
}

/** The inverse of `evaluatePolynomial`, for a degree below `values.length`. */
export function interpolatePolynomial(values: Float64Array, shift = 0): Float64Array {
  const coefficients = values.slice();
  for (let half = 1; half < values.length; half *= 2) {
    const step = PSI_ORDER / (2 * half);
    for (let start = 0; start < values.length; start += 2 * half) {
      for (let k = 0; k < half; k++) {
        const left = coefficients[start + k];
        const right = multiplyElements(coefficients[start + k + half], getPsiPower(-step * k));
        coefficients[start + k] = addElements(left, right);
        coefficients[start + k + half] = subtractElements(left, right);
      }
    }
  }
  const scale = Number(invert(BigInt(values.length), BigInt(MODULUS)));
  return coefficients.map((value, k) =>
    multiplyElements(value, multiplyElements(scale, getPsiPower(-shift * k))),
  );
}

/** Returns the negacyclic product of `f` and the no longer `g`. */
export function multiplyNegacyclic(f: Float64Array, g: Float64Array): Float64Array {
  const shift = PSI_ORDER / (2 * f.length);
  const gValues = evaluatePolynomial(g, f.length, shift);
  const products = evaluatePolynomial(f, f.length, shift).map((value, i) =>
    multiplyElements(value, gValues[i]),
  );
  return interpolatePolynomial(products, shift);
}
