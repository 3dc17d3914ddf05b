package readings

import (
	"cmp"
	"math"
	"slices"
)

// longIntervalMinutes is the shortest length that exceeds an hour and its jitter.
// A longer sample.statedMinutes is longIntervalMinutes plus the length in hours, or plus 0 if that is unknown or overflows.
const longIntervalMinutes = 71

func (s *sample) isLong() bool {
	return s.statedMinutes >= longIntervalMinutes
}

// encodeLongLength returns the sample.statedMinutes of a long row. It rounds minutes up to hours, except for jitter.
func encodeLongLength(minutes int32) uint8 {
	if code := longIntervalMinutes + 2 + (minutes-longIntervalMinutes)/60; code <= math.MaxUint8 {
		return uint8(code)
	}
	return longIntervalMinutes
}

// addLongIntervalGaps voids the hours of each row that covers more than one, according to its stated length or
// its steps. Its energy cannot be assigned to hours, but stays in the totals. A value of 0 voids nothing.
func (c *collector) addLongIntervalGaps(m *meter, ch *channel) error {
	if c.Values == Cumulative || ch.samples[0].intervalMinutes != 0 {
		return nil
	}
	// An interval extends from its timestamp toward the next one, or, if that is its end, toward the previous one.
	direction := int32(1)
	if c.Timestamps == IntervalEnd {
		direction = -1
		slices.Reverse(ch.samples)
		defer slices.Reverse(ch.samples)
	}
	c.resolveLongRows(m, ch)
	addGap := func(s *sample, minutes int32) {
		if s != nil && s.isLong() && s.value != 0 && minutes >= longIntervalMinutes {
			if hourCount := int32(s.statedMinutes - longIntervalMinutes); hourCount > 0 {
				minutes = min(minutes, 60*hourCount)
			}
			c.addGap(ch, *s, min(s.minute, s.minute+direction*minutes), max(s.minute, s.minute+direction*minutes))
			c.addWarning(WarningIgnoredData, s.line, "the value of %q covers more than an hour, so its hours are missing; if the row states no length and its steps are gaps, pass --interval-minutes", ch.name)
		}
	}
	var previous *sample
	var step int32
	for index := range ch.samples {
		if s := &ch.samples[index]; !s.isMissing() {
			if previous != nil {
				step = direction * (s.minute - previous.minute)
			}
			addGap(previous, step)
			previous = s
		}
	}
	addGap(previous, max(step, minutesPerDay))
	clearLongRows(ch.samples)
	return nil
}

func clearLongRows(samples []sample) {
	for index := range samples {
		if samples[index].isLong() {
			samples[index].statedMinutes = 0
		}
	}
}

// resolveLongRows discards the long lengths that are artifacts, and infers those that no row states.
func (c *collector) resolveLongRows(m *meter, ch *channel) {
	samples, overlapCount := ch.samples, 0
	for index := range samples {
		s := &samples[index]
		if s.isLong() && c.TimeZone != nil && c.zone.getOffset(s.minute) < c.zone.getOffset(s.minute+60) {
			s.statedMinutes = 0 // The length includes the hour that the clocks skip.
		}
		if s.statedMinutes == encodeLongLength(minutesPerDay) && c.TimeZone != nil && c.zone.getOffset(s.minute) > c.zone.getOffset(s.minute+60) {
			s.statedMinutes = 0 // The repeated hour starts and ends at the same time of day.
		}
		if step := s.minute - samples[max(index-1, 0)].minute; index > 0 && s.isLong() && max(step, -step) < longIntervalMinutes {
			overlapCount++
		}
	}
	if 2*overlapCount >= len(samples) {
		clearLongRows(samples) // the lengths are not in minutes
	}
	if c.IntervalMinutes == 0 {
		c.inferLongRows(m, ch)
	}
}

// hasImportBetween reports whether an import channel other than ch has valueCount values after the minute start and before the minute end.
func (m *meter) hasImportBetween(ch *channel, start, end int32, valueCount int) bool {
	return slices.ContainsFunc(m.channels, func(other *channel) bool {
		if other == ch || other.isExport {
			return false
		}
		index, _ := slices.BinarySearchFunc(other.samples, start+1, func(s sample, target int32) int { return cmp.Compare(s.minute, target) })
		count := 0
		for ; count < valueCount && index < len(other.samples) && other.samples[index].minute < end; index++ {
			if !other.samples[index].isMissing() {
				count++
			}
		}
		return count == valueCount
	})
}

// inferLongRows marks the rows of each run of equal long steps that is an interval rather than a series of gaps.
// Steps are measured in local time, and all whole numbers of days are equal, because months differ in length.
// Beside an import channel with shorter steps, the rows may be those of a timer and only get a warning,
// unless they are export at midnight, or more than twice a day.
func (c *collector) inferLongRows(m *meter, ch *channel) {
	samples := ch.samples
	var run []*sample
	var runStep int32
	isFirstRun := true
	getLocalMinute := func(s *sample) int32 { return s.minute + c.getLocalOffset(s) }
	markRun := func(isWholeChannel bool) {
		stepCount := len(run) - 1
		isAtMidnight := stepCount > 1 && runStep == minutesPerDay && getLocalMinute(run[0])%minutesPerDay == 0
		if !isAtMidnight && stepCount < minRunLength && (!isWholeChannel || stepCount < minShortRunLength) {
			return
		}
		isInterval := ch.isExport && (isAtMidnight || runStep < minutesPerDay/2) ||
			!m.hasImportBetween(ch, min(run[0].minute, run[stepCount].minute), max(run[0].minute, run[stepCount].minute), stepCount)
		for _, s := range run {
			switch {
			case s.statedMinutes != 0:
			case isInterval:
				s.statedMinutes = longIntervalMinutes
			case s.value != 0:
				c.addWarning(WarningInference, s.line, "the rows of %q are hours or days apart, and each counts as one interval; if they are totals, add a column with each row's end", ch.name)
			}
		}
	}
	for index := range samples {
		s := &samples[index]
		if s.isMissing() {
			continue
		}
		if len(run) > 0 {
			previous := run[len(run)-1]
			step := getLocalMinute(previous) - getLocalMinute(s)
			if step = max(step, -step); step%minutesPerDay == 0 {
				step = min(step, minutesPerDay)
			}
			if step < longIntervalMinutes {
				markRun(false)
				run, isFirstRun = run[:0], false
			} else if len(run) > 1 && step != runStep {
				markRun(false)
				run, isFirstRun = append(run[:0], previous), false
			}
			runStep = step
		}
		run = append(run, s)
	}
	markRun(isFirstRun)
}
