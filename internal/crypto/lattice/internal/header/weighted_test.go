package header

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/crypto/pedersen"
)

func TestWeightedSumIsExactAtMaxWeightSum(t *testing.T) {
	const termCount = 128
	random, sum, wide := rand.NewChaCha8([32]byte{}), new(WeightedSum), new(Wide)
	weights := slices.Repeat([]uint64{MaxWeightSum / termCount}, termCount)
	weights[0], weights[1] = weights[0]+1, weights[1]-1 // odd weights leave no low bit zero
	for _, width := range []int{65, 72, 99, 127} {
		format := newWideFormat(width, 0)
		largest, uniform := bytes.Repeat([]byte{0xff}, format.GetSize()), make([]byte, format.GetSize())
		_, _ = random.Read(uniform)
		for name, terms := range map[string][2][]byte{"largest": {largest, largest}, "mixed": {largest, uniform}} {
			var termHashes [2]pedersen.Digest
			for index, term := range terms {
				format.Unpack(wide, term)
				termHashes[index] = wide.Hash()
			}
			sum.Reset()
			for index, weight := range weights {
				sum.AddMultiple(&format, terms[index%2], weight)
			}
			expected, err := pedersen.SumWeighted(slices.Repeat(termHashes[:], termCount/2), weights)
			if actual := sum.Hash(); err != nil || actual != expected {
				t.Errorf("%s terms of %d bits: the hash is %x, expected %x; error %v", name, width, actual, expected, err)
			}
		}
	}
}
