package field

import (
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/polynomial"
)

// Multiplier is a public element that is prepared for the vector kernels.
type Multiplier = polynomial.Multiplier

// NewMultiplier prepares a public element.
func NewMultiplier(value uint64) Multiplier { return polynomial.NewMultiplier(value, Modulus) }

// AddRows adds the sum of weights[k] * matrix[k*stride + i] to each sum[i].
func AddRows(sum, matrix []uint64, stride int, weights []Multiplier) {
	polynomial.AddRows(sum, sum, matrix, stride, weights, Modulus)
}

// MultiplyAdd sets output to addend + w*factor. Each input may be output itself.
func MultiplyAdd(output, addend, factor []uint64, w Multiplier) {
	polynomial.AddRows(output, addend, factor, 0, []Multiplier{w}, Modulus)
}

// ScaleVector multiplies values by a public scale.
func ScaleVector(values []uint64, scale uint64) {
	MultiplyAdd(values, values, values, NewMultiplier(Subtract(scale, 1)))
}

// ComputeInnerProduct sums over the indexes of left. The operands are below 4p.
func ComputeInnerProduct(left, right []uint64) (total uint64) {
	const chunkLength = 1 << (114 - 2*52) // keeps a sum within the range of reduceWide
	for start := 0; start < len(left); start += chunkLength {
		leftChunk := left[start:min(start+chunkLength, len(left))]
		total = Add(total, reduceWide(sumProducts(leftChunk, right[start:][:len(leftChunk)])))
	}
	return total
}

// sumProducts returns the inner product as a 128-bit integer.
//
//go:noinline
func sumProducts(left, right []uint64) (sumHigh, sumLow uint64) {
	right = right[:len(left)]
	for index, value := range left {
		high, low := bits.Mul64(value, right[index])
		var carry uint64
		sumLow, carry = bits.Add64(sumLow, low, 0)
		sumHigh, _ = bits.Add64(sumHigh, high, carry)
	}
	return sumHigh, sumLow
}
