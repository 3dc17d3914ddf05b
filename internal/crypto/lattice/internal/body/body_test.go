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

	// The key has the width of a sum of 2^22 keys.
	random := rand.New(rand.NewPCG(1, 1))
	var key [KeyLength]int32
	for index := range key {
		key[index] = int32(random.NormFloat64() * KeySigma * (1 << 11))
	}
	mask := make([]uint64, dimension)
	scheme.ComputeMask(mask, &key, scratch)
	for position, actual := range mask {
		block, index := public[position/Degree*Degree:], position%Degree
		var expected int64
		for keyIndex, value := range key {
			if keyIndex > index {
				value = -value
			}
			expected += int64(value) * int64(block[(index-keyIndex+Degree)%Degree])
		}
		if int64(actual) != expected {
			t.Fatalf("mask[%d] is %d, expected %d", position, int64(actual), expected)
		}
	}
}
