package readings

import (
	"cmp"
	"math"
	"slices"
)

const (
	// resampledMinutes is the interval of an irregular register, unless the options give one.
	resampledMinutes = 15
	// A longer step than maxActiveSeconds is an outage, unless it adds so little that the register was
	// idle: at most minIdleLimitKWh, or twice the mean of the shorter steps.
	maxActiveSeconds = 60 * 60
	minIdleLimitKWh  = 0.5
	// maxRampSeconds bounds the samples that one step yields. Before that period the register is constant.
	maxRampSeconds = minutesPerDay * 60
)

// resampleRegister replaces the readings of a register that is logged whenever it changes, or much more
// often than once per interval, with its values at the intervals' bounds. The samples are sorted.
func (c *collector) resampleRegister(ch *channel) error {
	minutes := cmp.Or(c.IntervalMinutes, resampledMinutes)
	c.addWarning(WarningInference, ch.samples[0].line, "the register's timestamps follow no interval, so it is interpolated every %d minutes", minutes)
	if ch.removeMissingReadings(); len(ch.samples) == 0 {
		return nil
	}
	samples := c.removeDropouts(ch)
	ch.samples, ch.isResampled, ch.edges.mayBeIdle = nil, true, mayOmitIdleReadings(samples)
	interval, idleLimitKWh := int64(minutes)*60, computeIdleLimit(samples)
	samples = c.extendRegister(samples, int32(minutes))
	// The first bound after a jump is omitted, so that subtractRegisters finds a gap.
	omittedBound := int64(math.MinInt64)
	// A logger may poll more often than its sensor updates, so an increase can date from the start of the previous change.
	jumpLimitKW, changeSecond := computeJumpLimit(samples), int64(0)
	for index := 1; index < len(samples); index++ {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		start, end := &samples[index-1], &samples[index]
		step, kWh := end.getSecond()-start.getSecond(), end.value-start.value
		accumulationSeconds := end.getSecond() - changeSecond
		if kWh != 0 {
			changeSecond = start.getSecond()
		}
		if step == 0 || kWh < 0 || step > maxActiveSeconds && kWh > idleLimitKWh {
			continue
		}
		offset, rampSeconds := int64(c.getLocalOffset(start))*60, min(step, maxRampSeconds)
		if computeStepKW(kWh, step) > maxRegisterKW || computeStepKW(kWh, accumulationSeconds) > jumpLimitKW {
			omittedBound = (end.getSecond()+offset+interval-1)/interval*interval - offset
			continue
		}
		rampStart := end.getSecond() - rampSeconds
		for bound := (start.getSecond()+offset+interval-1)/interval*interval - offset; bound <= end.getSecond(); bound += max(1, (rampStart-bound)/interval) * interval {
			s := *start
			s.minute, s.second, s.intervalMinutes = int32(bound/60), 0, uint8(minutes)
			s.value += kWh * float64(max(0, bound-rampStart)) / float64(rampSeconds)
			if last := len(ch.samples) - 1; bound == omittedBound || last >= 0 && ch.samples[last].minute == s.minute {
				continue
			}
			if c.sampleCount++; c.sampleCount > maxSampleCount {
				return errTooManyValues
			}
			ch.samples = append(ch.samples, s)
		}
	}
	if last := len(ch.samples) - 1; last >= 0 { // An outage beside the outer readings has a sample on one side only.
		ch.edges.startsMissing = ch.edges.startsMissing || ch.samples[0].getSecond()-samples[0].getSecond() > interval
		ch.edges.endsMissing = ch.edges.endsMissing || samples[len(samples)-1].getSecond()-ch.samples[last].getSecond() > interval
	}
	return nil
}

// computeStepKW averages over at least a minute, because a coarse register adds a whole unit in any step.
func computeStepKW(kWh float64, seconds int64) float64 {
	return kWh * 3600 / float64(max(seconds, 60))
}

// computeJumpLimit returns the power in kW above which a step of a register is an outlier.
func computeJumpLimit(samples []sample) float64 {
	totalKWh, totalSeconds := 0.0, int64(0)
	for index := 1; index < len(samples); index++ {
		step, kWh := samples[index].getSecond()-samples[index-1].getSecond(), samples[index].value-samples[index-1].value
		if kWh >= 0 && step <= maxActiveSeconds && computeStepKW(kWh, step) <= maxRegisterKW {
			totalKWh, totalSeconds = totalKWh+kWh, totalSeconds+step
		}
	}
	return computeOutlierLimit(computeStepKW(totalKWh, totalSeconds))
}

// extendRegister repeats the outer readings up to an interval further out, as long as the logger wrote other
// registers. The intervals that contain those readings would otherwise lack their energy.
func (c *collector) extendRegister(samples []sample, intervalMinutes int32) []sample {
	if len(c.changeMinutes) == 0 || len(samples) == 0 {
		return samples
	}
	first, last := samples[0], samples[len(samples)-1]
	if minute := max(first.minute-intervalMinutes, c.changeMinutes[0]); minute < first.minute {
		first.minute, first.second = minute, 0
	}
	if minute := min(last.minute+intervalMinutes, c.changeMinutes[len(c.changeMinutes)-1]); minute > last.minute {
		last.minute, last.second = minute, 0
	}
	return append(slices.Insert(samples, 0, first), last)
}

// computeIdleLimit returns the largest increase in kWh with which a register can end an idle period.
func computeIdleLimit(samples []sample) float64 {
	var totalKWh, stepCount float64
	for index := 1; index < len(samples); index++ {
		start, end := &samples[index-1], &samples[index]
		if kWh := end.value - start.value; kWh > 0 && kWh < maxStartKW && end.getSecond()-start.getSecond() <= maxActiveSeconds {
			totalKWh, stepCount = totalKWh+kWh, stepCount+1
		}
	}
	return max(minIdleLimitKWh, 2*totalKWh/max(stepCount, 1))
}

// isIrregularRegister reports whether most steps are much shorter than an interval, or a third of them
// differ from the step before by more than a factor of two.
func (c *collector) isIrregularRegister(ch *channel) bool {
	samples := ch.samples
	if c.Values != Cumulative || len(samples) == 0 || samples[0].intervalMinutes != 0 || !hasJitter(samples) {
		return false
	}
	var stepCount, shortCount, unevenCount int
	var previousStep int64
	for index := 1; index < len(samples); index++ {
		step := samples[index].getSecond() - samples[index-1].getSecond()
		if step == 0 {
			continue
		}
		if stepCount++; step <= int64(max(c.IntervalMinutes, 1))*30 {
			shortCount++
		}
		if max(step, previousStep) > 2*min(step, previousStep) {
			unevenCount++
		}
		previousStep = step
	}
	return stepCount >= minPatternStepCount && (2*shortCount > stepCount || 3*unevenCount > stepCount)
}
