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

// Ring holds the NTT tables of one degree and modulus. It is immutable. The representation of
// transformed polynomials and of factors is specific to the implementation.
type Ring interface {
	// NewFactor prepares a public polynomial for repeated multiplication.
	NewFactor(coefficients []uint64) Factor
	// Transform replaces coefficients with their NTT.
	Transform(coefficients []uint64)
	// Multiply sets product to the coefficients of factor times the polynomial whose NTT is
	// transformed. product may be transformed itself.
	Multiply(product, transformed []uint64, factor Factor)
}

// Factor is the result of [Ring.NewFactor].
type Factor []uint64

// NewRing returns the fastest implementation for a power-of-two degree of at least 16 and a modulus
// from [FindPrime].
func NewRing(degree int, modulus uint64) Ring {
	return accelerateRing(newPortableRing(degree, modulus))
}

// portableRing uses Lattigo's NTT.
type portableRing struct{ subRing *ring.SubRing }

func newPortableRing(degree int, modulus uint64) portableRing {
	lattigoRing, err := ring.NewRing(degree, []uint64{modulus})
	if err != nil {
		panic(err) // unreachable for a modulus from FindPrime
	}
	return portableRing{subRing: lattigoRing.SubRings[0]}
}

func (r portableRing) NewFactor(coefficients []uint64) Factor {
	factor := slices.Clone(coefficients)
	r.subRing.NTT(factor, factor)
	r.subRing.MForm(factor, factor)
	return factor
}

func (r portableRing) Transform(coefficients []uint64) { r.subRing.NTT(coefficients, coefficients) }

func (r portableRing) Multiply(product, transformed []uint64, factor Factor) {
	r.subRing.MulCoeffsMontgomery(transformed, factor, product)
	r.subRing.INTT(product, product)
}

// Reduce maps a value in [-modulus, modulus) to [0, modulus) in constant time.
func Reduce(value int64, modulus uint64) uint64 { return uint64(value) + modulus&uint64(value>>63) }

// Add returns left + right modulo modulus in constant time. Both are in [0, modulus).
func Add(left, right, modulus uint64) uint64 { return Reduce(int64(left+right-modulus), modulus) }

// AddVector adds the first len(sum) elements of addend to sum, like [Add].
func AddVector(sum, addend []uint64, modulus uint64) {
	addend = addend[:len(sum)]
	for index := addVectorPrefix(sum, addend, modulus); index < len(sum); index++ {
		sum[index] = Add(sum[index], addend[index], modulus)
	}
}
