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
	// The ridge penalties of a home without readings, on the responses to weather and weekday and on the annual harmonics.
	responsePenalty, seasonPenalty = 0.01, 3
	// weakHeatingPenalty replaces responsePenalty for the heating degrees in a [heatingSupplement].
	weakHeatingPenalty = 0.0005
)

// gaps holds the fraction of each segment's hours that have no reading.
type gaps [segmentCount]float64

// findSegment returns the segment of an index into b.days.
func (b *basis) findSegment(dayIndex int) int { return dayIndex * segmentCount / len(b.days) }

// computePenalties returns the ridge penalties of a fit that lacks missingFraction of the days. They pull a home's responses
// toward its group's. The constant has none, so the home keeps its own level on the missing days.
func computePenalties(missingFraction, heatingPenalty float64) *vector {
	penalties := newConstantVector(responsePenalty)
	penalties[0], penalties[heatingIndex] = 0, heatingPenalty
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
		for segment, value := range slot.Mean[gapOffset:supplementOffset] {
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

// newGapClass returns the class of the homes that lack the segments with a gap of at least minGap.
func (b *basis) newGapClass(groupGaps *gaps, minGap, heatingPenalty float64) (class gapClass) {
	for hour := range class.factors {
		class.factors[hour] = newIdentityMatrix()
	}
	missingCount := 0
	for index := range b.days {
		if groupGaps[b.findSegment(index)] >= minGap {
			missingCount++
			for hour := range class.factors {
				class.factors[hour].addOuterProduct(&b.regressors[index][hour], -1/float64(len(b.days)))
			}
		}
	}
	class.penalties = computePenalties(float64(missingCount)/float64(len(b.days)), heatingPenalty)
	for hour := range class.factors {
		class.factors[hour].factorize(class.penalties)
	}
	return class
}

// listGapClasses assumes that a home which lacks a segment also lacks all segments with a larger gap, as histories of
// different lengths do. It omits the homes that lack only unmeasured segments.
func (b *basis) listGapClasses(groupGaps *gaps, heatingPenalty float64) (classes []gapClass) {
	previous := 0.0
	for _, gap := range slices.Compact(slices.Sorted(slices.Values(groupGaps[:]))) {
		if gap > 0 && gap <= maxGap {
			class := b.newGapClass(groupGaps, gap, heatingPenalty)
			class.share, previous = gap-previous, gap
			classes = append(classes, class)
		}
	}
	return classes
}

// heatingSupplement has, for each hour, the signed distance from a home's fit to the one with weakHeatingPenalty. The latter is better in
// the home's own season, and worse in others. The distance has a direction that depends only on the home's gaps.
type heatingSupplement [hourCount]float64

// addSupplement moves deviation to the mean of the fits with weakHeatingPenalty, in the direction of the homes that have the measured days.
func (b *basis) addSupplement(deviation *coefficients, supplement *heatingSupplement, groupGaps *gaps) {
	class := b.newGapClass(groupGaps, math.Nextafter(maxGap, 1), responsePenalty)
	for hour, distance := range supplement {
		direction := vector{heatingIndex: 1}
		class.factors[hour].solve(&direction)
		deviation[hour].addScaled(&direction, distance/math.Sqrt(direction.computeDot(&direction)))
	}
}

// fitHour replaces the right side of a home's regression by its solution, and returns that hour of its [heatingSupplement].
func fitHour(gram *matrix, rightSide *vector, missingFraction float64) (distance float64) {
	weakGram, difference := *gram, *rightSide
	gram.factorize(computePenalties(missingFraction, responsePenalty))
	gram.solve(rightSide)
	weakGram.factorize(computePenalties(missingFraction, weakHeatingPenalty))
	weakGram.solve(&difference)
	difference.addScaled(rightSide, -1)
	return math.Copysign(math.Sqrt(difference.computeDot(&difference)), difference[heatingIndex])
}

// correctForGaps replaces a group's mean deviation by the one that its homes would have uploaded without their gaps. A home
// with the Gram matrix G and the penalties P uploads d - inverse(G+P)*P*d instead of its true deviation d.
func (b *basis) correctForGaps(deviation *coefficients, supplement *heatingSupplement, groupGaps *gaps) {
	heatingPenalty := responsePenalty
	if slices.Max(groupGaps[:]) > maxGap { // only the homes' own seasons get a forecast
		heatingPenalty = weakHeatingPenalty
		b.addSupplement(deviation, supplement, groupGaps)
	}
	classes, uploaded := b.listGapClasses(groupGaps, heatingPenalty), *deviation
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
