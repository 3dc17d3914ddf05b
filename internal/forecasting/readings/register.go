package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// irregularIntervalMinutes is the interval in which the summary counts a register whose timestamps follow none.
const irregularIntervalMinutes = 15

// registerSteps converts the readings of a meter whose values are cumulative.
type registerSteps struct {
	*collector
	// rows has the times of all rows, and readings those of the valid readings.
	rows, readings *timeline
	// trimmed is that of [collector.findTrimmedSpan].
	trimmed span
}

// addRegisters adds a segment for each step of m's registers to the grid.
func (c *collector) addRegisters(m *meter) error {
	r := registerSteps{collector: c, rows: c.buildTimeline(m), trimmed: c.findTrimmedSpan(m)}
	if r.rows.intervals[0] == 0 {
		return c.newUnknownIntervalError()
	}
	if err := c.applyMeterStages(m, c.checkRegister, r.resolveTimes); err != nil {
		return err
	}
	if err := cmp.Or(c.markFaultyReadings(m), c.grid.startMeter(m.id, m.findPeriod())); err != nil {
		return err
	}
	c.classifyChannels(m)
	m.continueFaults()
	if r.readings = m.mergeTimes(false); len(r.readings.times) == 0 {
		return nil
	}
	return c.applyMeterStages(m, r.addSegments)
}

func (c *collector) checkRegister(ch *channel) error {
	if index := slices.IndexFunc(ch.samples, func(s sample) bool { return s.isPower }); index != absent {
		return fmt.Errorf("line %d: --values cumulative requires a unit of energy, not of power", ch.samples[index].line)
	}
	if e := collectRegisterEvidence(ch.samples); !e.rarelyDecreases() && !e.isDailyCounter() && (!c.isGrowing || e.decreaseCount > maxIsolatedRowCount) {
		return fmt.Errorf("line %d: the register %q decreases %d times in %d steps; --values cumulative requires separate registers for import and export",
			ch.samples[0].line, ch.name, e.decreaseCount, e.stepCount)
	}
	return nil
}

// resolveTimes moves each reading to the instant at which it was taken. Beside the start of an interval, some
// exports give the reading at that start, and others the one at the interval's end.
func (r *registerSteps) resolveTimes(ch *channel) error {
	if r.startColumn == "" || r.hasIntervalNumbers || r.declaredTimestamps == IntervalEnd {
		return nil
	}
	if r.declaredTimestamps == "" {
		return fmt.Errorf("column %q has the start of each interval, and the register may be read at its start or its end; pass --timestamps start if a value includes "+
			"the interval that starts at its timestamp, --timestamps end if it counts up to its timestamp, or --time-column with the time of the reading", r.startColumn)
	}
	moved, isDeclared := ch.samples[:0], r.IntervalMinutes != 0 || r.isDeclaredSparse(ch)
	for index, s := range ch.samples {
		timeIndex := r.rows.findIndex(s.getSecond())
		stated := 60 * cmp.Or(int64(s.intervalMinutes), int64(s.statedMinutes))
		step, length := r.rows.getStep(timeIndex), cmp.Or(stated, int64(r.rows.intervals[timeIndex]))
		if stated == 0 && !isDeclared && step > length && !matchesInterval(step, length) {
			continue // The row's length, and so the time of its reading, is unknown.
		}
		s.setSecond(s.getSecond() + length)
		if index+1 < len(ch.samples) && s.getSecond() >= ch.samples[index+1].getSecond() {
			next := &ch.samples[index+1]
			s.minute, s.second, s.offsetMinutes = next.minute, next.second, next.offsetMinutes
		}
		moved = append(moved, s)
	}
	ch.samples = moved
	return nil
}

// isPolled reports whether the options state that the logger checked ch once per interval and wrote each change.
func (r *registerSteps) isPolled(ch *channel) bool {
	return ch.isSparse && r.IntervalMinutes != 0
}

