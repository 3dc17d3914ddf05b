package header

import (
	"math/bits"
	"sync"

	"github.com/tuneinsight/lattigo/v6/ring"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/internal/polynomial"
	"blindcohort/internal/crypto/lattice/internal/shamir"
	"blindcohort/internal/wire"
)

// PrimeCount is the number of prime factors of q.
const PrimeCount = 2

// Scheme holds the modulus, the public polynomial a and the encodings. It is immutable and safe for
// concurrent use.
type Scheme struct {
	Sizing
	Primes [PrimeCount]uint64 // in ascending order

	// The encodings of the parts of a ciphertext and of a sum.
	C1Format, C1SumFormat WideFormat
	CanaryFormat          ResidueFormat
	CountFormat           packing.Format
	KeyFormat             packing.Format // one slot

	// The encodings of the messages of key generation and decryption.
	PublicKeyFormat   WideFormat
	PieceFormat       ResidueFormat
	KeyShareFormat    ResidueFormat // s, then the flooding
	DealShareFormat   ResidueFormat // s, then the flooding, then one mask per combination
	CombinationFormat ResidueFormat // Threshold rows of CombinationCount values
	GateShareFormat   ResidueFormat

	constants [PrimeCount]primeConstants
	getTables func() *tables
}

type primeConstants struct {
	montgomery      uint64    // argument of ring.MRed
	barrett         [2]uint64 // floor(2^128 / prime), high word first
	cofactorInverse uint64    // the inverse of the other prime, in Montgomery form
	wordRadix       uint64    // 2^64 modulo the prime
}

// tables take milliseconds to compute, and callers that only validate or add do not need them.
type tables struct {
	rings  [PrimeCount]polynomial.Ring
	public Factor
}

// NewScheme returns the scheme whose public polynomial is derived from seed.
func NewScheme(seed wire.Digest, sizing Sizing) *Scheme {
	s := &Scheme{Sizing: sizing}
	s.Primes[1] = polynomial.FindPrime(1<<((s.ModulusBits+1)/2), Degree)
	s.Primes[0] = polynomial.FindPrime(min(1<<(s.ModulusBits/2), s.Primes[1]), Degree)
	for index, prime := range s.Primes {
		field, wordRadix := shamir.Field(prime), bits.Rem64(1, 0, prime)
		s.constants[index] = primeConstants{
			montgomery:      ring.GenMRedConstant(prime),
			barrett:         ring.GenBRedConstant(prime),
			cofactorInverse: field.Multiply(field.Invert(s.Primes[1-index]), wordRadix),
			wordRadix:       wordRadix,
		}
	}

	c1Bits := s.ModulusBits - c1DroppedBits
	s.C1Format = newWideFormat(c1Bits, c1DroppedBits)
	s.C1SumFormat = newWideFormat(c1Bits+bits.Len(uint(s.MaxRosterSize)), c1DroppedBits)
	s.CanaryFormat = s.NewResidueFormat(CanaryCount)
	s.CountFormat = packing.NewFormat(s.SlotCount, s.C0Bits)
	s.KeyFormat = packing.NewFormat(s.SlotLength(), s.C0Bits)
	s.PublicKeyFormat = newWideFormat(s.ModulusBits-publicKeyDroppedBits, publicKeyDroppedBits)
	s.PieceFormat = s.NewResidueFormat(Degree)
	s.KeyShareFormat = s.NewResidueFormat(Degree + s.UsedLength())
	s.DealShareFormat = s.NewResidueFormat(Degree + s.UsedLength() + s.CombinationCount())
	s.CombinationFormat = s.NewResidueFormat(Threshold * s.CombinationCount())
	s.GateShareFormat = s.NewResidueFormat(s.GateLength())

	s.getTables = sync.OnceValue(func() *tables {
		stream := keystream.New(wire.Hash("lattice header polynomial", &seed))
		t, coefficients := new(tables), make([]uint64, Degree)
		for index, prime := range s.Primes {
			t.rings[index] = polynomial.NewRing(Degree, prime)
			stream.FillUniform(coefficients, prime)
			t.public[index] = t.rings[index].NewFactor(coefficients)
		}
		return t
	})
	return s
}

// Factor is a polynomial modulo q that is prepared for multiplication.
type Factor [PrimeCount]polynomial.Factor

// PublicFactor returns the public polynomial a.
func (s *Scheme) PublicFactor() Factor { return s.getTables().public }

// NewFactor returns the factor with the given coefficients.
func (s *Scheme) NewFactor(coefficients Residues) (factor Factor) {
	for index, ring := range s.getTables().rings {
		factor[index] = ring.NewFactor(coefficients[index])
	}
	return factor
}

// Transform replaces coefficients with their NTT.
func (s *Scheme) Transform(coefficients Residues) {
	for index, ring := range s.getTables().rings {
		ring.Transform(coefficients[index])
	}
}

// Multiply sets product to the coefficients of factor times the polynomial whose NTT is
// transformed. product may be transformed itself.
func (s *Scheme) Multiply(product, transformed Residues, factor Factor) {
	for index, ring := range s.getTables().rings {
		ring.Multiply(product[index], transformed[index], factor[index])
	}
}

// composeInteger returns element index of values as an integer in [0, q), in constant time.
func (s *Scheme) composeInteger(values *Residues, index int) (high, low uint64) {
	first, second, constants := values[0][index], values[1][index], &s.constants[1]
	digit := ring.MRed(second+s.Primes[1]-first, constants.cofactorInverse, s.Primes[1], constants.montgomery)
	high, low = bits.Mul64(digit, s.Primes[0])
	low, carry := bits.Add64(low, first, 0)
	return high + carry, low
}

// computeFraction returns element index of values times 2^64/q, less an error in [0, 2), modulo
// 2^64, in constant time.
func (s *Scheme) computeFraction(values *Residues, index int) (fraction uint64) {
	for primeIndex := range PrimeCount {
		constants := &s.constants[primeIndex]
		numerator := ring.MRedLazy(values[primeIndex][index], constants.cofactorInverse, s.Primes[primeIndex], constants.montgomery)
		high, _ := bits.Mul64(numerator, constants.barrett[1])
		fraction += high + numerator*constants.barrett[0]
	}
	return fraction
}
