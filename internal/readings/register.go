package readings

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
)

const (
	// A register that rises faster than maxRegisterKW, or from zero faster than maxStartKW, has jumped.
	maxRegisterKW = 1000
	maxStartKW    = 30
	// maxDropoutLength is the number of nonzero readings after which a low value is a reset.
	maxDropoutLength = 300
	// maxEarlyMinutes bounds the span of more than maxIsolatedRowCount readings that removeEarlyReadings removes.
	maxEarlyMinutes = 60
)

// removeEarlyReadings removes the few readings that precede all others of m by more than a day. A logger writes them
// before its clock is set, and the time after them would count as idle. The samples are sorted.
func (c *collector) removeEarlyReadings(m *meter) {
	if c.Values != Cumulative {
		return
	}
	var minutes []int32
	for _, ch := range m.channels {
		for index, s := range ch.samples {
			minutes = append(minutes, s.minute)
			if index >= maxIsolatedRowCount && s.minute-ch.samples[0].minute >= maxEarlyMinutes {
				break
			}
		}
	}
	slices.Sort(minutes)
	minutes = slices.Compact(minutes)
	for index := len(minutes) - 1; index > 0; index-- {
		if minutes[index]-minutes[index-1] <= minIsolationMinutes || index > maxIsolatedRowCount && minutes[index-1]-minutes[0] >= maxEarlyMinutes {
			continue
		}
		for _, ch := range m.channels {
			for len(ch.samples) > 0 && ch.samples[0].minute < minutes[index] {
				c.addWarning(WarningIsolatedRow, ch.samples[0].line, "the row is dated %d hours before the other readings and is skipped", (minutes[index]-ch.samples[0].minute)/60)
				ch.samples = ch.samples[1:]
			}
		}
		return
	}
}

// addLoggerGaps marks each period of more than minIsolationMinutes in which no register of m has a reading as a gap.
// It may be time that the logger's clock skipped, which would count as idle. Interpolated samples are not readings.
func (c *collector) addLoggerGaps(m *meter) {
	if c.Values != Cumulative || slices.ContainsFunc(m.channels, func(ch *channel) bool { return ch.isResampled }) {
		return
	}
	buckets := map[int32]period{} // No such period fits into one bucket.
	for _, ch := range m.channels {
		for _, s := range ch.samples {
			if !s.isMissing() {
				bucket := buckets[s.minute/minIsolationMinutes]
				s.intervalMinutes = 1
				bucket.extend(s)
				buckets[s.minute/minIsolationMinutes] = bucket
			}
		}
	}
	keys := slices.Sorted(maps.Keys(buckets))
	for index := 1; index < len(keys); index++ {
		if start, end := buckets[keys[index-1]].last, buckets[keys[index]].first; end.minute-start.minute > minIsolationMinutes {
			c.addWarning(WarningIgnoredData, end.line, "no register has a reading for %d hours, so they are missing; if the logger's clock was set forward there, delete the earlier rows", (end.minute-start.minute)/60)
			start.offsetMinutes, end.offsetMinutes = int16(c.getLocalOffset(&start)), int16(c.getLocalOffset(&end))
			m.loggerGaps = append(m.loggerGaps, period{first: start, last: end})
		}
	}
	for _, ch := range m.channels {
		ch.gaps = append(ch.gaps, m.loggerGaps...)
	}
}

