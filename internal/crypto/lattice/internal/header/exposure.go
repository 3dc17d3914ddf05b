package header

import "math"

// A breached replica can admit a c1 with an arbitrary error. Decryption then discloses that error
// times the key, under the flooding. At each of the Degree frequencies of the ring, this is one noisy
// linear equation in the honest dealer's secrets. The frequency is exposed if the equation has more
// than ExposureGain times the sigma of the flooding; otherwise the secret keeps a sigma of about
// SecretSigma / ExposureGain there. docs/spec/accounting.md has the whole argument.
const (
	// ExposureGain is the gain from which a frequency counts as fully disclosed.
	ExposureGain = 16
	// dimensionsPerBit is the lattice dimension that 128-bit security needs per bit of the modulus
	// above the secrets' geometric mean sigma, which is 2^remainingSigmaBits.
	dimensionsPerBit   = 38.4
	remainingSigmaBits = 2
)

// GetExposureLimit returns the number of exposed frequencies that leave the key 128-bit security, if
// they are generic. A coset of frequencies would split the key into small lattice problems, but such an
// error makes the canaries independent, and fails them.
func (s *Sizing) GetExposureLimit() int {
	return Degree - int(math.Ceil(dimensionsPerBit*float64(s.ModulusBits-remainingSigmaBits)))
}

// ComputeExposureProbability bounds the probability that all canaries pass an error that exposes
// more than GetExposureLimit frequencies.
//
// The canaries are consecutive values of a stationary Gaussian process. Given the first j, the next
// has the variance of the best monic prediction polynomial of degree j. Such a polynomial is small on
// few frequencies, because a fraction w of the unit circle has a capacity of at least sin(pi w / 2).
func (s *Sizing) ComputeExposureProbability() float64 {
	probability := 1.0
	for j := range min(CanaryCount, s.GetExposureLimit()) {
		fraction := float64(s.GetExposureLimit()-j) / Degree
		sigma := ExposureGain * FloodingFactor * s.NoiseSigma *
			math.Sqrt(fraction/float64(2*j+1)) * math.Pow(math.Sin(math.Pi*fraction/2), float64(j))
		probability *= min(1, 2*float64(s.GetCanaryBound())/(sigma*math.Sqrt(2*math.Pi)))
	}
	return probability
}
