//go:build !purego

package constraint

import (
	"golang.org/x/sys/cpu"

	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI

// sumWeightsPrefix sets as many of weights as fill whole vectors, and returns their number.
func (s *weightSource) sumWeightsPrefix(weights []uint64, selectors []byte) int {
	length := len(weights) &^ 7
	if !hasAVX512 || length == 0 {
		return 0
	}
	sumNibbleWeightsAVX512(weights[:length], selectors[:SelectorSize*length], &s.nibbleWeights, field.Modulus)
	return length
}

//go:noescape
func sumNibbleWeightsAVX512(weights []uint64, selectors []byte, table *[2 * SelectorSize][16]uint64, modulus uint64)