// removeExtraReadings removes a register's missing values, and its single readings between two bounds,
// which a logger writes when it reconnects. The readings at the bounds include their energy.
func (c *collector) removeExtraReadings(ch *channel) error {
	if c.Values != Cumulative {
		return nil
	}
	ch.removeMissingReadings()
	runs := findStepRuns(ch.samples)
	if len(runs) == 0 {
		return nil
	}
	longest := slices.MaxFunc(runs, func(a, b stepRun) int { return cmp.Compare(a.length, b.length) })
	if longest.length < minPatternStepCount || !longest.mayBeInterval() {
		return nil
	}
	bound := ch.samples[longest.firstIndex].minute
	for index := 1; index < len(runs); index++ {
		s := &ch.samples[runs[index].firstIndex]
		if runs[index-1].length == 1 && runs[index].length == 1 && (s.minute-bound)%longest.minutes != 0 {
			c.addWarning(WarningIgnoredData, s.line, "the register reading is between the bounds of a %d-minute interval and is skipped", longest.minutes)
			s.value = math.NaN()
		}
	}
	ch.removeMissingReadings()
	return nil
}

// resolveRegisterTimes moves each reading to the instant at which it was taken. Beside the start of an
// interval, some exports give the reading at that start, and others the one at the interval's end.
func (c *collector) resolveRegisterTimes(samples []sample) error {
	if c.Values != Cumulative || c.startColumn == "" || c.hasIntervalNumbers || c.declaredTimestamps == IntervalEnd {
		return nil
	}
	if c.declaredTimestamps == "" {
		return fmt.Errorf("column %q has the start of each interval, and the register may be read at its start or its end; pass --timestamps start if a value includes "+
			"the interval that starts at its timestamp, --timestamps end if it counts up to its timestamp, or --time-column with the time of the reading", c.startColumn)
	}
	for index := range samples {
		s, next := &samples[index], samples[min(index+1, len(samples)-1)]
		if s.minute = s.getEndMinute(); s.minute == next.minute {
			s.intervalMinutes, s.offsetMinutes = next.intervalMinutes, next.offsetMinutes
		}
	}
	return nil
}

// subtractRegisters turns register readings into the energy of the interval after each. The energy of a
// gap cannot be assigned to its intervals, so they are missing, as are those beside a dropout or a reset.
func (c *collector) subtractRegisters(ch *channel) error {
	if e := collectRegisterEvidence(ch.samples); !e.rarelyDecreases() {
		return fmt.Errorf("line %d: the register %q decreases %d times in %d steps; --values cumulative requires separate registers for import and export",
			ch.samples[0].line, ch.name, e.decreaseCount, e.stepCount)
	}
	samples := c.removeDropouts(ch)
	ch.edges.readings = period{first: samples[0], last: samples[len(samples)-1]}
	if !ch.isResampled {
		ch.edges.mayBeIdle = mayOmitIdleReadings(samples)
	}
	restartsDaily, idleLimitKWh := c.countMidnightRestarts(samples) > 1, computeIdleLimit(samples)
	loggerGaps := ch.gaps // sorted, unlike those that the loop appends
	isLoggerGap := func(start, end int32) bool {
		index, isFound := slices.BinarySearchFunc(loggerGaps, start, func(gap period, target int32) int { return cmp.Compare(gap.first.minute, target) })
		return isFound && loggerGaps[index].last.minute == end
	}
	ch.samples = samples[:0]
	for index := 1; index < len(samples); index++ {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		start, end := samples[index-1], samples[index]
		start.offsetMinutes, end.offsetMinutes = int16(c.getLocalOffset(&start)), int16(c.getLocalOffset(&end))
		step, kWh := end.minute-start.minute, end.value-start.value
		if restartsDaily && c.isMidnightRestart(&start, &end) {
			kWh = end.value
		}
		switch kW := kWh * 60 / float64(step); {
		case end.isPower:
			return fmt.Errorf("line %d: --values cumulative requires a unit of energy, not of power", end.line)
		case step < int32(start.intervalMinutes):
			return newOverlapError(&start, &end)
		case kWh < 0 || kW > maxRegisterKW || start.value == 0 && kW > maxStartKW:
			c.addWarning(WarningRegisterDropout, end.line, "the register jumps from %.10g kWh to %.10g kWh, so that interval is missing", start.value, end.value)
			ch.gaps = append(ch.gaps, period{first: start, last: end})
		case step == int32(start.intervalMinutes):
			start.value = kWh
			ch.samples = append(ch.samples, start)
		case !isLoggerGap(start.minute, end.minute) && (kWh == 0 || !ch.isResampled && kWh <= idleLimitKWh && step >= minRunLength*int32(start.intervalMinutes)):
			// The register was idle until its last interval, and its logger omits unchanged readings.
			if kWh > 0 {
				c.addWarning(WarningInference, end.line, "the register adds only %.6g kWh in %d minutes without rows, so it counts as idle until the last interval", kWh, step)
			}
			end.minute, end.intervalMinutes, end.value = end.minute-int32(start.intervalMinutes), start.intervalMinutes, kWh
			ch.samples, ch.idlePeriods = append(ch.samples, end), append(ch.idlePeriods, period{first: start, last: end})
		default:
			c.addWarning(WarningIgnoredData, end.line, "the %.6g kWh of a gap of %d minutes in the register are left out", kWh, step)
			ch.gaps = append(ch.gaps, period{first: start, last: end})
		}
	}
	return nil
}

