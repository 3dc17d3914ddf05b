package shamir

import (
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
)

// Field is the integers modulo a prime below 2^56. Its methods run in constant time unless they say
// otherwise.
type Field uint64

// Add returns left + right.
func (f Field) Add(left, right uint64) uint64 { return polynomial.Add(left, right, uint64(f)) }

// Subtract returns left - right.
func (f Field) Subtract(left, right uint64) uint64 {
	return polynomial.Reduce(int64(left-right), uint64(f))
}

// Multiplier multiplies secret values by a public constant, by Shoup's method.
type Multiplier struct{ constant, quotient, modulus uint64 }

// NewMultiplier returns the multiplier for a constant below the prime. Its time depends on the constant.
func (f Field) NewMultiplier(constant uint64) Multiplier {
	quotient, _ := bits.Div64(constant, 0, uint64(f))
	return Multiplier{constant: constant, quotient: quotient, modulus: uint64(f)}
}

// Multiply returns the reduced product of the constant and any 64-bit value.
func (m Multiplier) Multiply(value uint64) uint64 {
	estimate, _ := bits.Mul64(value, m.quotient)
	return polynomial.Reduce(int64(value*m.constant-estimate*m.modulus-m.modulus), m.modulus)
}

// ReduceWide returns the residue of high * 2^64 + low.
func (f Field) ReduceWide(high, low uint64) uint64 {
	wordRadix := -uint64(f) % uint64(f)
	return f.Add(f.NewMultiplier(wordRadix).Multiply(high), f.NewMultiplier(1).Multiply(low))
}

// SubtractMultiple subtracts constant * subtrahend[i] from each minuend[i]. The constant is public.
//
//go:norace
func (f Field) SubtractMultiple(minuend, subtrahend []uint64, constant uint64) {
	multiplier := f.NewMultiplier(constant)
	for index, value := range subtrahend[:len(minuend)] {
		minuend[index] = f.Subtract(minuend[index], multiplier.Multiply(value))
	}
}

// ComputeInnerProduct returns the sum of left[i] * right[i] over the indexes of left. Up to 2^16 terms fit
// in its 128-bit accumulator.
//
//go:norace
func (f Field) ComputeInnerProduct(left, right []uint64) uint64 {
	right = right[:len(left)]
	var sumHigh, sumLow uint64
	for index, value := range left {
		high, low := bits.Mul64(value, right[index])
		var carry uint64
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh, _ = bits.Add64(sumHigh, high, carry)
	}
	return f.ReduceWide(sumHigh, sumLow)
}

// Multiply returns left * right, in variable time.
func (f Field) Multiply(left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return bits.Rem64(high, low, uint64(f))
}

// Invert returns the inverse of a nonzero value, in variable time.
func (f Field) Invert(value uint64) uint64 {
	inverse := uint64(1)
	for exponent := uint64(f) - 2; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			inverse = f.Multiply(inverse, value)
		}
		value = f.Multiply(value, value)
	}
	return inverse
}
