package profiles

import (
	"math"
	"slices"

	"blindcohort/internal/learning/measurement"
)

// In a small group, the noise on one segment's gap is as large as a quarter of new homes. Those lack many consecutive segments, so the
// gaps of a result are tested and averaged over ranges of segments. journal/bugs/new-homes-of-a-small-group-were-missed.md has the numbers.

// The mean gap of a range counts from rangeGapSigmas standard deviations of its noise on. New homes have initial gaps from the first
// segment on. Those ranges are few, and count from prefixGapSigmas on. Noise alone exceeds either in about 1 of 300 groups.
const rangeGapSigmas, prefixGapSigmas = 4.5, 3.3

// fitGaps returns the mean gaps of a slot's homes in rounds, one of which must have released it.
func fitGaps(rounds []measurement.Round, slotIndex int) (result gaps) {
	own, fleet := sumGaps(rounds, slotIndex)
	if own.size == 0 {
		return result
	}
	for _, sum := range []*gapSum{&fleet, &own} {
		if sum.contradictsPart(&result, 0) {
			copy(result[:], sum.fitInitialGaps())
		}
		for _, offset := range []int{omittedOffset, imputedOffset} {
			if sum.contradictsPart(&result, offset) {
				for segment := offset; segment < offset+segmentCount; segment++ {
					result[segment] = sum.roundGap(segment)
				}
			}
		}
	}
	return result
}

// contradictsPart reports whether the noise cannot explain how s differs from the part of expected at offset, in some range of segments.
func (s *gapSum) contradictsPart(expected *gaps, offset int) bool {
	for first := offset; first < offset+segmentCount; first++ {
		difference, maxSigmas := 0.0, rangeGapSigmas
		if first == 0 {
			maxSigmas = prefixGapSigmas
		}
		for last := first; last < offset+segmentCount; last++ {
			gap, sigma := s.computeMean(last)
			if difference += gap - expected[last]; math.Abs(difference) >= maxSigmas*sigma*math.Sqrt(float64(last-first+1)) {
				return true
			}
		}
	}
	return false
}

// gapRange is the mean gap of length consecutive segments.
type gapRange struct{ gap, length float64 }

// fitInitialGaps returns gaps that do not increase. It averages adjacent ranges of segments until each step between them is beyond the noise.
func (s *gapSum) fitInitialGaps() (result []float64) {
	// Every home has readings in the last segment. It stays apart, because a gap that all segments have counts as none.
	lastGap, sigma := s.computeMean(segmentCount - 1)
	ranges := make([]gapRange, segmentCount-1)
	for segment := range ranges {
		gap, _ := s.computeMean(segment)
		ranges[segment] = gapRange{gap, 1}
	}
	for len(ranges) > 1 {
		stepSigmas := make([]float64, len(ranges)-1)
		for index, next := range ranges[1:] {
			stepSigmas[index] = (ranges[index].gap - next.gap) / (sigma * math.Sqrt(1/ranges[index].length+1/next.length))
		}
		index := slices.Index(stepSigmas, slices.Min(stepSigmas))
		if index < 0 || stepSigmas[index] >= fleetGapSigmas {
			break
		}
		first, second := ranges[index], ranges[index+1]
		length := first.length + second.length
		ranges = slices.Replace(ranges, index, index+2, gapRange{(first.gap*first.length + second.gap*second.length) / length, length})
	}
	for _, r := range ranges {
		result = append(result, slices.Repeat([]float64{roundWithinNoise(r.gap, sigma/math.Sqrt(r.length))}, int(r.length))...)
	}
	return append(result, min(roundWithinNoise(lastGap, sigma), result[len(result)-1]/2))
}
