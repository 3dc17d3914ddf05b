// Package header is the public arithmetic of the threshold public-key layer, in
// Z_q[X]/(X^4096 + 1), where q is the product of two primes:
//
//	public key   b  = -a*s + e
//	ciphertext   c1 = a*u + e1,  c0 = b*u + e0 + scaled message
//	decryption   c0 + c1*s + flooding
//
// The message has CanaryCount zeros, then one count per slot, then each slot's body key with
// several key coefficients (lanes) in each message coefficient. Unused coefficients are not sent.
package header

import (
	"fmt"
	"math"

	"blindcohort/internal/crypto/lattice/internal/body"
)

// The committee. Package lattice documents these values.
const (
	CommitteeSize   = 100
	Threshold       = 20
	AgreementQuorum = 2*Threshold - 1
)

const (
	// Degree is the ring degree.
	Degree = 4096
	// CanaryCount is the number of zeros at the start of the message.
	CanaryCount = 16
	// MaxSlotCount is the number of slots that fit at four lanes per coefficient.
	MaxSlotCount = 16
	// MaxModulusBits is the largest modulus with 128-bit security for a ternary secret. The
	// Homomorphic Encryption Standard allows 109 bits, which the estimate in the tests just misses.
	MaxModulusBits = 108

	// SecretSigma is the sigma of one dealer's terms of s and of e. A malformed c1 can put either
	// into the canaries, so both must be too wide to guess.
	SecretSigma = 16
	// ErrorSigma is the sigma of e0 and e1.
	ErrorSigma = 3.2
	// FloodingFactor is one dealer's flooding sigma over the sigma of the decryption noise.
	FloodingFactor = 1 << 26
	// CanaryFloodingFactor replaces FloodingFactor on the canaries.
	CanaryFloodingFactor = 1 << 6

	// TailFactor is the number of sigmas that every bound on a sum of noise allows. A subgaussian
	// variable exceeds it with probability below 2^-51.
	TailFactor = 8.5

	// The low bits that are rounded away. Each choice roughly doubles the noise of its term.
	c1DroppedBits        = 4
	publicKeyDroppedBits = 9

	minModulusBits = 65 + publicKeyDroppedBits // a WideFormat has more than 64 bits
	maxC0Bits      = 62
)

// Sizing is the result of the noise analysis.
//
// Every platform must compute the same values. The analysis therefore uses only correctly rounded
// operations, and converts each product that is added to float64, which forbids fusing the two.
type Sizing struct {
	SlotCount     int
	MaxRosterSize int
	ModulusBits   int     // q is just below 2^ModulusBits
	C0Bits        int     // the counts and keys of c0 are rescaled to the modulus 2^C0Bits
	LaneCount     int     // key coefficients per message coefficient
	LaneRadix     int64   // odd; a lane is a balanced digit in this radix
	MessageBound  int64   // the largest magnitude of a summed message coefficient
	MessageScale  int64   // the multiplier of the message, modulo 2^C0Bits
	NoiseSigma    float64 // of a coefficient of e*u + e1*s + e0, summed over MaxRosterSize meters
}

