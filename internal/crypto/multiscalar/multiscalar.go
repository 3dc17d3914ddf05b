// Package multiscalar decodes many points of edwards25519 and sums their multiples. That is nearly all the
// work of verifying signatures in a batch. The running time depends on the input, which must be public.
package multiscalar

import (
	"errors"
	"slices"

	"filippo.io/edwards25519"

	"blindcohort/internal/crypto/vectorfield"
)

// ErrInvalidPoint means that the encoding of a [Term] is not that of a curve point.
var ErrInvalidPoint = errors.New("invalid encoding of an edwards25519 point")

const (
	// minVectorTermCount is the number of terms from which the vector code repays its doublings.
	minVectorTermCount = 8
	// portableChunkLength limits the library's memory, about 2 KB per term. Longer chunks are no faster.
	portableChunkLength = 96
	// pointChunkLength limits the memory of [SumPoints].
	pointChunkLength = 256
)

// Term is a scalar times a point. Like [edwards25519.Point.SetBytes], this package accepts the
// non-canonical encodings of a point.
type Term struct {
	Scalar edwards25519.Scalar
	Point  [32]byte
	// Subtotal is zero, or one more than the index of the subtotal to which the point itself is added.
	Subtotal int
}

var kernels = vectorfield.ListKernels()

// SumTerms returns the sum of terms, or [ErrInvalidPoint]. Scalars below 2^128 take half the time.
func SumTerms(terms []Term) (*edwards25519.Point, error) { return SumWithSubtotals(terms, nil) }

// SumWithSubtotals is [SumTerms], and also adds each point to its subtotal, which saves decoding it again. After
// an error, the subtotals are unspecified.
func SumWithSubtotals(terms []Term, subtotals []edwards25519.Point) (*edwards25519.Point, error) {
	if len(kernels) == 0 || len(terms) < minVectorTermCount {
		return sumPortably(terms, subtotals)
	}
	return sumInBuckets(kernels[0], terms, subtotals)
}

// SumPoints returns the sum of the encoded points, or [ErrInvalidPoint].
func SumPoints(encodings [][32]byte) (*edwards25519.Point, error) {
	terms, subtotals := make([]Term, 0, min(len(encodings), pointChunkLength)), []edwards25519.Point{*edwards25519.NewIdentityPoint()}
	for chunk := range slices.Chunk(encodings, pointChunkLength) {
		terms = terms[:0]
		for _, encoding := range chunk {
			terms = append(terms, Term{Point: encoding, Subtotal: 1})
		}
		if _, err := SumWithSubtotals(terms, subtotals); err != nil {
			return nil, err
		}
	}
	return &subtotals[0], nil
}

func sumPortably(terms []Term, subtotals []edwards25519.Point) (*edwards25519.Point, error) {
	total := edwards25519.NewIdentityPoint()
	for chunk := range slices.Chunk(terms, portableChunkLength) {
		scalars, points := make([]*edwards25519.Scalar, 0, len(chunk)), make([]*edwards25519.Point, 0, len(chunk))
		for index := range chunk {
			term := &chunk[index]
			point, err := new(edwards25519.Point).SetBytes(term.Point[:])
			if err != nil {
				return nil, ErrInvalidPoint
			}
			if term.Subtotal != 0 {
				subtotals[term.Subtotal-1].Add(&subtotals[term.Subtotal-1], point)
			}
			if term.Scalar != (edwards25519.Scalar{}) {
				scalars, points = append(scalars, &term.Scalar), append(points, point)
			}
		}
		if len(scalars) > 0 {
			total.Add(total, new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points))
		}
	}
	return total, nil
}
