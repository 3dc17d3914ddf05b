// Package shamir shares vectors over a prime field and reconstructs them with error correction.
// The member with index i holds the values of the sharing polynomials at i+1.
package shamir

import (
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
)

// Field is the integers modulo a prime below 2^56.
type Field uint64

// MaxLength is the longest vector whose inner product fits in 128 bits.
const MaxLength = 1 << 16

// Differences is a vector of sharing polynomials in Newton form: row j holds the j-th forward
// differences at the current point. At point 0, row 0 is the secret vector, and uniform other rows
// give uniform polynomials of degree below the number of rows.
type Differences [][]uint64

// Advance moves d to the next point and returns the shares there, which alias d. It needs no
// multiplication and runs in constant time.
func (f Field) Advance(d Differences) []uint64 {
	for order := range len(d) - 1 {
		f.AddVector(d[order], d[order+1])
	}
	return d[0]
}

// Retreat moves d to the previous point. It inverts [Field.Advance].
func (f Field) Retreat(d Differences) {
	for order := len(d) - 2; order >= 0; order-- {
		for index, difference := range d[order+1] {
			d[order][index] = f.subtract(d[order][index], difference)
		}
	}
}

// AddVector adds addend to sum in constant time.
func (f Field) AddVector(sum, addend []uint64) {
	addend = addend[:len(sum)]
	for index, value := range sum {
		sum[index] = polynomial.Add(value, addend[index], uint64(f))
	}
}

// InnerProduct returns the sum of left[i] * right[i] over the at most MaxLength indexes of left.
func (f Field) InnerProduct(left, right []uint64) uint64 {
	right = right[:len(left)]
	var sumHigh, sumLow uint64
	for index, value := range left {
		high, low := bits.Mul64(value, right[index])
		var carry uint64
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh, _ = bits.Add64(sumHigh, high, carry)
	}
	return bits.Rem64(sumHigh, sumLow, uint64(f))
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

func (f Field) subtract(left, right uint64) uint64 {
	return polynomial.Reduce(int64(left-right), uint64(f))
}

// Interpolate returns the secret vector from shares[i] of the distinct members memberIndexes[i].
// The shares must be correct and at least as many as the threshold.
func (f Field) Interpolate(memberIndexes []int, shares [][]uint64) []uint64 {
	weights := make([]uint64, len(memberIndexes))
	for position, memberIndex := range memberIndexes {
		numerator, denominator := uint64(1), uint64(1)
		for _, otherIndex := range memberIndexes {
			if otherIndex != memberIndex {
				numerator = f.Multiply(numerator, getPoint(otherIndex))
				denominator = f.Multiply(denominator, f.subtract(getPoint(otherIndex), getPoint(memberIndex)))
			}
		}
		weights[position] = f.Multiply(numerator, f.Invert(denominator))
	}
	secret, column := make([]uint64, len(shares[0])), make([]uint64, len(memberIndexes))
	for index := range secret {
		for position := range column {
			column[position] = shares[position][index]
		}
		secret[index] = f.InnerProduct(weights, column)
	}
	return secret
}

func getPoint(memberIndex int) uint64 { return uint64(memberIndex) + 1 }
