// Package body is the public arithmetic of the symmetric layer. Block j of a slot is encrypted as
// a_j*key + noise + update in Z_q[X]/(X^1024 + 1), where q is a power of two.
package body

import (
	"sync"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/wire"
)

const (
	// Degree is the ring degree and the length of a block.
	Degree = 1024

	// KeyLength is the number of random key coefficients; the other 8 are zero. That lets 8 keys
	// fit in the header at two per coefficient, with the counts and the canaries.
	KeyLength = 1016

	// KeySigma and MinNoiseSigma are sqrt(2) and 2 times the sigma of 3.2 that the security
	// estimate assumes. The surplus covers the disclosure of the summed key and the summed noise.
	KeySigma      = 4.6
	MinNoiseSigma = 6.4

	// MaxModulusBits is the largest modulus with 128-bit security.
	MaxModulusBits = 26

	// Products are computed over the integers, in a prime field large enough not to reduce them.
	// For a sum of 2^22 keys, a coefficient of the product has a sigma of 2^42.4.
	productBits = 50
)

var (
	getProductModulus = sync.OnceValue(func() uint64 { return polynomial.FindPrime(1<<productBits, Degree) })
	getRing           = sync.OnceValue(func() polynomial.Ring { return polynomial.NewRing(Degree, getProductModulus()) })
)

// Scheme holds the public polynomials a_j. It is immutable and safe for concurrent use.
type Scheme struct {
	// Format encodes one slot.
	Format packing.Format

	getFactors func() []polynomial.Factor
}

// NewScheme returns the scheme for slots of dimension values modulo 2^modulusBits.
func NewScheme(seed wire.Digest, dimension, modulusBits int) *Scheme {
	return &Scheme{
		Format: packing.NewFormat(dimension, modulusBits),
		getFactors: sync.OnceValue(func() []polynomial.Factor {
			stream := keystream.New(wire.Hash("lattice body polynomials", &seed))
			factors := make([]polynomial.Factor, (dimension+Degree-1)/Degree)
			coefficients := make([]uint64, Degree)
			for block := range factors {
				stream.FillUniform(coefficients, 1<<modulusBits)
				for index, value := range coefficients {
					coefficients[index] = polynomial.Reduce(int64(value)-1<<(modulusBits-1), getProductModulus())
				}
				factors[block] = getRing().NewFactor(coefficients)
			}
			return factors
		}),
	}
}

// Scratch is the working memory of [Scheme.ComputeMask]. It retains data derived from the key.
type Scratch struct{ key, product [Degree]uint64 }

// ComputeMask sets mask, which has one element per value of a slot, to the concatenation of the
// products a_j*key, in two's complement. It runs in constant time.
func (s *Scheme) ComputeMask(mask []uint64, key *[KeyLength]int32, scratch *Scratch) {
	ring, modulus := getRing(), getProductModulus()
	for index, value := range key {
		scratch.key[index] = polynomial.Reduce(int64(value), modulus)
	}
	clear(scratch.key[KeyLength:])
	ring.Transform(scratch.key[:])
	for block, factor := range s.getFactors() {
		ring.Multiply(scratch.product[:], scratch.key[:], factor)
		blockMask := mask[block*Degree : min((block+1)*Degree, len(mask))]
		for index, value := range scratch.product[:len(blockMask)] {
			blockMask[index] = value - modulus&uint64(int64(modulus/2-value)>>63)
		}
	}
}
