package readings

import (
	"cmp"
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"slices"
)

const (
	// maxJitterSeconds is the largest deviation from an interval's bound that is corrected.
	maxJitterSeconds = 5 * 60
	// jitterSampleCount is the number of timestamps from which the interval and its phase are estimated.
	jitterSampleCount = 2048
	// minPatternStepCount is the number of steps from which their distribution counts as evidence.
	minPatternStepCount = 13
)

// removeJitter moves the timestamps of a logger that polls a little early or late to the bounds of their intervals.
// It moves none if over one in twenty fits no bound, as when the logger drifts. The samples are sorted.
func (c *collector) removeJitter(m *meter) error {
	interval := int64(secondsPerHour)
	for _, ch := range m.channels {
		switch steps := sampleSteps(ch.samples); {
		case len(steps) == 0:
		case ch.samples[0].intervalMinutes != 0:
			return nil
		case len(steps) >= minPatternStepCount && steps[len(steps)/2] <= sameTimeSeconds && c.Values != Cumulative:
			return fmt.Errorf("line %d: the readings are %d seconds apart, expected at least a minute; export longer intervals, or for a register pass --values cumulative",
				ch.samples[0].line, steps[len(steps)/2])
		default:
			interval = min(interval, estimateInterval(steps))
		}
	}
	interval = cmp.Or(int64(c.IntervalMinutes)*60, interval)
	sampleCount, misfitCount := 0, 0
	return c.applyMeterStages(m, func(ch *channel) error {
		sampleCount += len(ch.samples)
		misfitCount += visitJitter(ch.samples, interval, func(*sample, int64) {})
		return nil
	}, func(ch *channel) error {
		return c.resolveInclusiveEnds(ch, int32(interval/60), len(ch.samples)*len(m.channels) >= sampleCount)
	}, func(ch *channel) error {
		if misfitCount*minRowsPerSkippedRow <= sampleCount && hasJitter(ch.samples) {
			visitJitter(ch.samples, interval, (*sample).setSecond)
			return c.sortSamples(ch)
		}
		return nil
	})
}

// resolveInclusiveEnds handles timestamps in the last second or minute before an interval's bound. Only a channel
// with at least its share of the rows, as isMajor says, can show that the file has such timestamps.
func (c *collector) resolveInclusiveEnds(ch *channel, intervalMinutes int32, isMajor bool) error {
	if c.Values == Cumulative || c.Timestamps == IntervalStart {
		return nil
	}
	count := 0
	for index := range ch.samples {
		s := &ch.samples[index]
		isLastMinute := s.second == 0 && (s.minute+1)%5 == 0 && intervalMinutes%5 == 0
		if s.second == -1 || isLastMinute && (s.minute+1)%min(intervalMinutes, 15) == 0 {
			count++
		}
		if isLastMinute && c.Timestamps == IntervalEnd {
			s.minute++
		}
	}
	if c.Timestamps == "" && isMajor && 10*count > 9*len(ch.samples) {
		return fmt.Errorf("line %d: timestamps such as 00:59 or 00:59:59 seem to be the ends of their intervals; pass --timestamps end or --timestamps start", ch.samples[0].line)
	}
	return nil
}

// visitJitter calls visit with each sample that is near a bound and with that bound, and returns the number of the
// others. Evenly spaced whole minutes have no jitter.
func visitJitter(samples []sample, interval int64, visit func(s *sample, bound int64)) (misfitCount int) {
	if !hasJitter(samples) {
		return 0
	}
	tolerance, minDistance := min(interval/4, maxJitterSeconds), interval/2
	if interval <= 2*60 {
		tolerance, minDistance = interval*2/5, 0
	}
	phase := estimatePhase(samples, interval)
	// A phase near a quarter of an hour is the logger's mean delay. Any other is the meter's own schedule.
	bound := roundToMultiple(phase, min(interval, 15*60))
	if max(phase-bound, bound-phase) > tolerance {
		bound = roundToMultiple(phase, 60)
	}
	previous := int64(math.MinInt32)
	for index := 0; index < len(samples); {
		second, end := samples[index].getSecond(), index+1
		for end < len(samples) && samples[end].getSecond() == second {
			end++
		}
		start := roundToMultiple(second-phase, interval)
		isNear := func(other int64) bool {
			return max(other-second, second-other) < minDistance || roundToMultiple(other-phase, interval) == start
		}
		isCrowded := isNear(previous) || end < len(samples) && isNear(samples[end].getSecond())
		if deviation := second - phase - start; max(deviation, -deviation) <= tolerance && !isCrowded {
			for ; index < end; index++ {
				visit(&samples[index], start+bound)
			}
		}
		previous, index, misfitCount = second, end, misfitCount+end-index
	}
	return misfitCount
}

func hasJitter(samples []sample) bool {
	var previousStep int32
	for index := 1; index < len(samples); index++ {
		step := samples[index].minute - samples[index-1].minute
		if samples[index].second != 0 || step%5 != 0 && previousStep != 0 && step != previousStep {
			return true
		}
		if step != 0 {
			previousStep = step
		}
	}
	return samples[0].second != 0
}

// sampleSteps returns some of the nonzero steps between the samples, in seconds and sorted.
func sampleSteps(samples []sample) (steps []int64) {
	for index := 1; index < len(samples); index += 1 + len(samples)/jitterSampleCount {
		if step := samples[index].getSecond() - samples[index-1].getSecond(); step > 0 {
			steps = append(steps, step)
		}
	}
	slices.Sort(steps)
	return steps
}

// estimateInterval returns the valid interval nearest to the median step, in seconds, or a fraction of
// it that many steps have.
func estimateInterval(steps []int64) int64 {
	interval := int64(roundInterval(steps[len(steps)/2])) * 60
	for _, fraction := range []int64{60, 5 * 60, 10 * 60, 15 * 60, 30 * 60} {
		low, _ := slices.BinarySearch(steps, fraction*3/4)
		high, _ := slices.BinarySearch(steps, fraction*5/4)
		if interval%fraction == 0 && high-low >= minPatternStepCount {
			return fraction
		}
	}
	return interval
}

// computeMeanPhase returns the mean of the timestamps modulo interval, each as a point on the unit circle.
func computeMeanPhase(samples []sample, interval int64) complex128 {
	var sum, count complex128
	random := rand.New(rand.NewPCG(0, 0)) // A constant stride could be a multiple of a drift's period.
	for index := 0; index < len(samples); index += 1 + random.IntN(1+len(samples)/jitterSampleCount*2) {
		sum += cmplx.Rect(1, 2*math.Pi*float64(samples[index].getSecond()%interval)/float64(interval))
		count++
	}
	return sum / count
}

// estimatePhase returns the circular mean of the timestamps modulo interval. It prefers late to early.
func estimatePhase(samples []sample, interval int64) int64 {
	phase := int64(math.Round(cmplx.Phase(computeMeanPhase(samples, interval)) / (2 * math.Pi) * float64(interval)))
	if phase < -interval/4 {
		phase += interval
	}
	return phase
}

func roundToMultiple(value, step int64) int64 {
	return int64(math.Round(float64(value)/float64(step))) * step
}
