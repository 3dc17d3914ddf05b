package readings

import (
	"cmp"
	"fmt"
	"math"
)

// isLong reports whether the row states a length that is too long to divide.
func (s *sample) isLong() bool {
	return int64(s.statedMinutes)*60 > maxSegmentSeconds
}

// intervalRows converts the rows of a meter whose values are energies or mean powers of intervals.
type intervalRows struct {
	*collector
	meter *meter
	// timeline is nil if the format states the length of every interval.
	timeline *timeline
	// direction is 1 if an interval extends from its timestamp toward the next one, and -1 toward the previous one.
	direction int
}

// addIntervalRows adds a segment for each row of m to the grid.
func (c *collector) addIntervalRows(m *meter) error {
	r, p := intervalRows{collector: c, meter: m, direction: 1}, m.findPeriod()
	if c.Timestamps == IntervalEnd {
		r.direction = -1
	}
	if err := c.grid.startMeter(m.id, p); err != nil {
		return err
	}
	firstStage := checkOverlaps
	if p.first.intervalMinutes == 0 {
		r.discardInvalidLengths()
		m.hasInferredIntervals = c.IntervalMinutes == 0
		r.timeline, firstStage = c.buildTimeline(m), r.setIntervals
	}
	removeNegativeImport := func(ch *channel) error { return c.removeNegativeImport(m, ch) }
	if err := c.applyMeterStages(m, firstStage, convertToEnergy, c.removeOutliers, c.checkExportSign, removeNegativeImport); err != nil {
		return err
	}
	c.classifyChannels(m)
	return c.applyMeterStages(m,
		func(ch *channel) error { return c.checkChannelPart(m, ch) },
		func(ch *channel) error { return c.checkChannelSum(m, ch) },
		r.addSegments)
}

func checkOverlaps(ch *channel) error {
	var previous *sample
	for index := range ch.samples {
		if s := &ch.samples[index]; !s.isMissing() {
			if previous != nil && s.minute < previous.getEndMinute() {
				return newOverlapError(previous, s)
			}
			previous = s
		}
	}
	return nil
}

func newOverlapError(earlier, later *sample) error {
	return fmt.Errorf("line %d: the interval overlaps the %d-minute interval of line %d", later.line, earlier.intervalMinutes, earlier.line)
}

// measureChannelStep returns the seconds from the row at index to ch's next one in r.direction, or math.MaxInt32.
func (r *intervalRows) measureChannelStep(ch *channel, index int) int64 {
	next := index + r.direction
	if next < 0 || next == len(ch.samples) {
		return math.MaxInt32
	}
	return int64(r.direction) * (ch.samples[next].getSecond() - ch.samples[index].getSecond())
}

// overlapsNextRow reports whether the stated length of the row at index reaches past ch's next row.
func (r *intervalRows) overlapsNextRow(ch *channel, index int) bool {
	minutes := int64(ch.samples[index].statedMinutes)
	return minutes != 0 && (minutes-1)*60 >= r.measureChannelStep(ch, index)
}

// discardInvalidLengths clears each stated length that the options override, or that is an artifact. If most
// lengths overlap, none is in minutes. Otherwise a row that overlaps the next one contradicts it, and becomes a fault.
func (r *intervalRows) discardInvalidLengths() {
	rowCount, overlapCount := 0, 0
	for _, ch := range r.meter.channels {
		for index := range ch.samples {
			if rowCount++; r.overlapsNextRow(ch, index) {
				overlapCount++
			}
		}
	}
	for _, ch := range r.meter.channels {
		for index := range ch.samples {
			s := &ch.samples[index]
			if 2*overlapCount < rowCount && r.IntervalMinutes == 0 && !s.isLong() && !s.isMissing() && r.overlapsNextRow(ch, index) && !r.isClockChangeArtifact(s) {
				r.addWarning(WarningIgnoredData, s.line, "the row overlaps that of line %d, so its hour is missing", ch.samples[index+r.direction].line)
				s.value = math.NaN()
			}
			if 2*overlapCount >= rowCount || s.isLong() && r.isClockChangeArtifact(s) || !s.isLong() && (r.IntervalMinutes != 0 || r.overlapsNextRow(ch, index)) {
				s.statedMinutes = 0
			}
		}
	}
}

