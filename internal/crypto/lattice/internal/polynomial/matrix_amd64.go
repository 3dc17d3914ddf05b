//go:build !purego

package polynomial

import "math/bits"

// These functions call the assembly directly and not through the fields of a kernelSet, because
// the arguments of an indirect call escape to the heap.

// addVectorPrefix handles as many whole vectors as the processor can and returns the element count.
func addVectorPrefix(sum, addend []uint64, modulus uint64) int {
	length := len(sum) &^ (VectorLength - 1)
	switch {
	case len(supportedKernels) == 0 || length == 0:
		return 0
	case supportedKernels[0] == &ifmaKernels:
		addAVX512(sum[:length], addend, modulus)
	default:
		addAVX2(sum[:length], addend, modulus)
	}
	return length
}

// addRowsPrefix returns the number of elements that it handled, like addVectorPrefix.
func addRowsPrefix(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64) int {
	length := len(output) &^ (VectorLength - 1)
	switch {
	case len(supportedKernels) == 0 || length == 0:
		return 0
	case supportedKernels[0] == &ifmaKernels:
		addRowsIFMA(output[:length], addend, matrix, stride, multipliers, modulus)
	default:
		addRowsFMA(output[:length], addend, matrix, stride, multipliers, modulus)
	}
	return length
}

// runForwardVectors does nothing and returns false unless the rows are whole vectors.
func runForwardVectors(output, matrix []uint64, twiddles []Multiplier, node int, modulus uint64) bool {
	switch {
	case !hasVectorRows(matrix):
		return false
	case supportedKernels[0] == &ifmaKernels:
		forwardLayersIFMA(output, matrix, twiddles, node, modulus)
	default:
		forwardLayersFMA(output, matrix, twiddles, node, modulus)
	}
	return true
}

// runInverseVectors does nothing and returns false unless the rows are whole vectors.
func runInverseVectors(matrix []uint64, twiddles []Multiplier, node int, modulus uint64) bool {
	switch {
	case !hasVectorRows(matrix):
		return false
	case supportedKernels[0] == &ifmaKernels:
		inverseLayersIFMA(matrix, twiddles, node, modulus)
	default:
		inverseLayersFMA(matrix, twiddles, node, modulus)
	}
	return true
}

// sumProductsPrefix returns the sum over a prefix of the indexes, and its length. AVX2 has no exact
// product of this width that is faster than the scalar one.
func sumProductsPrefix(left, right []uint64) (sumHigh, sumLow uint64, length int) {
	length = len(left) &^ (VectorLength - 1)
	if len(supportedKernels) == 0 || supportedKernels[0] != &ifmaKernels || length == 0 {
		return 0, 0, 0
	}
	high, low := sumProductsIFMA(left[:length], right)
	sumLow, carry := bits.Add64(high<<multiplierBits, low, 0)
	return high>>(64-multiplierBits) + carry, sumLow, length
}

func hasVectorRows(matrix []uint64) bool {
	return len(supportedKernels) > 0 && len(matrix) > 0 && len(matrix)%(Radix*VectorLength) == 0
}

//go:noescape
func addRowsIFMA(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64)

//go:noescape
func addRowsFMA(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64)

//go:noescape
func forwardLayersIFMA(output, matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func forwardLayersFMA(output, matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func inverseLayersIFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func inverseLayersFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

// sumProductsIFMA returns the sums of the high and of the low 52 bits of the products.
//
//go:noescape
func sumProductsIFMA(left, right []uint64) (high, low uint64)
