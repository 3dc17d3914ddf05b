package keyshare

import (
	"slices"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/shamir"
)

// sharing is a vector of polynomials modulo q, which it evaluates at one member after the other.
type sharing struct {
	primes      [header.PrimeCount]uint64
	differences [header.PrimeCount]shamir.Differences
	point       int
}

// newSharing returns length polynomials of the given degree that are zero.
func newSharing(scheme *header.Scheme, length, degree int) *sharing {
	s := &sharing{primes: scheme.Primes}
	for primeIndex := range s.differences {
		s.differences[primeIndex] = slices.Collect(slices.Chunk(make([]uint64, length*(degree+1)), length))
	}
	return s
}

// getDifferences returns the forward differences of one order at the current point, without copying
// them. Those of order 0 are the values.
func (s *sharing) getDifferences(order int) header.Residues {
	return header.Residues{s.differences[0][order], s.differences[1][order]}
}

// sample replaces the polynomials with uniform ones, at point 0.
func (s *sharing) sample(stream *keystream.Stream) {
	s.point = 0
	for primeIndex, prime := range s.primes {
		for _, row := range s.differences[primeIndex] {
			stream.FillUniform(row, prime)
		}
	}
}

// interpolate sets the polynomials, at point 0, from their values. The caller has stored those at point j in
// place of the differences of order j.
func (s *sharing) interpolate() {
	s.point = 0
	for primeIndex, prime := range s.primes {
		shamir.Field(prime).ConvertToDifferences(s.differences[primeIndex])
	}
}

// advanceTo moves forward to point and returns the values there, which are valid until the next call.
func (s *sharing) advanceTo(point int) header.Residues {
	for ; s.point < point; s.point++ {
		for primeIndex, prime := range s.primes {
			shamir.Field(prime).Advance(s.differences[primeIndex])
		}
	}
	return s.getDifferences(0)
}

func (s *sharing) erase() {
	for order := range s.differences[0] {
		s.getDifferences(order).Erase()
	}
}
