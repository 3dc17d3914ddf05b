package population

import (
	"math"
	"math/rand/v2"
)

// stream separates the random choices by purpose, so that a change to one key
// of a scenario does not alter the choices that do not depend on it.
type stream uint64

const (
	streamGroups stream = iota
	streamLinks
	streamDefects
	streamMeter
	streamRemoval
	streamDrift
	streamOnline
	streamArrival
	streamBurst
	streamDropout
	streamReboot
	streamRetries
	streamFault
	streamDishonest
)

// newRandom returns the generator for one index (a round, a meter) of a stream.
func (p *Population) newRandom(s stream, index int) *rand.Rand {
	key := mixBits(mixBits(p.scenario.Seed) ^ uint64(s)<<32 ^ uint64(index))
	return rand.New(rand.NewPCG(key, mixBits(key)))
}

// mixBits is one step of the SplitMix64 generator.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// sampleCount moves a uniform sample of count items, in random order, to the
// front of items and returns it.
func sampleCount[T any](random *rand.Rand, items []T, count int) []T {
	for index := range count {
		other := index + random.IntN(len(items)-index)
		items[index], items[other] = items[other], items[index]
	}
	return items[:count]
}

// sampleFraction is sampleCount for a fraction of items, rounded to nearest.
func sampleFraction[T any](random *rand.Rand, items []T, fraction float64) []T {
	return sampleCount(random, items, scaleCount(len(items), fraction))
}

func scaleCount(count int, fraction float64) int {
	return int(math.Round(float64(count) * fraction))
}

// drawIndex returns an index with probability proportional to its weight. At
// least one weight must be positive.
func drawIndex(random *rand.Rand, weights []float64) int {
	remainder, selected := random.Float64()*sumWeights(weights), 0
	for index, weight := range weights {
		if weight > 0 {
			if selected = index; remainder < weight {
				break
			}
			remainder -= weight
		}
	}
	return selected
}

func sumWeights(weights []float64) float64 {
	sum := 0.0
	for _, weight := range weights {
		sum += weight
	}
	return sum
}

// apportionCount splits count in proportion to shares. The parts sum to count,
// and each is its exact value rounded up or down.
func apportionCount(count int, shares []float64) []int {
	parts, sum := make([]int, len(shares)), sumWeights(shares)
	cumulativeShare, previousEnd := 0.0, 0
	for index, share := range shares {
		cumulativeShare += share
		end := scaleCount(count, cumulativeShare/sum)
		parts[index], previousEnd = end-previousEnd, end
	}
	return parts
}
