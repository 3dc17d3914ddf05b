//go:build !purego

package constraint

import "blindcohort/internal/crypto/lattice/validity/internal/field"

// sumWeightsPrefix sets as many of weights as fill whole vectors, and returns their number.
func (s *weightSource) sumWeightsPrefix(weights []uint64, selectors []byte) int {
	length := len(weights) &^ 7
	switch {
	case !hasAVX2 || length == 0:
		return 0
	case hasAVX512:
		sumNibbleWeightsAVX512(weights[:length], selectors[:SelectorSize*length], &s.nibbleWeights, field.Modulus)
	default:
		sumByteWeightsAVX2(weights[:length], selectors[:SelectorSize*length], &s.byteWeights, field.Modulus)
	}
	return length
}

//go:noescape
func sumNibbleWeightsAVX512(weights []uint64, selectors []byte, table *[2 * SelectorSize][16]uint64, modulus uint64)

//go:noescape
func sumByteWeightsAVX2(weights []uint64, selectors []byte, table *selectorTable[uint64], modulus uint64)
