package readings

import (
	"cmp"
	"math"
	"slices"
)

// registerEdges describes the time before a register's first reading and after its last.
type registerEdges struct {
	readings period
	// firstRowMinute is the time of the first row, with or without a value.
	firstRowMinute int32
	// lastZeroMinute is the time of the last of the trailing zeros that removeDropouts has removed, or 0.
	lastZeroMinute int32
	// startsMissing and endsMissing mean that the register has rows without a usable value there.
	startsMissing, endsMissing bool
	// mayBeIdle is the result of mayOmitIdleReadings.
	mayBeIdle bool
}

// emptyCellBits is the NaN that sample.value has for an empty cell. A field would enlarge each sample by a third.
const emptyCellBits = 0x7FF8000000000002

func (s *sample) isEmptyCell() bool {
	return math.Float64bits(s.value) == emptyCellBits
}

func (ch *channel) removeMissingReadings() {
	// An empty cell does not state an outage. A register with no other cells keeps endsMissing for its warning.
	if slices.ContainsFunc(ch.samples, func(s sample) bool { return !s.isEmptyCell() }) {
		ch.samples = slices.DeleteFunc(ch.samples, func(s sample) bool { return s.isEmptyCell() })
	}
	ch.edges.firstRowMinute = cmp.Or(ch.edges.firstRowMinute, ch.samples[0].minute)
	ch.edges.startsMissing = ch.edges.startsMissing || ch.samples[0].isMissing()
	ch.edges.endsMissing = ch.edges.endsMissing || ch.samples[len(ch.samples)-1].isMissing()
	ch.samples = slices.DeleteFunc(ch.samples, func(s sample) bool { return s.isMissing() })
}

// mayOmitIdleReadings reports whether idle steps fill over a tenth of a register's time, or it repeats under a tenth
// of its readings, and either has an idle step or spans less than a week, which may be one period of a tariff.
func mayOmitIdleReadings(samples []sample) bool {
	idleLimitKWh, repeatCount, idleMinutes := computeIdleLimit(samples), 0, int32(0)
	for index := 1; index < len(samples); index++ {
		start, end := &samples[index-1], &samples[index]
		if end.getSecond()-start.getSecond() > maxActiveSeconds {
			if end.value-start.value <= idleLimitKWh {
				idleMinutes += end.minute - start.minute
			}
		} else if end.value == start.value {
			repeatCount++
		}
	}
	spanMinutes := samples[len(samples)-1].minute - samples[0].minute
	return idleMinutes > spanMinutes/10 || 10*repeatCount < len(samples) && (idleMinutes > 0 || spanMinutes < maxEdgeGapMinutes)
}

// isReplacement reports whether the registers with these readings belong to a meter and its replacement: they overlap
// by at most a day, and by no more than either runs alone.
func isReplacement(earlier, later period) bool {
	return earlier.last.minute-later.first.minute <= min(minutesPerDay, later.first.minute-earlier.first.minute, later.last.minute-earlier.last.minute)
}

// addRegisterEdgeGaps voids the time in which other registers of m have readings before a register's first or after its last.
func (c *collector) addRegisterEdgeGaps(m *meter) {
	meterPeriod := m.findPeriod()
	if c.Values != Cumulative || meterPeriod.isEmpty() {
		return
	}
	for _, ch := range m.channels {
		if ch.edges.readings.isEmpty() {
			if ch.edges.endsMissing {
				c.addWarning(WarningInference, meterPeriod.first.line, "register %q has no readings, so it counts as zero", ch.name)
			}
			continue
		}
		first, last := ch.edges.readings.first, ch.edges.readings.last
		start, end := meterPeriod.first.minute, meterPeriod.last.getEndMinute()
		for _, other := range m.channels {
			if readings := other.edges.readings; other != ch && other.isExport == ch.isExport && !readings.isEmpty() {
				if isReplacement(readings, ch.edges.readings) {
					start = max(start, readings.last.minute)
				} else if isReplacement(ch.edges.readings, readings) {
					if end = min(end, readings.first.minute); readings.first.minute < last.minute {
						c.addWarning(WarningInference, last.line, "register %q ends within a day after %q starts, so it counts as replaced", ch.name, other.name)
					}
				}
			}
		}
		missingStart := first.minute
		if ch.edges.startsMissing {
			missingStart = max(start, ch.edges.firstRowMinute)
		}
		c.addRegisterEdgeGap(ch, first, start, missingStart, false)
		c.addRegisterEdgeGap(ch, first, missingStart, first.minute, true)
		if ch.edges.lastZeroMinute > last.minute && last.minute < end {
			c.addWarning(WarningInference, last.line, "register %q ends in readings of 0, so it counts as reset and idle; if its sensor has failed, write unavailable instead", ch.name)
			if last.minute = ch.edges.lastZeroMinute; ch.isResampled {
				last.minute += int32(last.intervalMinutes) // extendRegister may have extended the others to the next bound.
			}
		}
		c.addRegisterEdgeGap(ch, last, last.minute, end, ch.edges.endsMissing)
	}
}

// addRegisterEdgeGap voids the minutes from start to end, which adjoin reading, unless the register was idle or not
// installed. isStated means that the file marks its values there as missing.
func (c *collector) addRegisterEdgeGap(ch *channel, reading sample, start, end int32, isStated bool) {
	switch {
	case start >= end:
	case !isStated && end-start > maxEdgeGapMinutes:
		c.reportAbsentChannel(ch, reading.line, end-start)
	case isStated || !ch.edges.mayBeIdle:
		c.addGap(ch, reading, start, end)
		c.addWarning(WarningIgnoredData, reading.line, "register %q lacks readings for %d minutes in which another has them, so those hours are missing; if it did not change, repeat its reading there", ch.name, end-start)
	case end-start > minutesPerDay:
		c.addWarning(WarningInference, reading.line, "register %q starts or ends %d hours from the others and may be logged only when it changes, so it counts as idle", ch.name, (end-start)/60)
	}
}
