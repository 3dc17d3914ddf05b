package multiscalar

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

// generateTerms returns points of any order, with scalars of many lengths and with extreme digits.
func generateTerms(seed byte, termCount int) []Term {
	source := rand.NewChaCha8([32]byte{seed})
	random, terms := rand.New(source), make([]Term, termCount)
	for index := range terms {
		term := &terms[index]
		for isValid := false; !isValid; {
			_, _ = source.Read(term.Point[:])
			_, err := new(edwards25519.Point).SetBytes(term.Point[:])
			isValid = err == nil
		}
		wide := make([]byte, 64)
		scalar := wide[:[]int{0, 1, 16, 16, 17, 31, 64, 64}[random.IntN(8)]]
		if _, _ = source.Read(scalar); random.IntN(3) == 0 {
			copy(scalar, bytes.Repeat([]byte{[]byte{0x77, 0x88, 0xff}[random.IntN(3)]}, len(scalar)))
		}
		_, _ = term.Scalar.SetUniformBytes(wide)
	}
	return terms
}

// checkAgainstDefinition compares every implementation with one library multiplication per term.
func checkAgainstDefinition(t *testing.T, terms []Term) {
	t.Helper()
	newSubtotals := func() []edwards25519.Point {
		return slices.Repeat([]edwards25519.Point{*edwards25519.NewGeneratorPoint()}, 2)
	}
	expected, expectedSubtotals, expectedErr := edwards25519.NewIdentityPoint(), newSubtotals(), error(nil)
	for index := range terms {
		point, err := new(edwards25519.Point).SetBytes(terms[index].Point[:])
		if err != nil {
			expectedErr = ErrInvalidPoint
			break
		}
		if terms[index].Subtotal = (index + 1) % 3; terms[index].Subtotal > 0 {
			expectedSubtotals[index%3].Add(&expectedSubtotals[index%3], point)
		}
		expected.Add(expected, point.ScalarMult(&terms[index].Scalar, point))
	}
	implementations := map[string]func([]Term, []edwards25519.Point) (*edwards25519.Point, error){"portable": sumPortably, "default": SumWithSubtotals}
	for _, kernel := range kernels {
		implementations[kernel.Name] = func(terms []Term, subtotals []edwards25519.Point) (*edwards25519.Point, error) {
			return sumInBuckets(kernel, terms, subtotals)
		}
	}
	for name, sumTerms := range implementations {
		subtotals := newSubtotals()
		actual, err := sumTerms(terms, subtotals)
		if !errors.Is(err, expectedErr) || err == nil && actual.Equal(expected)&subtotals[0].Equal(&expectedSubtotals[0])&subtotals[1].Equal(&expectedSubtotals[1]) != 1 {
			t.Fatalf("%s: a sum of %d terms differs from its definition, with error %v; expected the error %v", name, len(terms), err, expectedErr)
		}
	}
}

func TestSumOfPointsMatchesDefinition(t *testing.T) {
	expected, encodings := edwards25519.NewIdentityPoint(), [][32]byte(nil)
	for _, term := range generateTerms(2, pointChunkLength+20) {
		if actual, err := SumPoints(encodings); err != nil || actual.Equal(expected) != 1 {
			t.Fatalf("the sum of %d points differs from its definition, with error %v", len(encodings), err)
		}
		if _, err := SumPoints(append(encodings, [32]byte{2})); !errors.Is(err, ErrInvalidPoint) {
			t.Fatalf("error is %v for an invalid point at index %d, expected ErrInvalidPoint", err, len(encodings))
		}
		point, _ := new(edwards25519.Point).SetBytes(term.Point[:])
		expected, encodings = expected.Add(expected, point), append(encodings, term.Point)
	}
}

// A replica admits a record by SumTerms, and verifiers on other processors add it with SumPoints. If any two disagreed
// about an encoding, one meter could keep its range from being attested.
func TestNonCanonicalEncodingsAreDecodedEqually(t *testing.T) {
	var nearPrime [32]byte
	copy(nearPrime[:], bytes.Repeat([]byte{0xff}, len(nearPrime)))
	for _, encoding := range [][32]byte{{}, nearPrime} {
		for index := range 40 { // y is from 0 to 19, or from p - 1 to 2^255 - 1, with either sign of x
			point := encoding
			point[0], point[31] = point[0]^byte(index/2), point[31]&0x7f|byte(index%2)<<7
			checkAgainstDefinition(t, []Term{{Scalar: *newScalar(3), Point: point}})
		}
	}
}

func TestSumMatchesDefinition(t *testing.T) {
	for termCount := range 40 {
		checkAgainstDefinition(t, generateTerms(byte(termCount), termCount))
	}
	for termCount, windowBits := 1, minWindowBits; windowBits <= maxWindowBits; termCount++ {
		if chooseWindowBits(termCount) == windowBits {
			terms := generateTerms(0, termCount)
			terms[0].Scalar.Negate(newScalar(1)) // the largest scalar
			checkAgainstDefinition(t, terms)
			windowBits++
		}
	}
}

func newScalar(value byte) *edwards25519.Scalar {
	scalar, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{value}, make([]byte, 31)...))
	return scalar
}

func TestInvalidPointIsFoundInEveryLane(t *testing.T) {
	for index := range 21 {
		terms := generateTerms(1, 21)
		terms[index].Point = [32]byte{2}
		if _, err := SumTerms(terms); err == nil {
			t.Fatalf("the invalid point of term %d is accepted", index)
		}
		checkAgainstDefinition(t, terms)
	}
}

// FuzzDecoding has seeds for every y from p - 1 to 2^255 - 1 and for its canonical form, with both signs.
func FuzzDecoding(f *testing.F) {
	for _, signBit := range []byte{0, 0x80} {
		for y := range byte(20) {
			f.Add(append(append([]byte{y}, make([]byte, 30)...), signBit))
			f.Add(append(append([]byte{0xec + y}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f|signBit))
		}
	}
	f.Fuzz(func(t *testing.T, encoding []byte) {
		terms := []Term{{Scalar: *newScalar(1)}}
		copy(terms[0].Point[:], encoding)
		checkAgainstDefinition(t, terms)
	})
}

func BenchmarkSum(b *testing.B) {
	for _, termCount := range []int{3, 5, 8, 12, 16, 96, 1536} {
		terms := generateTerms(0, termCount)
		b.Run(fmt.Sprint("portable/", termCount), func(b *testing.B) {
			for b.Loop() {
				_, _ = sumPortably(terms, nil)
			}
		})
		for _, kernel := range kernels {
			b.Run(fmt.Sprint(kernel.Name, "/", termCount), func(b *testing.B) {
				for b.Loop() {
					_, _ = sumInBuckets(kernel, terms, nil)
				}
			})
		}
	}
}
