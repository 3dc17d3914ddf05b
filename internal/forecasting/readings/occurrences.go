package readings

import (
	"math"
	"slices"

	"blindcohort/internal/platform/csvfile"
)

// Occurrence is one elapsed hour with a value. The clock hour that a clock change repeats has two.
type Occurrence struct {
	// ClockHour counts local clock hours from 1970, and ElapsedHour counts hours from 1970 in UTC.
	ClockHour, ElapsedHour int32
	KWh                    float32
}

// listOccurrences returns, in ascending order, the first and the last hour with a value, and both occurrences of each repeated hour.
func (h *hourGrid) listOccurrences() (occurrences []Occurrence) {
	var isLastRequired bool
	for index, bin := range h.bins {
		if bin.localHour == 0 || !bin.isComplete() {
			continue
		}
		isRepeated := len(occurrences) > 0 && occurrences[len(occurrences)-1].ClockHour == bin.localHour
		if len(occurrences) > 1 && !isLastRequired && !isRepeated {
			occurrences = occurrences[:len(occurrences)-1]
		}
		occurrences, isLastRequired = append(occurrences, Occurrence{bin.localHour, int32(h.firstHour) + int32(index), float32(bin.importKWh - bin.exportKWh)}), isRepeated
	}
	return occurrences
}

// isClockDescending is [isDescending] for wall-clock times. If all lie in a repeated hour, a step back starts its second pass.
func (z *zoneCache) isClockDescending(samples []sample) bool {
	return isDescending(samples) && slices.ContainsFunc(samples, func(s sample) bool {
		earliest, latest, _ := z.findInstants(s.minute)
		return earliest >= latest
	})
}

// resolveLeadingPass moves the first samples of ch to the second pass of a repeated hour if the file starts in that hour, has only one
// pass of it, and the previous load has had other rows in the first. Without an offset, a timestamp does not say which pass it is.
func (c *collector) resolveLeadingPass(ch *channel) {
	var count int
	var shiftMinutes int32
	for _, s := range ch.samples {
		earliest, latest, _ := c.zone.findInstants(s.minute + c.zone.getOffset(s.minute))
		if earliest == latest {
			break
		} else if s.minute == latest {
			return
		}
		count, shiftMinutes = count+1, latest-earliest
	}
	earlier := c.previousTail.Rows.findChannel(ch)
	if count == 0 || earlier == nil || earlier.isContinuedBy(ch) {
		return
	}
	// Last rows that follow both passes do not show which one this is, and the hour that ends in it depends on that.
	if (c.Values == Cumulative || c.Timestamps == IntervalEnd) && count < len(ch.samples) && earlier.countSamplesBefore(ch.samples[count].getSecond()) == 0 {
		ch.samples = ch.samples[count:]
		return
	}
	for index := range count {
		ch.samples[index].minute += shiftMinutes
	}
}

// findChannel returns the rows of ch in r, or nil.
func (r *TailRows) findChannel(ch *channel) *channel {
	index := slices.IndexFunc(r.channels, func(earlier channel) bool { return earlier.key == ch.key && earlier.isExport == ch.isExport })
	if index < 0 {
		return nil
	}
	return &r.channels[index]
}

// isContinuedBy reports whether the samples of next, which must have one, start after those of ch, or by repeating the last ones.
func (ch *channel) isContinuedBy(next *channel) bool {
	overlap := ch.samples[ch.countSamplesBefore(next.samples[0].getSecond()-sameTimeSeconds):]
	return len(overlap) <= len(next.samples) && slices.EqualFunc(overlap, next.samples[:len(overlap)], func(a, b sample) bool {
		return max(a.getSecond()-b.getSecond(), b.getSecond()-a.getSecond()) <= maxJitterSeconds && (a.value == b.value || a.isMissing() || b.isMissing())
	})
}

// dependsOnPass reports whether the hour before a repeated one depends on the pass of the first row of ch in that one.
func (c *collector) dependsOnPass(ch *channel) bool {
	return c.timeBase == csvfile.BaseWallClock && (c.Values == Cumulative || c.Timestamps == IntervalEnd) && !c.isDeclaredSparse(ch)
}

