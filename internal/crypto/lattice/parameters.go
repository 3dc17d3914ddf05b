// Package lattice defines the parameters of the two-layer ring-LWE encryption and every operation
// on it that needs no secret: validating and adding ciphertexts, combining public-key pieces, and
// decoding totals from the committee's decryption shares.
//
// Start with [Derive]. Meters encrypt with package encrypt, and key holders use package keyshare.
// docs/cryptography.md specifies the construction and the formats.
package lattice

import (
	"fmt"
	"math"
	"math/bits"

	"blindcohort/internal/crypto/lattice/internal/body"
	"blindcohort/internal/crypto/lattice/internal/header"
)

const (
	// CommitteeSize is the number of key holders in a round.
	CommitteeSize = header.CommitteeSize
	// Threshold is the number of shares that determine the key. It is also the number of deals, so
	// that Threshold-1 colluding members leave one honest dealer.
	Threshold = header.Threshold
	// AgreementQuorum is the number of decryption shares that must agree. They include Threshold
	// honest ones, which determine the result.
	AgreementQuorum = header.AgreementQuorum
	// MinGroupSize is the smallest number of contributors whose total may be released.
	MinGroupSize = 200

	// MaxSlotCount bounds Spec.SlotCount. More than 8 slots fit only with smaller rosters.
	MaxSlotCount = header.MaxSlotCount
	// MaxDimension bounds Spec.Dimension.
	MaxDimension = 100_000
	// RosterSizeLimit bounds Spec.MaxRosterSize.
	RosterSizeLimit = 4_000_000

	// gateMargin is the number of sigmas that the count noise exceeds with probability below 2^-40.
	gateMargin = 7.1

	// A rotated update of norm C has coordinates with a sigma of C / sqrt(Dimension). The
	// coordinate bound is coordinateSigmas times that.
	coordinateSigmas   = 4
	minCoordinateBound = 8
	maxCoordinateBound = 1 << 15
)

// Spec is the unvalidated input of [Derive].
type Spec struct {
	Seed           [32]byte // determines the public polynomials
	SlotCount      int
	Dimension      int // values per slot
	MaxRosterSize  int // the largest RosterSize of the task
	RosterSize     int // the largest number of ciphertexts in this round's sum
	StolenKeyBound int // contributors who may add no noise

	NoiseMultiplier   float64 // the least sigma of the honest noise on a total, over ClipNorm
	MinUploadFraction float64 // of RosterSize
}

// Parameters is a validated parameter set. It is immutable and safe for concurrent use.
//
// The header, the pieces, the public key and the deals do not depend on Spec.RosterSize.
type Parameters struct {
	spec         Spec
	quantization quantization
	header       *header.Scheme
	body         *body.Scheme
}

// Derive returns the parameters for spec. It refuses a spec that would have less than 128-bit
// security, or a probability above 2^-30 that an honest round overflows or decrypts incorrectly.
// The result builds tables on first use, so callers should reuse it.
func Derive(spec Spec) (*Parameters, error) {
	if err := spec.validate(); err != nil {
		return nil, err
	}
	largest, err := spec.chooseQuantization(spec.MaxRosterSize)
	if err != nil {
		return nil, err
	}
	actual, err := spec.chooseQuantization(spec.RosterSize)
	if err != nil {
		return nil, err
	}
	// The count bound is not quite monotonic in the roster size, hence the factor of 2.
	sizing, err := header.ComputeSizing(spec.SlotCount, spec.MaxRosterSize, 2*largest.countBound)
	if err != nil {
		return nil, err
	}
	if actual.countBound > float64(sizing.MessageBound) {
		return nil, fmt.Errorf("RosterSize %d with StolenKeyBound %d needs noise that could overflow the counts: "+
			"magnitude %.0f, limit %d", spec.RosterSize, spec.StolenKeyBound, actual.countBound, sizing.MessageBound)
	}
	return &Parameters{
		spec:         spec,
		quantization: actual,
		header:       header.NewScheme(spec.Seed, sizing),
		body:         body.NewScheme(spec.Seed, spec.Dimension, bits.Len64(uint64(actual.totalBound))+1),
	}, nil
}

func (s Spec) validate() error {
	for _, field := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"SlotCount", s.SlotCount, 1, MaxSlotCount},
		{"Dimension", s.Dimension, 1, MaxDimension},
		{"MaxRosterSize", s.MaxRosterSize, 1, RosterSizeLimit},
		{"RosterSize", s.RosterSize, 1, s.MaxRosterSize},
		{"StolenKeyBound", s.StolenKeyBound, 0, RosterSizeLimit},
	} {
		if field.value < field.minimum || field.value > field.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", field.name, field.value, field.minimum, field.maximum)
		}
	}
	if !(s.NoiseMultiplier > 0) || math.IsInf(s.NoiseMultiplier, 1) {
		return fmt.Errorf("NoiseMultiplier is %g, expected a finite positive value", s.NoiseMultiplier)
	}
	if !(s.MinUploadFraction > 0 && s.MinUploadFraction <= 1) {
		return fmt.Errorf("MinUploadFraction is %g, expected more than 0 and at most 1", s.MinUploadFraction)
	}
	return nil
}