// rarelyRepeats reports whether a register's logger may write only changes.
func rarelyRepeats(samples []sample) bool {
	repeatCount := 0
	for index := 1; index < len(samples); index++ {
		if samples[index].value == samples[index-1].value {
			repeatCount++
		}
	}
	return repeatCount <= maxIsolatedRowCount
}

// isMidnightRestart reports whether a counter starts again from zero after its reading at local midnight.
func (c *collector) isMidnightRestart(start, end *sample) bool {
	return end.value < start.value && (start.minute+c.getLocalOffset(start))%minutesPerDay == 0
}

func (c *collector) countMidnightRestarts(samples []sample) (count int) {
	for index := 1; index < len(samples); index++ {
		if c.isMidnightRestart(&samples[index-1], &samples[index]) {
			count++
		}
	}
	return count
}

// removeDropouts removes the readings after which the register returns to its course.
func (c *collector) removeDropouts(ch *channel) []sample {
	samples := ch.samples
	// Of the zeros before the first real reading, one stays to report the jump.
	if index := slices.IndexFunc(samples, func(s sample) bool { return s.value != 0 }); index > 1 && samples[index].value > minRegisterKWh {
		samples, ch.edges.startsMissing = samples[index-1:], true
	}
	kept := samples[:0]
	for index := 0; index < len(samples); index++ {
		s, last := samples[index], len(kept)-1
		if last < 0 || s.value >= kept[last].value {
			kept = append(kept, s)
			continue
		}
		const format = "the register reading %.10g kWh does not fit the others, so the intervals beside it are missing"
		if length := measureDropout(samples[index:], kept[last].value); length > 0 {
			if index += length - 1; index == len(samples)-1 {
				ch.edges.lastZeroMinute = samples[index].minute
				c.addWarning(WarningRegisterDropout, s.line, "the register reads 0 kWh from here to its end, so those readings add no energy")
			} else {
				c.addWarning(WarningRegisterDropout, s.line, format, s.value)
			}
		} else if last > 0 && s.value >= kept[last-1].value && s.value > 0 {
			c.addWarning(WarningRegisterDropout, kept[last].line, format, kept[last].value)
			kept[last] = s
		} else {
			kept = append(kept, s)
		}
	}
	return kept
}

// measureDropout returns the number of readings until the register jumps back to level, or of the zeros
// that end it. It returns 0 for a reset, after which the register climbs gradually.
func measureDropout(samples []sample, level float64) int {
	nonzeroCount := 0
	for index := range samples {
		value := samples[index].value
		if value >= level {
			if value-samples[index-1].value >= (level-samples[0].value)*0.9 {
				return index
			}
			return 0
		}
		if value != 0 {
			if nonzeroCount++; nonzeroCount > maxDropoutLength {
				return 0
			}
		}
	}
	if nonzeroCount == 0 {
		return len(samples)
	}
	return 0
}