// markSinglePasses makes faults of a register's wall-clock readings in a repeated hour that has occurred once, between other readings.
// Any of the steps to, between and from them may include the absent hour. Of the ends of intervals, only the one at the start of that
// hour is a fault, since it may end either the hour before or the first pass. The samples are sorted.
func (c *collector) markSinglePasses(ch *channel) {
	if !c.dependsOnPass(ch) {
		return
	}
	startIndex, hasSecondPass := 0, false
	for index, s := range ch.samples {
		earliest, latest, _ := c.zone.findInstants(s.minute + c.zone.getOffset(s.minute))
		if earliest != latest {
			hasSecondPass = hasSecondPass || s.minute == latest
			continue
		}
		if startIndex > 0 && startIndex < index && !hasSecondPass {
			pass := ch.samples[startIndex:index]
			if c.Values != Cumulative {
				start, _, _ := c.zone.findNextRepetition(pass[0].minute)
				pass = pass[:(&channel{samples: pass}).countSamplesBefore(int64(start)*60+maxJitterSeconds+1)]
			}
			for position := range pass {
				c.addWarning(WarningIgnoredData, pass[position].line, "the hour that the clocks repeat occurs once, so this row has no certain time and is skipped")
				pass[position].value = math.NaN()
			}
		} else if pair := ch.samples[startIndex:index]; hasSecondPass && c.Values != Cumulative && hasLateRow(pair, s) {
			c.addWarning(WarningIgnoredData, pair[1].line, "this late row and that of line %d may each be either pass of the hour that the clocks repeat, so their hours are missing", pair[0].line)
			pair[0].value, pair[1].value = math.NaN(), math.NaN()
			if s.getSecond()-pair[1].getSecond() <= maxSegmentSeconds { // It ends the second pass, which would otherwise stand for both.
				ch.samples[index].value = math.NaN()
			}
		}
		startIndex, hasSecondPass = index+1, false
	}
}

// hasLateRow reports whether the rows of a repeated hour are two different ones, between whose lines next has been written.
func hasLateRow(rows []sample, next sample) bool {
	return len(rows) == 2 && rows[0].value != rows[1].value && rows[0].line < next.line && next.line < rows[1].line
}

// findNextRepetition returns the UTC minutes at which both passes start, if the next change after utcMinute sets the clocks back.
func (z *zoneCache) findNextRepetition(utcMinute int32) (firstStart, secondStart int32, exists bool) {
	offset := z.getOffset(utcMinute)
	if z.end == math.MaxInt64 {
		return 0, 0, false
	}
	secondStart = int32(z.end / 60)
	firstStart = secondStart - offset + z.getOffset(secondStart)
	return firstStart, secondStart, firstStart < secondStart
}

// listHoursBeforeSinglePasses is markSinglePasses for a pass that follows or ends the previous load's last rows, as after a rotation.
// It returns the local clock hours before such passes, which that load may have stored. The samples are sorted, and not yet joined.
func (c *collector) listHoursBeforeSinglePasses(m *meter) (hours []int32) {
	for _, ch := range m.channels {
		earlier := c.previousTail.Rows.findChannel(ch)
		if !c.dependsOnPass(ch) || earlier == nil || len(earlier.samples) == 0 {
			continue
		}
		lastMinute := earlier.samples[len(earlier.samples)-1].minute
		firstStart, secondStart, exists := c.zone.findNextRepetition(lastMinute)
		if !exists || int64(firstStart-lastMinute)*60 > maxSegmentSeconds || ch.countSamplesBefore(int64(firstStart)*60-sameTimeSeconds) > 0 {
			continue
		}
		if count := ch.countSamplesBefore(int64(secondStart)*60 - sameTimeSeconds); count < len(ch.samples) && ch.samples[count].minute >= 2*secondStart-firstStart {
			hours = append(hours, (firstStart-1+c.zone.getOffset(firstStart))/60)
		}
	}
	return hours
}
