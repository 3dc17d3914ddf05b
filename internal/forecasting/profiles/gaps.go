package profiles

import (
	"math"
	"slices"

	"blindcohort/internal/learning/measurement"
)

// A home fits only the hours for which it has readings, and uploads which parts of the period it lacks. From a group's mean of
// those, the estimate undoes the effect of the homes that lack a season, or else declares that season unmeasured.
// journal/profiles-of-short-histories.md says where the constants come from.

const (
	// segmentCount is the number of equal parts into which the measured days are divided.
	segmentCount = 13
	// gapAmplitude is the uploaded value for a segment without readings. It comes out of the norm of the coefficients, so a home
	// with all readings pays nothing for it.
	gapAmplitude = 0.15
	// maxGap is the largest gap of a measured segment. Correcting it doubles the noise there.
	maxGap = 0.5
	// correctionStepCount steps leave maxGap to the power of that count of the bias.
	correctionStepCount = 8
	// A round's gap counts from fleetGapSigmas standard deviations of its noise on. A group has its own if that is
	// groupGapSigmas of them away from the fleet's.
	fleetGapSigmas, groupGapSigmas = 2, 4
	// The ridge penalties of a home without readings. The slopes of heating and sunshine are the largest, so they are shrunk least.
	heatingPenalty, irradiancePenalty, responsePenalty, seasonPenalty = 0.0005, 0.005, 0.01, 3
)

// gaps holds the fraction of each segment's hours that have no reading.
type gaps [segmentCount]float64

// findSegment returns the segment of an index into b.days.
func (b *basis) findSegment(dayIndex int) int { return dayIndex * segmentCount / len(b.days) }

// computePenalties returns the ridge penalties of a fit that lacks missingFraction of the days. They pull a home's responses
// toward its group's. The constant has none, so the home keeps its own level on the missing days.
func computePenalties(missingFraction float64) *vector {
	penalties := newConstantVector(responsePenalty)
	penalties[0], penalties[heatingIndex], penalties[irradianceIndex] = 0, heatingPenalty, irradiancePenalty
	for column := range penalties {
		if penalties[column] *= math.Sqrt(missingFraction); column >= seasonIndex {
			penalties[column] += seasonPenalty * missingFraction * missingFraction
		}
	}
	return &penalties
}

// estimateGaps returns the mean gaps of a slot's homes in rounds, beyond the gap that all segments have. Homes interpolate over that one.
func estimateGaps(rounds []measurement.Round, slotIndex int) (result gaps) {
	var own, fleet gapSum
	for _, round := range rounds {
		for index, slot := range round.Slots {
			if fleet.addSlot(slot, round.NoiseSigma); index == slotIndex {
				own.addSlot(slot, round.NoiseSigma)
			}
		}
	}
	if own.size == 0 {
		return result
	}
	for segment := range result {
		fleetGap, fleetSigma := fleet.computeMean(segment)
		if fleetGap < fleetGapSigmas*fleetSigma {
			fleetGap = 0
		}
		gap, sigma := own.computeMean(segment)
		if math.Abs(gap-fleetGap) < groupGapSigmas*sigma {
			gap = fleetGap
		}
		result[segment] = min(max(gap, 0), 1)
	}
	common := slices.Min(result[:])
	for segment, gap := range result {
		if result[segment] = 0; gap > common {
			result[segment] = (gap - common) / (1 - common)
		}
	}
	return result
}

// gapSum pools the uploaded gaps of released slots.
type gapSum struct {
	sums           gaps
	size, variance float64
}

func (s *gapSum) addSlot(slot measurement.Slot, noiseSigma float64) {
	if len(slot.Mean) == ValueCount {
		for segment, value := range slot.Mean[gapOffset:] {
			s.sums[segment] += slot.Size * float64(value)
		}
		s.size, s.variance = s.size+slot.Size, s.variance+noiseSigma*noiseSigma
	}
}

func (s *gapSum) computeMean(segment int) (gap, noiseSigma float64) {
	return s.sums[segment] / (gapAmplitude * s.size), math.Sqrt(s.variance) / (gapAmplitude * s.size)
}

// gapClass is the share of a group's homes that lack the same segments, with the matrices of their fit.
type gapClass struct {
	share     float64
	penalties *vector
	factors   [hourCount]matrix
}

// listGapClasses assumes that a home which lacks a segment also lacks all segments with a larger gap, as histories of
// different lengths do. It omits the homes that lack only unmeasured segments.
func (b *basis) listGapClasses(groupGaps *gaps) (classes []gapClass) {
	previous := 0.0
	for _, gap := range slices.Compact(slices.Sorted(slices.Values(groupGaps[:]))) {
		if gap == 0 || gap > maxGap {
			continue
		}
		class, missingCount := gapClass{share: gap - previous}, 0
		for hour := range class.factors {
			class.factors[hour] = newIdentityMatrix()
		}
		for index := range b.days {
			if groupGaps[b.findSegment(index)] >= gap {
				missingCount++
				for hour := range class.factors {
					class.factors[hour].addOuterProduct(&b.regressors[index][hour], -1/float64(len(b.days)))
				}
			}
		}
		class.penalties = computePenalties(float64(missingCount) / float64(len(b.days)))
		for hour := range class.factors {
			class.factors[hour].factorize(class.penalties)
		}
		classes, previous = append(classes, class), gap
	}
	return classes
}

// correctForGaps replaces a group's mean deviation by the one that its homes would have uploaded without their gaps. A home
// with the Gram matrix G and the penalties P uploads d - inverse(G+P)*P*d instead of its true deviation d.
func (b *basis) correctForGaps(deviation *coefficients, groupGaps *gaps) {
	classes, uploaded := b.listGapClasses(groupGaps), *deviation
	for range correctionStepCount {
		next := uploaded
		for index := range classes {
			class := &classes[index]
			for hour, loss := range deviation {
				for column := range loss {
					loss[column] *= class.penalties[column]
				}
				class.factors[hour].solve(&loss)
				next[hour].addScaled(&loss, class.share)
			}
		}
		*deviation = next
	}
}

// listMeasuredDays returns the days for which enough homes have readings.
func (b *basis) listMeasuredDays(groupGaps *gaps) (days []conditions) {
	for index, day := range b.days {
		if groupGaps[b.findSegment(index)] <= maxGap {
			days = append(days, day)
		}
	}
	return days
}
