//go:build !purego

package constraint

import (
	"golang.org/x/sys/cpu"

	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

var hasVNNI = cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VNNI

// addSmallPrefix adds as many of values as fill whole vectors, and returns their number. It adds none if one of them has no
// digitCount digits. Every value of an honest witness has them, so that depends on no secret.
func (p *projector) addSmallPrefix(values []uint64, selectors []byte) int {
	length := len(values) &^ 7
	if !hasAVX512 || !hasVNNI || length == 0 || p.digitValueCount+length > maxDigitValueCount ||
		!addDigitsAVX512(&p.digitSums, values[:length], selectors[:SelectorSize*length], field.Modulus) {
		return 0
	}
	p.digitValueCount += length
	return length
}

// addDigitsAVX512 leaves sums unchanged if it returns false.
//
//go:noescape
func addDigitsAVX512(sums *[8][digitCount][2 * SelectorSize]int32, values []uint64, selectors []byte, modulus uint64) (areSmall bool)

// sumWeightsPrefix sets as many of weights as fill whole vectors, and returns their number.
func (s *weightSource) sumWeightsPrefix(weights []uint64, selectors []byte) int {
	length := len(weights) &^ 15
	switch {
	case !hasAVX2 || length == 0:
		return 0
	case hasAVX512:
		sumGroupWeightsAVX512(weights[:length], selectors[:SelectorSize*length], &s.groupWeights, field.Modulus)
	default:
		sumByteWeightsAVX2(weights[:length], selectors[:SelectorSize*length], &s.byteWeights, field.Modulus)
	}
	return length
}

//go:noescape
func sumGroupWeightsAVX512(weights []uint64, selectors []byte, table *groupTable, modulus uint64)

//go:noescape
func sumByteWeightsAVX2(weights []uint64, selectors []byte, table *selectorTable[uint64], modulus uint64)
