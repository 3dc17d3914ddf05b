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
	// maxGap is the largest gap of a measured day.
	maxGap = 0.5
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

// estimateGaps returns the mean gaps of a slot's homes in rounds.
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
		fleetGap = roundGap(fleetGap, fleetGapSigmas*fleetSigma)
		gap, sigma := own.computeMean(segment)
		if math.Abs(gap-fleetGap) < groupGapSigmas*sigma {
			gap = fleetGap
		} else {
			gap = roundGap(gap, fleetGapSigmas*sigma)
		}
		result[segment] = gap
	}
	return result
}

// roundGap returns 0 or 1 if gap is within tolerance of the nearer one or beyond it, and otherwise gap.
func roundGap(gap, tolerance float64) float64 {
	if min(gap, 1-gap) < tolerance {
		return math.Round(min(max(gap, 0), 1))
	}
	return gap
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

// heatingSupplement has, for each hour, the signed distance from a home's fit to the one with weakHeatingPenalty. The latter is better in
// the home's own season, and worse in others. The distance has a direction that depends only on the home's gaps.
type heatingSupplement [hourCount]float64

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

// listDayGaps returns the gap of each of b.days, beyond the gap that all days have. Homes interpolate over that one. A segment whose
// gap lies between those of its neighbors has a step, as if histories started or ended on one day.
func (b *basis) listDayGaps(groupGaps *gaps) []float64 {
	getGap := func(segment int) float64 {
		if segment >= segmentCount {
			return 0 // a history of less than one segment has the latest days
		}
		return groupGaps[max(segment, 0)]
	}
	// getEdge returns the gap at the boundary of segment in direction -1 or 1. It is nearer to that of the side which varies less.
	getEdge := func(segment, direction int) float64 {
		own, neighbor := getGap(segment), getGap(segment+direction)
		ownChange, neighborChange := math.Abs(own-getGap(segment-direction)), math.Abs(neighbor-getGap(segment+2*direction))
		if ownChange == 0 {
			return own
		}
		return own + (neighbor-own)*ownChange/(ownChange+neighborChange)
	}
	dayGaps := make([]float64, len(b.days))
	for index := range dayGaps {
		segment := b.findSegment(index)
		gap, first, last := groupGaps[segment], getEdge(segment, -1), getEdge(segment, 1)
		if (first-gap)*(gap-last) > 0 {
			firstIndex, endIndex := (segment*len(b.days)+segmentCount-1)/segmentCount, ((segment+1)*len(b.days)+segmentCount-1)/segmentCount
			if position := (float64(index-firstIndex) + 0.5) / float64(endIndex-firstIndex); position < (gap-last)/(first-last) {
				gap = first
			} else {
				gap = last
			}
		}
		dayGaps[index] = gap
	}
	common := slices.Min(dayGaps)
	for index, gap := range dayGaps {
		if dayGaps[index] = 0; gap > common {
			dayGaps[index] = (gap - common) / (1 - common)
		}
	}
	return dayGaps
}

// listMeasuredDays returns the days for which enough homes have readings.
func (b *basis) listMeasuredDays(dayGaps []float64) (days []conditions) {
	for index, day := range b.days {
		if dayGaps[index] <= maxGap {
			days = append(days, day)
		}
	}
	return days
}
