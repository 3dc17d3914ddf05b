package readings

import "slices"

// longIntervalMinutes is the shortest length that exceeds an hour and its jitter. As a stated length, it stands for all longer ones.
const longIntervalMinutes = 71

func (s *sample) isLong() bool {
	return s.statedMinutes == longIntervalMinutes
}

// addLongIntervalGaps voids the hours of each row that covers more than one, according to its stated length or
// its steps. Its energy cannot be assigned to hours, but stays in the totals.
func (c *collector) addLongIntervalGaps(ch *channel) error {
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
	c.resolveLongRows(ch.samples)
	addGap := func(s *sample, minutes int32) {
		if s != nil && s.isLong() && minutes >= longIntervalMinutes {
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
func (c *collector) resolveLongRows(samples []sample) {
	overlapCount := 0
	for index := range samples {
		s := &samples[index]
		if s.isLong() && c.TimeZone != nil && c.zone.getOffset(s.minute) < c.zone.getOffset(s.minute+60) {
			s.statedMinutes = 0 // The length includes the hour that the clocks skip.
		}
		if step := s.minute - samples[max(index-1, 0)].minute; index > 0 && s.isLong() && max(step, -step) < longIntervalMinutes {
			overlapCount++
		}
	}
	if 2*overlapCount >= len(samples) {
		clearLongRows(samples) // the lengths are not in minutes
	}
	if c.IntervalMinutes == 0 {
		c.inferLongRows(samples)
	}
}

// inferLongRows marks the rows of each run of equal long steps that is an interval rather than a series of gaps.
// Steps are measured in local time, and all whole numbers of days are equal, because months differ in length.
func (c *collector) inferLongRows(samples []sample) {
	var run []*sample
	var runStep int32
	isFirstRun := true
	getLocalMinute := func(s *sample) int32 { return s.minute + c.getLocalOffset(s) }
	markRun := func(isWholeChannel bool) {
		stepCount := len(run) - 1
		if stepCount >= minRunLength || isWholeChannel && stepCount >= minShortRunLength ||
			stepCount > 1 && runStep == minutesPerDay && getLocalMinute(run[0])%minutesPerDay == 0 {
			for _, s := range run {
				if s.statedMinutes == 0 {
					s.statedMinutes = longIntervalMinutes
				}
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
