package lattice

import (
	"math"

	"blindcohort/internal/crypto/lattice/internal/header"
)

// gateMargin is the number of sigmas that the count noise exceeds with probability below 2^-40.
const gateMargin = 7.1

// ReleaseThreshold returns the noised count, in meters, that a slot needs to pass the gate in a sum
// of contributorCount ciphertexts. If every upload has a valid proof, a slot with fewer than
// MinGroupSize distinct meters behind it, dishonest ones included, reaches it with probability below 2^-40.
func (p *Parameters) ReleaseThreshold(contributorCount int) float64 {
	inflation := min(p.spec.DishonestUploadBound, MinGroupSize-1) * p.GetCountMargin()
	return MinGroupSize + (float64(inflation)+float64(gateMargin*p.computeTotalSigma(contributorCount)))/float64(p.GetClipNorm())
}

// AreCountsPlausible reports whether contributorCount uploads with valid proofs can produce these
// noised counts. It detects garbage that a breached replica has admitted, but not counts that were
// moved from one slot to another.
func (p *Parameters) AreCountsPlausible(counts []int64, contributorCount int) bool {
	noiseBound, sum := header.TailFactor*p.computeTotalSigma(contributorCount), 0.0
	dishonestCount, margin := float64(p.spec.DishonestUploadBound), float64(p.GetCountMargin())
	for _, count := range counts {
		if sum += float64(count); float64(count) < -noiseBound-dishonestCount*margin {
			return false
		}
	}
	allowance := dishonestCount * float64(len(counts)) * (float64(p.GetClipNorm()) + margin)
	return sum <= float64(contributorCount)*float64(p.GetClipNorm())+noiseBound*math.Sqrt(float64(len(counts)))+allowance
}

func (p *Parameters) computeTotalSigma(contributorCount int) float64 {
	return p.GetNoiseSigma() * math.Sqrt(float64(contributorCount))
}
