package multiscalar

import (
	"crypto/sha512"
	"testing"

	"filippo.io/edwards25519"
)

func TestCombinationsMatchTheLibrary(t *testing.T) {
	var combinations []Combination
	for seed := 0; len(combinations) < 61; seed++ {
		digest := sha512.Sum512([]byte{byte(seed)})
		// Most of these points lie outside the subgroup of prime order.
		first, firstErr := new(edwards25519.Point).SetBytes(digest[:32])
		second, secondErr := new(edwards25519.Point).SetBytes(digest[32:])
		if firstErr != nil || secondErr != nil {
			continue
		}
		long, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
		short, _ := edwards25519.NewScalar().SetCanonicalBytes(append(digest[:16:16], make([]byte, 16)...))
		one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
		combinations = append(combinations, []Combination{
			{[2]*edwards25519.Scalar{long, short}, [2]*edwards25519.Point{first, second}},
			{[2]*edwards25519.Scalar{long, short}, [2]*edwards25519.Point{nil, second}},
			{[2]*edwards25519.Scalar{long, long}, [2]*edwards25519.Point{first, new(edwards25519.Point).Negate(first)}},
			{[2]*edwards25519.Scalar{edwards25519.NewScalar().Negate(one), edwards25519.NewScalar()}, [2]*edwards25519.Point{first.Add(first, second), second}},
			{[2]*edwards25519.Scalar{short, long}, [2]*edwards25519.Point{edwards25519.NewIdentityPoint(), second}},
		}[len(combinations)%5])
	}
	expected := combinePortably(combinations)
	for _, kernel := range kernels {
		actual, err := combineInLanes(kernel, combinations)
		if err != nil {
			t.Fatalf("%s: %v", kernel.Name, err)
		}
		for index := range expected {
			if actual[index].Equal(&expected[index]) != 1 {
				t.Errorf("%s: combination %d is %x, expected %x", kernel.Name, index, actual[index].Bytes(), expected[index].Bytes())
			}
		}
	}
}
