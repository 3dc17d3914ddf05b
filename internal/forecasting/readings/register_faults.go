package readings

import (
	"math"
	"slices"
)

const (
	// maxStartKW replaces maxHomeKW for a rise from zero, which is what most loggers record while a meter does not answer.
	maxStartKW = 30
	// maxEarlyMinutes bounds the span of more than maxIsolatedRowCount readings that removeEarlyReadings removes.
	maxEarlyMinutes = 60
)

// computeStepKW averages over at least a minute, because a coarse register adds a whole unit in any step.
func computeStepKW(kWh float64, seconds int64) float64 {
	return kWh * secondsPerHour / float64(max(seconds, 60))
}

// isValidStep reports whether a home's register can have both readings.
func isValidStep(start, end *sample) bool {
	kW := computeStepKW(end.value-start.value, end.getSecond()-start.getSecond())
	return kW >= 0 && kW <= maxHomeKW && (start.value != 0 || kW <= maxStartKW)
}

// buildMidnightZero returns a reading of 0 at the start of s's local day.
func buildMidnightZero(s *sample) *sample {
	return &sample{minute: s.minute - (s.minute+int32(s.offsetMinutes))%minutesPerDay, offsetMinutes: s.offsetMinutes}
}

// mayRestartDaily reports whether a midnight lies between two readings, and each can be the energy of its own day.
func mayRestartDaily(start, end *sample) bool {
	midnight := buildMidnightZero(end)
	return end.value < start.value && start.minute <= midnight.minute && start.value <= maxStartKW*HoursPerDay && isValidStep(midnight, end)
}

// faultScan finds the readings of one register that contradict the valid ones before them.
type faultScan struct {
	samples []sample
	// resetMinutes holds the times at which a register of the meter was reset.
	resetMinutes map[int32]bool
	// faultIndexes and resetIndexes are the results. The step to a reading in resetIndexes has an unknown energy.
	faultIndexes, resetIndexes []int

	// validIndexes holds the valid readings since the last reset or restart.
	validIndexes []int
	// lastChange is the first valid reading with the current value.
	lastChange *sample
	// firstFault and lastFault bound the faulty readings since the last valid one. They are absent without any.
	firstFault, lastFault int
	hasRestarted          bool
}

func scanFaults(samples []sample, resetMinutes map[int32]bool) *faultScan {
	f := &faultScan{samples: samples, resetMinutes: resetMinutes, validIndexes: make([]int, 0, len(samples)), firstFault: absent, lastFault: absent}
	for index := range samples {
		if !samples[index].isMissing() {
			f.visitReading(index)
		}
	}
	return f
}

// getValidReading returns the valid reading that is distance before the last, or nil.
func (f *faultScan) getValidReading(distance int) *sample {
	if distance >= len(f.validIndexes) {
		return nil
	}
	return &f.samples[f.validIndexes[len(f.validIndexes)-1-distance]]
}

func (f *faultScan) visitReading(index int) {
	s, last := &f.samples[index], f.getValidReading(0)
	switch {
	case last == nil:
		if f.lastFault != absent && f.samples[f.lastFault].value != 0 && isValidStep(&f.samples[f.lastFault], s) {
			f.acceptReset(index)
		} else {
			f.resetIndexes = append(f.resetIndexes, index)
		}
	case isValidStep(last, s):
	// A logger may poll more often than its sensor updates.
	case f.lastChange.value == last.value && s.getSecond()-f.lastChange.getSecond() <= maxSegmentSeconds && isValidStep(f.lastChange, s):
	case f.lastFault == absent && mayRestartDaily(last, s) && f.staysBelow(index, last.value, f.hasRestarted):
		f.validIndexes, f.hasRestarted = f.validIndexes[:0], true
	case f.lastFault == absent && f.resetMinutes[s.minute] && s.value < last.value && f.staysBelow(index, last.value, true):
		f.validIndexes, f.resetIndexes = f.validIndexes[:0], append(f.resetIndexes, index)
	case f.lastFault != absent && isValidStep(&f.samples[f.lastFault], s) && (s.value > f.samples[f.lastFault].value || last.value == 0):
		f.acceptReset(index)
	default:
		f.rejectReading(index)
		return
	}
	if len(f.validIndexes) == 0 || s.value != f.lastChange.value {
		f.lastChange = s
	}
	f.validIndexes, f.firstFault, f.lastFault = append(f.validIndexes, index), absent, absent
}

// staysBelow reports whether the next value that differs from the one at index is below level, or else defaultResult.
func (f *faultScan) staysBelow(index int, level float64, defaultResult bool) bool {
	for _, s := range f.samples[index:] {
		if !s.isMissing() && s.value != f.samples[index].value {
			return s.value < level
		}
	}
	return defaultResult
}

// rejectReading also rejects the last valid reading if the one at index contradicts no other, since either may be wrong.
// A lone reading is not doubted because of a zero.
func (f *faultScan) rejectReading(index int) {
	if f.lastFault == absent {
		f.firstFault = index
		if s, earlier := &f.samples[index], f.getValidReading(1); earlier == nil && s.value != 0 || earlier != nil && isValidStep(earlier, s) {
			last := len(f.validIndexes) - 1
			f.faultIndexes, f.validIndexes = append(f.faultIndexes, f.validIndexes[last]), f.validIndexes[:last]
		}
	}
	f.faultIndexes, f.lastFault = append(f.faultIndexes, index), index
}

// acceptReset continues from the last faulty reading, which the one at index confirms, unless that is 0.
func (f *faultScan) acceptReset(index int) {
	if last := f.getValidReading(0); last != nil && last.value == 0 {
		f.faultIndexes = slices.Insert(f.faultIndexes, len(f.faultIndexes)-1, f.validIndexes...) // The zeros were placeholders.
	} else if last != nil {
		f.resetMinutes[f.samples[f.firstFault].minute] = true
	}
	if f.validIndexes = f.validIndexes[:0]; f.samples[f.lastFault].value > 0 {
		index, f.lastChange = f.lastFault, &f.samples[f.lastFault]
		f.faultIndexes, f.validIndexes = f.faultIndexes[:len(f.faultIndexes)-1], append(f.validIndexes, index)
	}
	f.resetIndexes = append(f.resetIndexes, index)
}

// markFaultyReadings replaces the faulty readings of m's registers with NaN, and records their resets.
func (c *collector) markFaultyReadings(m *meter) error {
	resetMinutes := map[int32]bool{}
	return c.applyMeterStages(m, func(ch *channel) error {
		if len(m.channels) > 1 {
			scanFaults(ch.samples, resetMinutes)
		}
		return nil
	}, func(ch *channel) error {
		f := scanFaults(ch.samples, resetMinutes)
		for _, index := range f.faultIndexes {
			s := &ch.samples[index]
			c.addWarning(WarningRegisterDropout, s.line, "the reading %.10g kWh of %q does not fit the others, so the intervals beside it are missing", s.value, ch.name)
			s.value = math.NaN()
		}
		ch.resetIndexes = f.resetIndexes
		return nil
	})
}

// removeEarlyReadings removes the few readings that precede all others of m by more than a day. A logger writes them
// before its clock is set. The samples are sorted.
func (c *collector) removeEarlyReadings(m *meter) {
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
