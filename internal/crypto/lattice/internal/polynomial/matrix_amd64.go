//go:build !purego

package polynomial

// These functions call the assembly directly and not through the fields of a kernelSet, because
// the arguments of an indirect call escape to the heap.

// addRowsPrefix handles as many whole vectors as the processor can and returns the element count.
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
func runForwardVectors(matrix []uint64, twiddles []Multiplier, node int, modulus uint64) bool {
	switch {
	case !hasVectorRows(matrix):
		return false
	case supportedKernels[0] == &ifmaKernels:
		forwardLayersIFMA(matrix, twiddles, node, modulus)
	default:
		forwardLayersFMA(matrix, twiddles, node, modulus)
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

func hasVectorRows(matrix []uint64) bool {
	return len(supportedKernels) > 0 && len(matrix) > 0 && len(matrix)%(Radix*VectorLength) == 0
}

//go:noescape
func addRowsIFMA(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64)

//go:noescape
func addRowsFMA(output, addend, matrix []uint64, stride int, multipliers []Multiplier, modulus uint64)

//go:noescape
func forwardLayersIFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func forwardLayersFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func inverseLayersIFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)

//go:noescape
func inverseLayersFMA(matrix []uint64, twiddles []Multiplier, node int, modulus uint64)