// isClockChangeArtifact reports whether s seems long only because it includes the hour that the clocks skip, or
// starts and ends at the same time of day in the hour that they repeat.
func (r *intervalRows) isClockChangeArtifact(s *sample) bool {
	if r.TimeZone == nil {
		return false
	}
	change := r.zone.getOffset(s.minute+60) - r.zone.getOffset(s.minute)
	return change > 0 && int32(s.statedMinutes) <= 60+change || change < 0 && s.statedMinutes == minutesPerDay
}

// findStepIndex returns the index of s in the timeline, and that of the step in which its interval lies, which may be -1.
func (r *intervalRows) findStepIndex(s *sample) (timeIndex, stepIndex int) {
	timeIndex = r.timeline.findIndex(s.getSecond())
	return timeIndex, min(timeIndex, timeIndex+r.direction)
}

// setIntervals gives each row its nominal length. It warns of a change, because regular gaps look the same.
func (r *intervalRows) setIntervals(ch *channel) error {
	for index := range ch.samples {
		s := &ch.samples[index]
		_, stepIndex := r.findStepIndex(s)
		seconds := int64(r.timeline.intervals[max(stepIndex, 0)])
		if s.statedMinutes != 0 && !s.isLong() {
			seconds = int64(s.statedMinutes) * 60
		}
		if seconds == 0 {
			return r.newUnknownIntervalError()
		}
		s.intervalMinutes = roundInterval(seconds)
		if previous := ch.samples[max(index-1, 0)].intervalMinutes; previous != s.intervalMinutes {
			r.addWarning(WarningIntervalChange, s.line, "the interval changes from %d to %d minutes; if the longer steps are gaps, pass --interval-minutes %d",
				previous, s.intervalMinutes, min(previous, s.intervalMinutes))
		}
		if r.IntervalMinutes != 0 && !r.isGrowing && 3*r.measureChannelStep(ch, index) <= 2*seconds && !s.isMissing() && !ch.samples[index+r.direction].isMissing() {
			return fmt.Errorf("%w; check --interval-minutes", newOverlapError(s, &ch.samples[index+r.direction]))
		}
	}
	return nil
}

func convertToEnergy(ch *channel) error {
	for index := range ch.samples {
		if s := &ch.samples[index]; s.isPower {
			s.value *= float64(s.intervalMinutes) / 60
		}
	}
	return nil
}

// lengthStatus says whether the file shows how long a row is.
type lengthStatus uint8

const (
	lengthKnown lengthStatus = iota
	// lengthUnconfirmed means that the meter has a row one interval later, but the channel has none.
	lengthUnconfirmed
	// lengthUnknown means that the meter's next row is not one interval later.
	lengthUnknown
)

// measureRow returns the timestamp and the length, in seconds, of the row at index. hasRow marks the times of the
// timeline at which ch or another tariff of it has a row.
func (r *intervalRows) measureRow(ch *channel, index int, hasRow []bool) (second, length int64, status lengthStatus) {
	s, t := &ch.samples[index], r.timeline
	switch {
	case t == nil:
		return s.getSecond(), int64(s.intervalMinutes) * 60, lengthKnown
	case s.statedMinutes == math.MaxUint16:
		return s.getSecond(), r.measureChannelStep(ch, index), lengthKnown
	case s.isLong():
		return s.getSecond(), min(int64(s.statedMinutes)*60, r.measureChannelStep(ch, index)), lengthKnown
	}
	timeIndex, stepIndex := r.findStepIndex(s)
	step, isDeclared := t.getStep(stepIndex), r.IntervalMinutes != 0 || ch.isSparse || ch.isUnused && s.value == 0
	second, length = t.times[timeIndex], int64(t.intervals[max(stepIndex, 0)])
	switch {
	case s.statedMinutes != 0:
		if length = int64(s.statedMinutes) * 60; max(step-length, length-step) < 60 {
			length = step
		}
	case matchesInterval(step, length):
		if length = step; !isDeclared && !hasRow[timeIndex+r.direction] {
			status = lengthUnconfirmed
		}
	case isDeclared && (step == 0 || step > length):
	case step == 0 && matchesInterval(t.getStep(stepIndex-r.direction), length) && hasRow[timeIndex-r.direction]: // The channel ends with the file.
	default:
		length, status = min(length, cmp.Or(step, t.getStep(stepIndex-r.direction), length)), lengthUnknown
	}
	return second, length, status
}

