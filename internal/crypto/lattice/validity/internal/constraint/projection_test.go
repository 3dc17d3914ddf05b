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
	const maxSmall, minSmall = 0x7f7f7f, field.Modulus - 0x808080 // of three signed digits
	for trial := range 160 {
		length := trial / 4
		values, selectors := make([]uint64, length), []byte(nil)
		for index := range values {
			choices := []uint64{0, 1, field.Modulus - 1, maxSmall, minSmall, field.Add(minSmall, rand.Uint64N(1<<24))}
			choices = append(choices, [][]uint64{nil, {maxSmall + 1}, {minSmall - 1}, {field.Modulus / 2, field.Modulus/2 + 1, rand.Uint64N(field.Modulus)}}[trial%4]...)
			values[index] = choices[rand.IntN(len(choices))]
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
