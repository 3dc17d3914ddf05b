package readings

import (
	"cmp"
	"slices"
)

const (
	// A channel that starts or ends more than maxEdgeGapMinutes from the others was installed or removed.
	maxEdgeGapMinutes = 7 * minutesPerDay
	// maxActiveDensity is above the part of a day with solar export.
	maxActiveDensity = 0.75
	// overlapSampleCount is the number of samples from which the overlap of two channels is estimated.
	overlapSampleCount = 1024
	// A channel's schedule is inferred from scheduleRadiusDays on each side of a gap, in steps of at least minScheduleStepMinutes.
	scheduleRadiusDays     = 7
	minScheduleStepMinutes = 15
	// A gap of at most maxDropoutMinutes is missing even if it recurs, unless a mostly inactive channel replaces it.
	maxDropoutMinutes = 60
)

// findValue returns the sample with a value whose interval contains minute, or nil. The samples are sorted.
func (ch *channel) findValue(minute int32) *sample {
	index, _ := slices.BinarySearchFunc(ch.samples, minute+1, func(s sample, target int32) int { return cmp.Compare(s.minute, target) })
	if index == 0 || ch.samples[index-1].isMissing() || ch.samples[index-1].getEndMinute() <= minute {
		return nil
	}
	return &ch.samples[index-1]
}

// findValue returns a sample of any channel with a value whose interval contains minute, or nil.
func (m *meter) findValue(minute int32) *sample {
	for _, ch := range m.channels {
		if s := ch.findValue(minute); s != nil {
			return s
		}
	}
	return nil
}

// overlapsChannel reports whether other has a value at more than half of the times at which ch has one.
// Two tariffs share the intervals in which they change.
func (ch *channel) overlapsChannel(other *channel) bool {
	valueCount, sharedCount := 0, 0
	for index := 0; index < len(ch.samples); index += 1 + len(ch.samples)/overlapSampleCount {
		if s := &ch.samples[index]; !s.isMissing() {
			if valueCount++; other.findValue(s.minute) != nil {
				sharedCount++
			}
		}
	}
	return 2*sharedCount > valueCount
}

// alternatesWithChannel reports whether other has values, mostly at other times than ch.
func (ch *channel) alternatesWithChannel(other *channel) bool {
	return slices.ContainsFunc(other.samples, func(s sample) bool { return !s.isMissing() }) && !ch.overlapsChannel(other) && !other.overlapsChannel(ch)
}

// channelActivity tells a channel that reports every interval from one that reports only while it is active.
type channelActivity struct {
	valueCount, zeroCount int
	// density is the part of the time with a value, on the days that have any.
	density float64
}

func (ch *channel) measureActivity(meterPeriod period) (a channelActivity) {
	var valueMinutes, dayMinutes, dayEnd int32
	for _, s := range ch.samples {
		if s.isMissing() {
			continue
		}
		if a.valueCount++; s.value == 0 {
			a.zeroCount++
		}
		if valueMinutes += int32(s.intervalMinutes); s.minute >= dayEnd {
			dayStart := s.minute - (s.minute+int32(s.offsetMinutes))%minutesPerDay
			dayMinutes += min(dayStart+minutesPerDay, meterPeriod.last.getEndMinute()) - max(dayStart, dayEnd, meterPeriod.first.minute)
			dayEnd = dayStart + minutesPerDay
		}
	}
	a.density = float64(valueMinutes) / float64(max(dayMinutes, 1))
	return a
}

// spansGap reports whether ch has values in the first and the last minute of a gap.
func (ch *channel) spansGap(start, end int32) bool {
	return ch.findValue(start) != nil && ch.findValue(end-1) != nil
}

// resolveReplacedImport recognizes a file that lists one direction per interval, so that an interval with only export has no import.
func (c *collector) resolveReplacedImport(m *meter, ch *channel) {
	if !ch.isExport || c.Values == Cumulative || c.format == "nem12" {
		return
	}
	imports := slices.DeleteFunc(slices.Clone(m.channels), func(other *channel) bool { return other.isExport })
	meterPeriod := m.findPeriod()
	a := ch.measureActivity(meterPeriod)
	ch.replacesImport = a.density <= maxActiveDensity && a.zeroCount == 0 && a.valueCount >= minRunLength &&
		!slices.ContainsFunc(imports, func(other *channel) bool { return !ch.alternatesWithChannel(other) })
	for _, other := range imports {
		isReplaced := ch.replacesImport && other.measureActivity(meterPeriod).zeroCount == 0
		other.samples = slices.DeleteFunc(other.samples, func(s sample) bool {
			hasOnlyExport := s.isMissing() && ch.findValue(s.minute) != nil
			if hasOnlyExport && !isReplaced && len(imports) == 1 {
				c.addWarning(WarningIgnoredData, s.line, "%q is missing beside an export value, so that hour is missing; if there was no import, write 0", other.name)
			}
			return hasOnlyExport && isReplaced
		})
	}
}

