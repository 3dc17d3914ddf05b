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
	minVectorTermCount = 16
	// portableChunkLength limits the library's memory, about 2 KB per term. Longer chunks are no faster.
	portableChunkLength = 96
)

// Term is a scalar times a point. Like [edwards25519.Point.SetBytes], this package accepts the
// non-canonical encodings of a point.
type Term struct {
	Scalar edwards25519.Scalar
	Point  [32]byte
}

var kernels = vectorfield.ListKernels()

// SumTerms returns the sum of terms, or [ErrInvalidPoint]. Scalars below 2^128 take half the time.
func SumTerms(terms []Term) (*edwards25519.Point, error) {
	if len(kernels) == 0 || len(terms) < minVectorTermCount {
		return sumPortably(terms)
	}
	return sumInLanes(kernels[0], terms)
}

func sumPortably(terms []Term) (*edwards25519.Point, error) {
	total := edwards25519.NewIdentityPoint()
	for chunk := range slices.Chunk(terms, portableChunkLength) {
		scalars, points := make([]*edwards25519.Scalar, len(chunk)), make([]*edwards25519.Point, len(chunk))
		for index := range chunk {
			point, err := new(edwards25519.Point).SetBytes(chunk[index].Point[:])
			if err != nil {
				return nil, ErrInvalidPoint
			}
			scalars[index], points[index] = &chunk[index].Scalar, point
		}
		total.Add(total, new(edwards25519.Point).VarTimeMultiScalarMult(scalars, points))
	}
	return total, nil
}
