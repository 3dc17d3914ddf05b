package profiles

import (
	"math"
	"slices"

	"blindcohort/internal/learning/measurement"
)

// A home fits only the hours for which it has readings, and uploads which parts of the period it lacks. From a group's mean of
// those, the estimate derives the days that each share of the homes has, and the seasons that are unmeasured.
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
	// Noise alone takes one of the gaps beyond fleetGapSigmas in most measurements. A part of [gaps] therefore counts only if the
	// squares of its positive gaps add up to minGapChiSquare variances, which noise does with a probability of about 0.001.
	minGapChiSquare = 25
)

// The three parts of [gaps] start at 0, omittedOffset and imputedOffset.
const omittedOffset, imputedOffset, gapCount = segmentCount, 2 * segmentCount, 3 * segmentCount

// gaps holds the fractions of each segment's hours that precede a home's first day, that its projection omits after that, and that it has imputed.
// Kept apart, the first two show whether the homes that lack the latest days are those that lack the earliest.
type gaps [gapCount]float64

// dayGaps holds three gaps for each of basis.days: the share of a group's homes whose readings start later, the share of the others
// that lack the day, and the share of all homes that have started and omit it.
type dayGaps struct{ initial, later, omitted []float64 }

// findSegment returns the segment of an index into b.days.
func (b *basis) findSegment(dayIndex int) int { return dayIndex * segmentCount / len(b.days) }

// sumGaps pools the gaps of one slot in rounds, and those of all slots.
func sumGaps(rounds []measurement.Round, slotIndex int) (own, fleet gapSum) {
	for _, round := range rounds {
		for index, slot := range round.Slots {
			if fleet.addSlot(slot, round.NoiseSigma); index == slotIndex {
				own.addSlot(slot, round.NoiseSigma)
			}
		}
	}
	return own, fleet
}

// estimateGaps returns the gaps of the profile from which a slot's homes deviate in the next round. Stored records depend on
// its rule. Results have the more accurate [fitGaps].
func estimateGaps(rounds []measurement.Round, slotIndex int) (result gaps) {
	own, fleet := sumGaps(rounds, slotIndex)
	if own.size == 0 {
		return result
	}
	for segment := range result {
		result[segment] = fleet.roundGap(segment)
		if gap, sigma := own.computeMean(segment); math.Abs(gap-result[segment]) >= groupGapSigmas*sigma {
			result[segment] = own.roundGap(segment)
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
		for segment, value := range slot.Mean[gapOffset:probeOffset] {
			s.sums[segment] += slot.Size * float64(value)
		}
		s.size, s.variance = s.size+slot.Size, s.variance+noiseSigma*noiseSigma
	}
}

func (s *gapSum) computeMean(segment int) (gap, noiseSigma float64) {
	return s.sums[segment] / (gapAmplitude * s.size), math.Sqrt(s.variance) / (gapAmplitude * s.size)
}

// roundGap returns the mean gap of segment, or the nearer of 0 and 1 if the noise explains the difference.
func (s *gapSum) roundGap(segment int) float64 {
	var chiSquare float64
	for offset := range segmentCount {
		if gap, sigma := s.computeMean(segment - segment%segmentCount + offset); gap > 0 {
			chiSquare += gap * gap / (sigma * sigma)
		}
	}
	if chiSquare < minGapChiSquare {
		return 0
	}
	return roundWithinNoise(s.computeMean(segment))
}

func roundWithinNoise(gap, noiseSigma float64) float64 {
	if min(gap, 1-gap) < fleetGapSigmas*noiseSigma {
		return math.Round(min(max(gap, 0), 1))
	}
	return gap
}

// listDayGaps spreads the gaps of the segments over their days. See [basis.interpolateGaps] for rampFraction.
func (b *basis) listDayGaps(groupGaps *gaps, rampFraction float64) dayGaps {
	initial, later, omitted := slices.Clone(groupGaps[:omittedOffset]), make([]float64, segmentCount), groupGaps[omittedOffset:imputedOffset]
	var laterGap float64
	for segment, initialGap := range slices.Backward(initial) {
		if initialGap <= maxGap { // The quotient of an unmeasured segment is mostly noise.
			laterGap = min((omitted[segment]+groupGaps[imputedOffset+segment])/(1-initialGap), 1)
		}
		later[segment] = laterGap
	}
	initial = append(initial, 0) // Every history starts before the period ends.
	return dayGaps{b.interpolateGaps(initial, rampFraction), b.interpolateGaps(later, rampFraction), b.interpolateGaps(omitted, rampFraction)}
}

// interpolateGaps returns the gap of each of b.days, beyond the gap that all days have. A segment whose gap lies between those of
// its neighbors has a step, as if histories started or ended on one day. The step is a ramp over rampFraction of the days that fit the segment.
func (b *basis) interpolateGaps(segmentGaps []float64, rampFraction float64) []float64 {
	getGap := func(segment int) float64 { return segmentGaps[min(max(segment, 0), len(segmentGaps)-1)] }
	// getEdge returns the gap at the boundary of segment in direction -1 or 1. It is nearer to that of the side which varies less.
	getEdge := func(segment, direction int) float64 {
		own, neighbor := getGap(segment), getGap(segment+direction)
		ownChange, neighborChange := math.Abs(own-getGap(segment-direction)), math.Abs(neighbor-getGap(segment+2*direction))
		if ownChange == 0 {
			return own
		}
		return own + (neighbor-own)*ownChange/(ownChange+neighborChange)
	}
	result := make([]float64, len(b.days))
	for index := range result {
		segment := b.findSegment(index)
		gap, first, last := segmentGaps[segment], getEdge(segment, -1), getEdge(segment, 1)
		if (first-gap)*(gap-last) > 0 {
			firstIndex, endIndex := (segment*len(b.days)+segmentCount-1)/segmentCount, ((segment+1)*len(b.days)+segmentCount-1)/segmentCount
			position, stepPosition := (float64(index-firstIndex)+0.5)/float64(endIndex-firstIndex), (gap-last)/(first-last)
			rampWidth := max(2*rampFraction*min(stepPosition, 1-stepPosition), math.SmallestNonzeroFloat32)
			switch progress := 0.5 + (position-stepPosition)/rampWidth; {
			case progress <= 0:
				gap = first
			case progress >= 1:
				gap = last
			default:
				gap = first + progress*(last-first)
			}
		}
		result[index] = gap
	}
	common := slices.Min(result)
	for index, gap := range result {
		if result[index] = 0; gap > common {
			result[index] = (gap - common) / (1 - common)
		}
	}
	return result
}

// listMeasuredDays returns the days for which enough homes have readings.
func (b *basis) listMeasuredDays(gaps dayGaps) (days []conditions) {
	for index, day := range b.days {
		if (1-gaps.initial[index])*(1-gaps.later[index]) >= 1-maxGap {
			days = append(days, day)
		}
	}
	return days
}