// resolveCoverage decides whether a channel that lacks a value beside the others was inactive or has a gap.
// Registers show that themselves.
func (c *collector) resolveCoverage(m *meter, ch *channel) {
	isSibling := func(other *channel) bool { return other != ch && other.isExport == ch.isExport }
	if c.Values == Cumulative || len(m.channels) == 1 || !ch.isExport && !slices.ContainsFunc(m.channels, isSibling) {
		return
	}
	// Tariffs replace each other, whereas phases and circuits run at the same time.
	tariffs := slices.DeleteFunc(slices.Clone(m.channels), func(other *channel) bool { return !isSibling(other) || !ch.alternatesWithChannel(other) })
	meterPeriod := m.findPeriod()
	a := ch.measureActivity(meterPeriod)
	isContinuous := c.format == "nem12" || a.density > maxActiveDensity || !ch.isExport && a.density > 0.5
	isRequired := isContinuous || 4*a.zeroCount > a.valueCount || !ch.isExport && len(tariffs) > 0 && a.valueCount > 0
	c.removeInactiveSamples(ch, tariffs, isRequired)
	if len(tariffs) > 0 || a.valueCount == 0 {
		return
	}
	// A third channel of a Green Button meter is the net one, which replaces the export for its period.
	writesZeros := a.zeroCount > 0 && (c.format == "csv" || len(m.channels) == 2)
	if isContinuous && (!ch.isExport || c.format == "nem12" || writesZeros) {
		c.addChannelGaps(m, ch, meterPeriod)
	} else if !ch.isExport {
		c.addWarning(WarningInference, ch.samples[0].line, "channel %q has values for at most half of the day, so it counts as zero where it has none", ch.name)
	}
}

// removeInactiveSamples removes the missing values that one of tariffs replaces, and unless isRequired, all others.
func (c *collector) removeInactiveSamples(ch *channel, tariffs []*channel, isRequired bool) {
	ch.samples = slices.DeleteFunc(ch.samples, func(s sample) bool {
		switch {
		case !s.isMissing():
			return false
		case slices.ContainsFunc(tariffs, func(other *channel) bool { return other.findValue(s.minute) != nil }):
			return true
		case !isRequired:
			c.addWarning(WarningInference, s.line, "channel %q has values only while it is active, so its missing values count as zero", ch.name)
		}
		return !isRequired
	})
}

// listChangeMinutes returns the sorted times of m's register readings if its logger writes each register only when
// it changes: the registers rarely repeat a value, and rarely share a time. Otherwise it returns nil.
func (c *collector) listChangeMinutes(m *meter) (minutes []int32) {
	if c.Values != Cumulative || len(m.channels) == 1 {
		return nil
	}
	for _, ch := range m.channels {
		if !rarelyRepeats(ch.samples) {
			return nil
		}
		for index, s := range ch.samples {
			if !s.isMissing() && (index == 0 || s.minute != ch.samples[index-1].minute) {
				minutes = append(minutes, s.minute)
			}
		}
	}
	readingCount := len(minutes)
	slices.Sort(minutes)
	if minutes = slices.Compact(minutes); 3*len(minutes) <= 2*readingCount {
		return nil
	}
	return minutes
}

