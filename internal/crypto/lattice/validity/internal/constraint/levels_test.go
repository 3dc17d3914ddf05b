package constraint

import (
	"math/big"
	"testing"

	"blindcohort/internal/crypto/lattice/internal/header"
)

func TestEquationHasTheLevelsOfItsWholeModulus(t *testing.T) {
	shape := newReferenceSystem(t).Shape
	for modulusBits, expectedCount := range map[int]int{26: 1, 27: 2, 51: 2, 52: 3, 76: 3, 77: 4, 101: 4, 102: 5} {
		s := &System{Shape: shape}
		s.addLevels(headerEquation{modulus: shiftLeft(1, modulusBits), public: new(header.Wide), length: 1, sectionScale: big.NewInt(1)})
		if s.ResidualCount != expectedCount {
			t.Errorf("a modulus of 2^%d has %d levels, expected %d", modulusBits, s.ResidualCount, expectedCount)
		}
	}
}
