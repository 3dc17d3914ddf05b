package readings

import (
	"cmp"
	"slices"
)

// registerEdges describes the time before a register's first reading and after its last.
type registerEdges struct {
	readings period
	// firstRowMinute is the time of the first row, with or without a value.
	firstRowMinute int32
	// startsMissing and endsMissing mean that the register has rows without a usable value there.
	startsMissing, endsMissing bool
	// mayBeIdle is the result of mayOmitIdleReadings.
	mayBeIdle bool
}

func (ch *channel) removeMissingReadings() {
	ch.edges.firstRowMinute = cmp.Or(ch.edges.firstRowMinute, ch.samples[0].minute)
	ch.edges.startsMissing = ch.edges.startsMissing || ch.samples[0].isMissing()
	ch.edges.endsMissing = ch.edges.endsMissing || ch.samples[len(ch.samples)-1].isMissing()
	ch.samples = slices.DeleteFunc(ch.samples, func(s sample) bool { return s.isMissing() })
}

// mayOmitIdleReadings reports whether a register repeats under a tenth of its readings, and either has
// an idle step or spans less than a week, which may be one period of a tariff.
func mayOmitIdleReadings(samples []sample) bool {
	idleLimitKWh, repeatCount, hasIdleStep := computeIdleLimit(samples), 0, false
	for index := 1; index < len(samples); index++ {
		start, end := &samples[index-1], &samples[index]
		if end.getSecond()-start.getSecond() > maxActiveSeconds {
			hasIdleStep = hasIdleStep || end.value-start.value <= idleLimitKWh
		} else if end.value == start.value {
			repeatCount++
		}
	}
	return 10*repeatCount < len(samples) && (hasIdleStep || samples[len(samples)-1].minute-samples[0].minute < maxEdgeGapMinutes)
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
			// Consecutive registers of one direction belong to a meter and its replacement.
			if readings := other.edges.readings; other != ch && other.isExport == ch.isExport && !readings.isEmpty() {
				if readings.last.minute <= first.minute {
					start = max(start, readings.last.minute)
				} else if readings.first.minute >= last.minute {
					end = min(end, readings.first.minute)
				}
			}
		}
		missingStart := first.minute
		if ch.edges.startsMissing {
			missingStart = max(start, ch.edges.firstRowMinute)
		}
		c.addRegisterEdgeGap(ch, first, start, missingStart, false)
		c.addRegisterEdgeGap(ch, first, missingStart, first.minute, true)
		c.addRegisterEdgeGap(ch, last, last.minute, end, ch.edges.endsMissing || c.hasChannelColumns && !ch.edges.mayBeIdle)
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
