package constraint

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"blindcohort/internal/crypto/lattice/validity/internal/field"
)

func TestProjectionsMatchDefinition(t *testing.T) {
	var (
		p        projector
		expected [ProjectionCount]uint64
	)
	for length := range 40 {
		values, selectors := make([]uint64, length), []byte(nil)
		for index := range values {
			values[index] = []uint64{0, 1, field.Modulus / 2, field.Modulus/2 + 1, field.Modulus - 1, rand.Uint64N(field.Modulus)}[rand.IntN(6)]
			selector := rand.Uint64()
			selectors = binary.LittleEndian.AppendUint64(selectors, selector)
			for bit := range expected {
				expected[bit] = field.Add(expected[bit], field.Multiply(values[index], field.Subtract(selector>>bit&1, selector>>ProjectionCount)))
			}
		}
		p.addValues(values, selectors)
	}
	if actual := p.finishProjections(); actual != expected || p != (projector{}) {
		t.Errorf("the projections are %d, expected %d and an erased projector", actual, expected)
	}
}
