package body

import (
	"math/rand/v2"
	"slices"
	"testing"

	"blindcohort/internal/wire"
)

func TestMaskIsTheNegacyclicProductOverTheIntegers(t *testing.T) {
	const dimension = 2 * Degree
	scheme, scratch := NewScheme(wire.Digest{1}, dimension, MaxModulusBits), new(Scratch)
	public := make([]uint64, dimension) // the mask of the key 1
	scheme.ComputeMask(public, &[KeyLength]int32{1}, scratch)
	if slices.Equal(public[:Degree], public[Degree:]) {
		t.Fatal("two blocks have the same public polynomial")
	}

	// The first key is the worst case for coefficient KeyLength-1, and the second spans int32.
	random := rand.New(rand.NewPCG(1, 1))
	var key, sumKey [KeyLength]int32
	for index := range key {
		key[index] = (1<<limbBits - 1) * int32(int64(public[KeyLength-1-index])>>63|1)
		sumKey[index] = int32(random.Uint32())
	}
	mask := make([]uint64, dimension)
	scheme.ComputeMask(mask, &key, scratch)
	checkMask(t, mask, public, &key, 64)
	scheme.ComputeSumMask(mask, &sumKey)
	checkMask(t, mask, public, &sumKey, MaxModulusBits)
}

// checkMask compares the lowest bitCount bits of mask with the definition of the product.
func checkMask(t *testing.T, mask, public []uint64, key *[KeyLength]int32, bitCount int) {
	t.Helper()
	for position, actual := range mask {
		block, index := public[position/Degree*Degree:], position%Degree
		var expected int64
		for keyIndex, value := range key {
			if keyIndex > index {
				value = -value
			}
			expected += int64(value) * int64(block[(index-keyIndex+Degree)%Degree])
		}
		if (int64(actual)-expected)<<(64-bitCount) != 0 {
			t.Fatalf("mask[%d] is %d, expected %d", position, int64(actual), expected)
		}
	}
}
