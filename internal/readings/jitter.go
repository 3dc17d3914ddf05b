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

func (s *sample) getSecond() int64 {
	return int64(s.minute)*60 + int64(s.second)
}

// removeJitter moves the timestamps of a logger that polls a little early or late to the bounds of their
// intervals. The samples are sorted. Evenly spaced whole minutes stay as they are.
func (c *collector) removeJitter(ch *channel) error {
	samples := ch.samples
	if samples[0].intervalMinutes != 0 || !hasJitter(samples) {
		return nil
	}
	steps := sampleSteps(samples)
	if len(steps) >= minPatternStepCount && steps[len(steps)/2] <= 30 {
		return fmt.Errorf("line %d: the readings are %d seconds apart, expected at least a minute; export longer intervals, or for a register pass --values cumulative",
			samples[0].line, steps[len(steps)/2])
	}
	interval := cmp.Or(int64(c.IntervalMinutes)*60, estimateInterval(steps))
	if step := findDriftingStep(samples, steps, estimateInterval(steps)); step != 0 {
		// A much longer interval would skip many rows, and a much shorter one would repeat them.
		if samples[0].isPower && 10*step >= 9*interval && step <= 2*interval {
			return c.resampleDriftingPower(ch, step, interval)
		}
		c.addWarning(WarningInference, samples[0].line, "the rows are about %d seconds apart and drift against the intervals, so hours may be missing; log at fixed times", step)
	}
	tolerance, minDistance := min(interval/4, maxJitterSeconds), interval/2
	if interval <= 2*60 {
		tolerance, minDistance = interval/2, 0
	}
	phase := estimatePhase(samples, interval)
	// A phase near a quarter of an hour is the logger's mean delay. Any other is the meter's own schedule.
	bound := roundToMultiple(phase, min(interval, 15*60))
	if max(phase-bound, bound-phase) > tolerance {
		bound = roundToMultiple(phase, 60)
	}
	previous := int64(math.MinInt32)
	for index := 0; index < len(samples); {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		second, end := samples[index].getSecond(), index+1
		for end < len(samples) && samples[end].getSecond() == second {
			end++
		}
		isCrowded := second-previous < minDistance || end < len(samples) && samples[end].getSecond()-second < minDistance
		start := roundToMultiple(second-phase, interval)
		if deviation := second - phase - start; max(deviation, -deviation) <= tolerance && !isCrowded {
			for ; index < end; index++ {
				samples[index].minute = int32((start + bound) / 60)
			}
		}
		previous, index = second, end
	}
	return nil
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
	if len(steps) == 0 {
		return 60
	}
	median, interval := steps[len(steps)/2], int64(60)
	for candidate := int64(60); candidate <= 3600; candidate += 60 {
		if isValidInterval(int(candidate/60)) && median > (interval+candidate)/2 {
			interval = candidate
		}
	}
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