// findPreviousPoll returns the last time before second at which the logger is known to have run, or else second.
func (r *registerSteps) findPreviousPoll(ch *channel, second int64) int64 {
	previous := r.readings.times[r.readings.findIndex(second-sameTimeSeconds)]
	if interval := int64(r.IntervalMinutes) * 60; r.isPolled(ch) && 2*(second-previous) > 3*interval {
		return second - interval
	}
	if second-previous < sameTimeSeconds {
		return second
	}
	return previous
}

// mayLackReadings reports whether ch may have readings between start and end that the load does not have.
func (r *registerSteps) mayLackReadings(ch *channel, start, end *sample) bool {
	omitted := r.previousTail.OmittedHours[ch.key]
	count, _ := slices.BinarySearch(omitted, start.getLocalHour())
	return count < len(omitted) && omitted[count] <= end.getLocalHour() || start.getSecond() < r.trimmed.end && end.getSecond() > r.trimmed.start
}

// addSegments adds the steps between ch's valid readings, and the time before the first and after the last.
func (r *registerSteps) addSegments(ch *channel) error {
	// known is the last valid reading, at the latest time at which the register is known to have had its value.
	known, hasFault := sample{value: math.NaN(), offsetMinutes: ch.samples[0].offsetMinutes}, ch.startsWithFault
	known.setSecond(r.readings.times[0])
	if ch.isSparse && r.trimmed.countSeconds() > 0 {
		r.grid.addSegment(ch, segment{r.trimmed, math.NaN(), ch.samples[0].line, known.offsetMinutes})
	}
	for index := range ch.samples {
		if index%cancellationStride == 0 && r.checkCanceled() != nil {
			return r.checkCanceled()
		}
		s := &ch.samples[index]
		if ch.isSparse && !known.isMissing() && s.value != known.value && r.mayLackReadings(ch, &known, s) {
			known.value = math.NaN() // as at the start of a file
		}
		// Only a declaration says when the energy between two readings was used.
		if !hasFault && (ch.isSparse || ch.isUnused && index == 0) {
			poll := r.findPreviousPoll(ch, s.getSecond())
			if isJump := computeStepKW(s.value-known.value, s.getSecond()-poll) > maxHomeKW; !isJump && poll > known.getSecond() && poll < s.getSecond() {
				r.addKnownSegment(ch, segment{span{known.getSecond(), poll}, 0, s.line, known.offsetMinutes})
				known.setSecond(poll)
			}
		}
		if s.isMissing() {
			hasFault = true
			continue
		}
		if _, isReset := slices.BinarySearch(ch.resetIndexes, index); isReset && !known.isMissing() {
			r.addWarning(WarningRegisterDropout, s.line, "register %q jumps from %.10g kWh to %.10g kWh, so that step is left out", ch.name, known.value, s.value)
			known.value, hasFault = math.NaN(), true
		}
		r.addStep(ch, &known, s, hasFault)
		known, hasFault = *s, false
	}
	rest := segment{span{known.getSecond(), r.readings.times[len(r.readings.times)-1]}, 0, ch.samples[len(ch.samples)-1].line, known.offsetMinutes}
	switch {
	case ch.known.ValueCount == 0 || rest.countSeconds() <= 0:
	case hasFault:
		r.addFaultySegment(ch, rest, true)
	case ch.isSparse || ch.isUnused:
		r.addKnownSegment(ch, rest)
	}
	return nil
}