// quantization is the integer scale of the updates and the noise for one roster size. Like
// header.Sizing, it is computed without fused or approximate floating-point operations.
type quantization struct {
	minContributorCount, clipNorm, coordinateBound int
	noiseSigma                                     float64
	totalBound, countBound                         float64 // the largest magnitudes of the noised sums
}

// chooseQuantization returns the coarsest scale whose privacy noise is enough as the ring-LWE
// error. If the body modulus cannot hold that scale, it returns the finest one that it can hold,
// with more noise than privacy requires.
func (s Spec) chooseQuantization(rosterSize int) (quantization, error) {
	const roundingSlack = 1e-9 // keeps a product such as 0.07 * 100 from rounding up to 8
	minContributorCount := int(math.Ceil(float64(s.MinUploadFraction*float64(rosterSize)) - roundingSlack))
	honestCount := minContributorCount - s.StolenKeyBound
	if honestCount < 1 {
		return quantization{}, fmt.Errorf("StolenKeyBound %d leaves no honest contributor: MinUploadFraction %g of a roster of %d is %d",
			s.StolenKeyBound, s.MinUploadFraction, rosterSize, minContributorCount)
	}

	var chosen quantization
	for coordinateBound := minCoordinateBound; coordinateBound <= maxCoordinateBound; coordinateBound++ {
		clipNorm := math.Floor(float64(coordinateBound) * math.Sqrt(float64(s.Dimension)) / coordinateSigmas)
		privacySigma := s.NoiseMultiplier * clipNorm / math.Sqrt(float64(honestCount))
		noiseSigma := max(privacySigma, body.MinNoiseSigma)
		noiseBound := math.Ceil(header.TailFactor * noiseSigma * math.Sqrt(float64(rosterSize)))
		totalBound := float64(int64(rosterSize)*int64(coordinateBound)) + noiseBound
		if totalBound >= 1<<(body.MaxModulusBits-1) {
			break
		}
		chosen = quantization{
			minContributorCount: minContributorCount, clipNorm: int(clipNorm), coordinateBound: coordinateBound,
			noiseSigma: noiseSigma, totalBound: totalBound, countBound: float64(int64(rosterSize)*int64(clipNorm)) + noiseBound,
		}
		if privacySigma >= body.MinNoiseSigma {
			break
		}
	}
	if chosen.clipNorm == 0 {
		return quantization{}, fmt.Errorf("a roster of %d with NoiseMultiplier %g and Dimension %d needs a body modulus above "+
			"%d bits, the limit for 128-bit security", rosterSize, s.NoiseMultiplier, s.Dimension, body.MaxModulusBits)
	}
	return chosen, nil
}

// Spec returns the argument of [Derive].
func (p *Parameters) Spec() Spec { return p.spec }

// ClipNorm returns the largest L2 norm of an update. It is also a contributor's count.
func (p *Parameters) ClipNorm() int { return p.quantization.clipNorm }

// CoordinateBound returns the largest magnitude of a value of an update.
func (p *Parameters) CoordinateBound() int { return p.quantization.coordinateBound }

// NoiseSigma returns the sigma of the noise that one meter adds to every value and count.
func (p *Parameters) NoiseSigma() float64 { return p.quantization.noiseSigma }

// MinContributorCount returns the number of ciphertexts below which a sum has too little noise.
func (p *Parameters) MinContributorCount() int { return p.quantization.minContributorCount }

// ReleaseThreshold returns the noised count, in meters, that a slot needs to pass the gate in a sum
// of contributorCount ciphertexts. A group below MinGroupSize reaches it with probability < 2^-40.
func (p *Parameters) ReleaseThreshold(contributorCount int) float64 {
	return MinGroupSize + gateMargin*p.computeTotalSigma(contributorCount)/float64(p.ClipNorm())
}

// AreCountsPlausible reports whether contributorCount honest meters can produce these noised counts.
// A ciphertext with garbage in its count coefficients would otherwise carry thin slots past the gate.
func (p *Parameters) AreCountsPlausible(counts []int64, contributorCount int) bool {
	noiseBound, sum := header.TailFactor*p.computeTotalSigma(contributorCount), 0.0
	for _, count := range counts {
		if sum += float64(count); float64(count) < -noiseBound {
			return false
		}
	}
	return sum <= float64(contributorCount)*float64(p.ClipNorm())+noiseBound*math.Sqrt(float64(len(counts)))
}

func (p *Parameters) computeTotalSigma(contributorCount int) float64 {
	return p.NoiseSigma() * math.Sqrt(float64(contributorCount))
}

// HeaderScheme returns the arithmetic of the public-key layer, for the subpackages of lattice.
func (p *Parameters) HeaderScheme() *header.Scheme { return p.header }

// BodyScheme returns the arithmetic of the symmetric layer, for the subpackages of lattice.
func (p *Parameters) BodyScheme() *body.Scheme { return p.body }