// isScheduledOff reports whether ch, which has no sample from start to end, also lacks the local time of minute on most
// nearby days. Only days with a value beside those bounds count, which excludes the days of a long outage.
func (m *meter) isScheduledOff(ch *channel, minute, start, end int32) bool {
	reference, balance := m.findValue(minute), 0
	isReplacement := func(other *channel) bool {
		return 2*len(other.samples) < len(ch.samples) && other.findValue(minute) != nil
	}
	if reference == nil || end-start <= maxDropoutMinutes && !slices.ContainsFunc(m.channels, isReplacement) || end-start >= minutesPerDay {
		return false
	}
	for day := int32(-scheduleRadiusDays); day <= scheduleRadiusDays; day++ {
		other := m.findValue(minute + day*minutesPerDay)
		if day == 0 || other == nil {
			continue
		}
		if shift := day*minutesPerDay + int32(reference.offsetMinutes-other.offsetMinutes); ch.findValue(minute+shift) != nil {
			balance--
		} else if ch.findValue(start-1+shift) != nil || ch.findValue(end+shift) != nil {
			balance++
		}
	}
	return balance > 0
}

// addChannelGaps voids the times for which ch has no sample, unless its schedule explains that or export replaces it.
func (c *collector) addChannelGaps(m *meter, ch *channel, meterPeriod period) {
	addGap := func(s sample, start, end int32) {
		step, missingMinutes := max(int32(s.intervalMinutes), minScheduleStepMinutes), int32(0)
		if end-start >= minutesPerDay {
			step = end - start
		}
		for minute := start; minute < end; minute += step {
			if slices.ContainsFunc(m.channels, func(other *channel) bool {
				return other.replacesImport && step < minutesPerDay && other.spansGap(minute, min(minute+step, end))
			}) {
				continue
			}
			if m.isScheduledOff(ch, minute, start, end) {
				c.addWarning(WarningInference, s.line, "channel %q lacks the same time of day on most days, so it counts as zero there", ch.name)
				continue
			}
			if c.addGap(ch, s, minute, min(minute+step, end)); m.findValue(minute) != nil {
				missingMinutes += min(step, end-minute)
			}
		}
		if missingMinutes > 0 {
			c.addWarning(WarningIgnoredData, s.line, "channel %q lacks %d minutes in which another has values, so those hours are missing; if it was inactive, write 0 for them", ch.name, missingMinutes)
		}
	}
	for index, s := range ch.samples[1:] {
		addGap(s, ch.samples[index].getEndMinute(), s.minute)
	}
	first, last := ch.samples[0], ch.samples[len(ch.samples)-1]
	// A NEM12 export channel lacks an outer day only if its record is faulty or not yet written.
	isNEM12Export := ch.isExport && c.format == "nem12"
	if start := meterPeriod.first.minute; first.minute-start > maxEdgeGapMinutes {
		c.reportAbsentChannel(ch, first.line, first.minute-start)
	} else if !isNEM12Export || c.skippedRowCount > 0 {
		addGap(first, start, first.minute)
	}
	if end := meterPeriod.last.getEndMinute(); end-last.getEndMinute() > maxEdgeGapMinutes {
		c.reportAbsentChannel(ch, last.line, end-last.getEndMinute())
	} else if !isNEM12Export || c.isGrowing {
		addGap(last, last.getEndMinute(), end)
	}
}

func (c *collector) reportAbsentChannel(ch *channel, line uint32, minutes int32) {
	c.addWarning(WarningInference, line, "channel %q starts or ends %d days from the others, so it counts as not installed in that period", ch.name, minutes/minutesPerDay)
}

// addGap voids the hours from the minute start to the minute end. reference is a sample beside them.
func (c *collector) addGap(ch *channel, reference sample, start, end int32) {
	reference.offsetMinutes = int16(c.getLocalOffset(&reference))
	gap := period{first: reference, last: reference}
	gap.first.minute, gap.last.minute = start, end
	ch.gaps = append(ch.gaps, gap)
}

// alignSparseIntervals gives a channel that has rows only while it is active the intervals of the meter's
// fullest channel, because its own steps do not show them.
func (c *collector) alignSparseIntervals(m *meter, ch *channel) {
	fullest := slices.MaxFunc(m.channels, func(a, b *channel) int { return cmp.Compare(len(a.samples), len(b.samples)) })
	if ch == fullest || c.Values == Cumulative || c.format != "csv" {
		return
	}
	if a := ch.measureActivity(m.findPeriod()); a.zeroCount > 0 || a.density > maxActiveDensity {
		return
	}
	for index := range ch.samples {
		s := &ch.samples[index]
		if reference := fullest.findValue(s.minute); reference != nil {
			s.intervalMinutes = min(s.intervalMinutes, reference.intervalMinutes)
		}
	}
}
