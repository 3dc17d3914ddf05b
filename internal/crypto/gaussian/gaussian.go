// Package gaussian samples the discrete Gaussian distribution on the integers in constant time.
//
// A sigma of at most 24 takes one lookup in an alias table with 88-bit probabilities. A larger one
// is a convolution: x = 4*y + z, where z has sigma 12 and y is sampled recursively with the rest of
// the variance. Each table lookup adds less than 2^-79 to the statistical distance from the ideal
// distribution. No branch and no memory address depends on a random value.
package gaussian

import (
	"fmt"
	"math/big"
	"sync"

	"blindcohort/internal/crypto/keystream"
)

const (
	// MinSigma and MaxSigma bound the argument of [NewSampler].
	MinSigma = 1
	MaxSigma = 1 << 58

	maxTableSigma = 24

	// Given x = radix*y + z, the conditional sigma of y is at least
	// digitSigma * sqrt(1 - (digitSigma/maxTableSigma)^2) / radix = 2.59, so the distribution of x
	// is within a factor 1 + 2^-187 of a discrete Gaussian (Peikert's convolution theorem).
	digitSigma = 12
	radix      = 4

	// chunkLength samples take one read from the stream.
	chunkLength = 10 * blockLength
)

var getDigitTable = sync.OnceValue(func() *aliasTable {
	return newAliasTable(newFloat(digitSigma * digitSigma))
})

// Sampler draws x with probability proportional to exp(-x^2 / (2 sigma^2)). It is immutable and
// safe for concurrent use.
type Sampler struct {
	sigma      float64
	leading    *aliasTable // the most significant term of the convolution
	digitCount int         // the number of terms after it
}

// NewSampler returns the sampler for sigma. It panics unless MinSigma <= sigma <= MaxSigma.
func NewSampler(sigma float64) *Sampler {
	if !(sigma >= MinSigma && sigma <= MaxSigma) {
		panic(fmt.Sprintf("gaussian: sigma %g is outside [%d, 2^58]", sigma, MinSigma))
	}
	sampler := &Sampler{sigma: sigma}
	variance := newFloat(sigma)
	variance.Mul(variance, variance)
	for variance.Cmp(big.NewFloat(maxTableSigma*maxTableSigma)) > 0 {
		variance.Sub(variance, big.NewFloat(digitSigma*digitSigma))
		variance.Quo(variance, big.NewFloat(radix*radix))
		sampler.digitCount++
	}
	sampler.leading = newAliasTable(variance)
	return sampler
}

// Sigma returns the argument of [NewSampler].
func (s *Sampler) Sigma() float64 { return s.sigma }

// Fill overwrites samples with independent draws. Their magnitude is below 20 sigma + 16, which T
// must be able to represent. The result depends only on stream, not on the platform.
func Fill[T int32 | int64](s *Sampler, stream *keystream.Stream, samples []T) {
	var buffer [chunkLength]int32
	for len(samples) > 0 {
		chunk := samples[:min(len(samples), chunkLength)]
		samples = samples[len(chunk):]
		blockCount := (len(chunk) + blockLength - 1) / blockLength
		blocks, terms := buffer[:blockCount*blockLength], buffer[:len(chunk)]

		s.leading.sampleBlocks(blocks, stream.Next(blockCount*blockRandomSize))
		for index, term := range terms {
			chunk[index] = T(term)
		}
		for range s.digitCount {
			getDigitTable().sampleBlocks(blocks, stream.Next(blockCount*blockRandomSize))
			for index, term := range terms {
				chunk[index] = radix*chunk[index] + T(term)
			}
		}
	}
}
