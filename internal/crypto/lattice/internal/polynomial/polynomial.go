// Package polynomial multiplies in Z_p[X]/(X^n + 1) with the number-theoretic transform (NTT).
// A polynomial is a slice of n coefficients in [0, p).
package polynomial

import (
	"slices"

	"github.com/tuneinsight/lattigo/v6/ring"
)

// FindPrime returns the largest prime below limit that is 1 modulo 2*degree. limit is a multiple of
// 2*degree, or one more than a multiple.
func FindPrime(limit uint64, degree int) uint64 {
	step := 2 * uint64(degree)
	candidate := limit - limit%step + 1 - step
	for !ring.IsPrime(candidate) {
		candidate -= step
	}
	return candidate
}

// Ring holds the NTT tables of one degree and modulus. It is immutable.
type Ring struct {
	subRing *ring.SubRing
}

// NewRing returns the ring for a power-of-two degree and a modulus from [FindPrime].
func NewRing(degree int, modulus uint64) *Ring {
	lattigoRing, err := ring.NewRing(degree, []uint64{modulus})
	if err != nil {
		panic(err) // unreachable for a modulus from FindPrime
	}
	return &Ring{subRing: lattigoRing.SubRings[0]}
}

// Factor is a polynomial prepared for repeated multiplication. It is immutable.
type Factor struct {
	transformed []uint64 // in Montgomery form
}

// NewFactor returns the factor with the given coefficients.
func (r *Ring) NewFactor(coefficients []uint64) Factor {
	transformed := slices.Clone(coefficients)
	r.subRing.NTT(transformed, transformed)
	r.subRing.MForm(transformed, transformed)
	return Factor{transformed: transformed}
}

// Transform replaces coefficients with their NTT.
func (r *Ring) Transform(coefficients []uint64) { r.subRing.NTT(coefficients, coefficients) }

// Multiply sets product to the coefficients of factor times the polynomial whose NTT is
// transformed. product may be transformed itself.
func (r *Ring) Multiply(product, transformed []uint64, factor Factor) {
	r.subRing.MulCoeffsMontgomery(transformed, factor.transformed, product)
	r.subRing.INTT(product, product)
}

// Reduce maps a value in [-modulus, modulus) to [0, modulus) in constant time.
func Reduce(value int64, modulus uint64) uint64 { return uint64(value) + modulus&uint64(value>>63) }

// Add returns left + right modulo modulus in constant time. Both are in [0, modulus).
func Add(left, right, modulus uint64) uint64 { return Reduce(int64(left+right-modulus), modulus) }