// markTariffRows returns the hasRow of measureRow.
func (r *intervalRows) markTariffRows(ch *channel) []bool {
	if r.timeline == nil {
		return nil
	}
	hasRow := make([]bool, len(r.timeline.times))
	for _, other := range r.meter.channels {
		if other.groupKey == ch.groupKey {
			for index := range other.samples {
				hasRow[r.timeline.findIndex(other.samples[index].getSecond())] = true
			}
		}
	}
	return hasRow
}

// buildSpan returns the span of length seconds that extends from second in r.direction.
func (r *intervalRows) buildSpan(second, length int64) span {
	other := second + int64(r.direction)*length
	return span{min(second, other), max(second, other)}
}

// addSegments adds ch's rows to the grid. The totals include the energy of a row whose hours are missing.
func (r *intervalRows) addSegments(ch *channel) error {
	hasRow, irregularCount := r.markTariffRows(ch), 0
	for index := range ch.samples {
		if index%cancellationStride == 0 && r.checkCanceled() != nil {
			return r.checkCanceled()
		}
		s := &ch.samples[index]
		offsetMinutes, isOffsetKnown := r.findStartOffset(ch, index)
		if !isOffsetKnown {
			if !r.isGrowing || r.findPreviousRow(ch, index) != nil { // After a trim, the history has the hour of the first row.
				r.addWarning(WarningIgnoredData, s.line, "the clocks may have changed at this row's end, so its hour is unknown; pass --time-zone")
			}
			continue
		}
		second, length, status := r.measureRow(ch, index, hasRow)
		g, interval := segment{r.buildSpan(second, length), s.value, s.line, offsetMinutes}, int64(s.intervalMinutes)*60
		if s.isPower {
			g.kWh *= float64(min(length, math.MaxUint16*60)) / float64(interval)
		}
		if counted := g; !s.isMissing() {
			if status != lengthUnknown { // Even a long row is one reading.
				counted.span = r.buildSpan(second, interval)
			}
			r.grid.countSegment(ch, counted, s.intervalMinutes)
		}
		r.addRowSegment(ch, g, status)
		// The shortest step of a logger that writes whenever a value changes is a minute or two.
		if status == lengthUnknown && s.intervalMinutes < 5 {
			if irregularCount++; irregularCount > max(2, len(r.timeline.times)/3) {
				return fmt.Errorf("line %d: the timestamps are irregular; export fixed intervals, pass --values cumulative for a register, or pass --interval-minutes if the longer steps are gaps", s.line)
			}
		}
	}
	return nil
}

func (r *intervalRows) addRowSegment(ch *channel, g segment, status lengthStatus) {
	switch {
	case math.IsNaN(g.kWh):
		r.grid.markFault(g)
	case status == lengthUnconfirmed && !ch.isUnused:
		r.grid.coverSegment(g) // The channel counts as absent, which gives the remedy.
		return
	case status != lengthKnown:
		r.addWarning(WarningIgnoredData, g.line, "the adjacent row of %q is not one interval away, so this row's length is unknown and its hours are missing; if every row has the same length, pass --interval-minutes", ch.name)
		g.kWh = math.NaN()
	case !g.isDivisible():
		r.addWarning(WarningIgnoredData, g.line, "the value of %q covers more than an hour, so its hours are missing", ch.name)
	}
	r.grid.addSegment(ch, g)
}