// addStep adds the step between two readings. start has no value if it is the start of the file, or precedes a reset.
func (r *registerSteps) addStep(ch *channel, start, end *sample, hasFault bool) {
	g := segment{span{start.getSecond(), end.getSecond()}, end.value - start.value, end.line, start.offsetMinutes}
	if g.kWh < 0 { // Any decrease but a daily restart is a fault or a reset.
		g.kWh = end.value
		if midnight := min(buildMidnightZero(end).getSecond(), g.end); midnight-g.start >= sameTimeSeconds && (hasFault || !r.isChangeLog) {
			r.addWarning(WarningRegisterDropout, end.line, "register %q restarts without a reading of the day's total, so the end of that day is missing", ch.name)
			r.grid.addSegment(ch, segment{span{g.start, midnight}, math.NaN(), g.line, g.offsetMinutes})
			g.start = midnight
		}
	}
	switch mayBeSparse := ch.isSparse || ch.isUnused && r.isGrowing; {
	case g.countSeconds() <= 0:
	// A sparse register's first reading was written because of a change, whose size the file does not show.
	case start.isMissing() && !hasFault && (g.countSeconds() < sameTimeSeconds || end.value <= maxIdleKWh || !mayBeSparse):
	case start.isMissing() || hasFault && g.kWh > maxIdleKWh:
		r.addFaultySegment(ch, g, hasFault)
	case g.isDivisible():
		r.addKnownSegment(ch, g)
	case r.findPreviousPoll(ch, g.end)-g.start >= sameTimeSeconds && !ch.isSparse && !ch.isUnused:
		// Another register has readings in the step, so this one counts as absent, which gives the remedy.
		r.grid.coverSegment(g)
	default:
		r.addWarning(WarningIgnoredData, g.line, "register %q adds %.6g kWh in %d minutes without a reading, which are left out, so those hours are missing; "+
			"if it is written only when it changes, pass %s and the logger's polling interval as --interval-minutes", ch.name, g.kWh, g.countSeconds()/60, formatSparseOption(ch.name))
		g.kWh = math.NaN()
		r.grid.addSegment(ch, g)
	}
}

// addFaultySegment voids the hours of g. Unless hasFault is set, the cause is the start of the file.
func (r *registerSteps) addFaultySegment(ch *channel, g segment, hasFault bool) {
	if hasFault {
		r.grid.markFault(g)
	}
	r.addWarning(WarningIgnoredData, g.line, "register %q has no valid step for %d minutes, so those hours are missing", ch.name, g.countSeconds()/60)
	g.kWh = math.NaN()
	r.grid.addSegment(ch, g)
}

// addKnownSegment adds the divisible segment g, except where no register has a reading for over a day. That may be
// time that the logger's clock skipped.
func (r *registerSteps) addKnownSegment(ch *channel, g segment) {
	t := r.readings
	g.end = min(g.end, t.times[len(t.times)-1]+sameTimeSeconds)
	for index := t.findIndex(g.start); index < len(t.times) && t.times[index]+sameTimeSeconds < g.end && !r.isPolled(ch); index++ {
		if step := t.getStep(index); step > secondsPerDay {
			r.addWarning(WarningIgnoredData, g.line, "no register has a reading for %d hours, so they are missing; if the logger's clock was set forward there, delete the earlier rows", step/secondsPerHour)
			r.addCountedSegment(ch, segment{span{g.start, t.times[index]}, 0, g.line, g.offsetMinutes})
			r.grid.addSegment(ch, segment{span{t.times[index], t.times[index+1]}, math.NaN(), g.line, g.offsetMinutes})
			g.start = t.times[index+1]
		}
	}
	r.addCountedSegment(ch, g)
}

func (r *registerSteps) addCountedSegment(ch *channel, g segment) {
	if g.countSeconds() <= 0 {
		return
	}
	minutes := roundInterval(int64(r.rows.intervals[r.rows.findIndex(g.start)]))
	if isIrregular := 3*r.rows.runStepCount <= 2*len(r.rows.times) && len(r.rows.times) > minPatternStepCount; isIrregular && r.IntervalMinutes == 0 {
		minutes = max(irregularIntervalMinutes, roundInterval(r.shortestStep.seconds))
	}
	r.grid.countSegment(ch, g, minutes)
	r.grid.addSegment(ch, g)
}