// ComputeSizing returns the smallest header in which a sum of maxRosterSize ciphertexts decrypts,
// with summed counts of magnitude at most countBound.
func ComputeSizing(slotCount, maxRosterSize int, countBound float64) (Sizing, error) {
	s := Sizing{SlotCount: slotCount, MaxRosterSize: maxRosterSize, LaneCount: 2}
	for s.UsedLength() > Degree {
		s.LaneCount++
	}
	rosterSize := float64(maxRosterSize)
	s.LaneRadix = 2*int64(math.Ceil(TailFactor*body.KeySigma*math.Sqrt(rosterSize))) + 1
	messageRange := 1.0
	for range s.LaneCount {
		messageRange *= float64(s.LaneRadix)
	}
	messageRange = max(messageRange, 2*math.Ceil(countBound)+1)

	const (
		c1Variance        = ErrorSigma*ErrorSigma + (1<<(2*c1DroppedBits)+2)/12.0
		publicKeyVariance = Threshold*SecretSigma*SecretSigma + (1<<(2*publicKeyDroppedBits)+2)/12.0
		ternaryVariance   = 2.0 / 3
		meterVariance     = Degree*(Threshold*SecretSigma*SecretSigma*c1Variance+publicKeyVariance*ternaryVariance) +
			ErrorSigma*ErrorSigma
	)
	s.NoiseSigma = math.Sqrt(meterVariance * rosterSize)

	bestBitCount := math.MaxInt
	for c0Bits := 1; c0Bits <= maxC0Bits; c0Bits++ {
		scale := math.Floor(math.Ldexp(1, c0Bits) / messageRange)
		for modulusBits := minModulusBits; modulusBits <= MaxModulusBits; modulusBits++ {
			bitCount := Degree*modulusBits + s.UsedLength()*c0Bits
			if bitCount < bestBitCount && 2*s.computeErrorBound(modulusBits, c0Bits) < scale {
				bestBitCount = bitCount
				s.ModulusBits, s.C0Bits, s.MessageScale = modulusBits, c0Bits, int64(scale)
			}
		}
	}
	if s.ModulusBits == 0 {
		return Sizing{}, fmt.Errorf("SlotCount %d with MaxRosterSize %d does not fit a header with 128-bit security "+
			"(modulus of at most %d bits): reduce either", slotCount, maxRosterSize, MaxModulusBits)
	}
	s.MessageBound = int64(messageRange / 2)
	return s, nil
}

// computeErrorBound bounds the error of a decrypted coefficient, in units of q / 2^c0Bits.
func (s *Sizing) computeErrorBound(modulusBits, c0Bits int) float64 {
	const slack = 1.01 // covers the decryption noise and the distance from q to 2^modulusBits
	rosterSize := float64(s.MaxRosterSize)
	floodingSigma := math.Ldexp(slack*FloodingFactor*math.Sqrt(Threshold)*s.NoiseSigma, c0Bits-modulusBits)
	roundingVariance := rosterSize / 12
	truncationBias := math.Ldexp(2*rosterSize, c0Bits-64) // of Scheme.computeFraction
	return float64(TailFactor*math.Sqrt(float64(floodingSigma*floodingSigma)+roundingVariance)) + truncationBias + 1
}

// GateLength returns the number of canary and count coefficients, which start the message.
func (s *Sizing) GateLength() int { return CanaryCount + s.SlotCount }

// SlotLength returns the number of message coefficients that hold one slot's key.
func (s *Sizing) SlotLength() int { return (body.KeyLength + s.LaneCount - 1) / s.LaneCount }

// KeyOffset returns the index of the first message coefficient of slot's key.
func (s *Sizing) KeyOffset(slot int) int { return s.GateLength() + slot*s.SlotLength() }

// UsedLength returns the number of message coefficients.
func (s *Sizing) UsedLength() int { return s.KeyOffset(s.SlotCount) }

// CanaryBound returns the largest magnitude of a decrypted canary in an honest round.
func (s *Sizing) CanaryBound() uint64 {
	return uint64(TailFactor * math.Sqrt(1+Threshold*CanaryFloodingFactor*CanaryFloodingFactor) * s.NoiseSigma)
}

// CombinationCount returns the number of random linear combinations per prime that verify a deal.
//
// Shares that are not on one polynomial include Threshold+1 that are not. A dealer may choose any
// of the C(100, 21) < 2^71 such subsets after it sees the challenge, and each combination misses a
// given subset with probability 1/prime. The count keeps the union below 2^-128 per attempt.
func (s *Sizing) CombinationCount() int {
	const requiredBits = 128 + 71
	return requiredBits/(s.ModulusBits/2) + 1
}
