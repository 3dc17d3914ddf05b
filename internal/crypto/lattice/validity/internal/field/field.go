// Package field is the arithmetic of the upload proof, modulo the prime p = 2^50 - 16383. An element
// is a uint64 in [0, p), unless a function states a wider range.
//
// Every function runs in constant time, except in the exponent of [Raise] and in [NewMultiplier].
package field

import (
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
)

const (
	// Bits is the width of an encoded element.
	Bits = 50
	// Modulus is p, the largest prime below 2^50 with a root of unity of order 2^14.
	Modulus = 1<<Bits - offset

	offset = 1<<14 - 1
	mask   = 1<<Bits - 1
)

// Add returns left + right.
func Add(left, right uint64) uint64 { return polynomial.Add(left, right, Modulus) }

// Subtract returns left - right.
func Subtract(left, right uint64) uint64 { return EncodeSigned(int64(left - right)) }

// Multiply returns left * right. The operands may be as large as 2^57.
func Multiply(left, right uint64) uint64 { return reduceWide(bits.Mul64(left, right)) }

// Raise returns base^exponent.
func Raise(base, exponent uint64) uint64 {
	power := uint64(1)
	for ; exponent > 0; exponent >>= 1 {
		if exponent&1 == 1 {
			power = Multiply(power, base)
		}
		base = Multiply(base, base)
	}
	return power
}

// Invert returns the inverse of a nonzero element.
func Invert(element uint64) uint64 { return Raise(element, Modulus-2) }

// EncodeSigned maps a value in [-p, p) to its element.
func EncodeSigned(value int64) uint64 { return polynomial.Reduce(value, Modulus) }

// DecodeSigned returns the representative of element with the smallest magnitude.
func DecodeSigned(element uint64) int64 { return polynomial.Center(element, Modulus) }

// ReduceSigned maps any int64 to its element.
func ReduceSigned(value int64) uint64 {
	return Add(EncodeSigned(value>>Bits*offset), Reduce(uint64(value)&mask))
}

// Reduce maps any uint64 to its element.
func Reduce(value uint64) uint64 {
	return EncodeSigned(int64(value>>Bits*offset + value&mask - Modulus))
}

// reduceWide reduces high*2^64 + low, which must be below 2^114.
func reduceWide(high, low uint64) uint64 {
	productHigh, productLow := bits.Mul64(high<<(64-Bits)|low>>Bits, offset)
	return Reduce((productHigh<<(64-Bits)|productLow>>Bits)*offset + productLow&mask + low&mask)
}
