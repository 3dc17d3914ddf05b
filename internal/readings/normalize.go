package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/csvfile"
)

// normalizeMeters rewrites every channel so that its samples are sorted, disjoint intervals, each with
// its start in UTC, its length, its local offset and its energy.
func (c *collector) normalizeMeters() error {
	meterSteps := make([]stepSummary, len(c.meters))
	var fileSteps stepSummary
	for index, m := range c.meters {
		for _, ch := range m.channels {
			if err := c.applyStages(ch, c.resolveLocalTimes, c.sortSamples, c.separateRepeatedHour); err != nil {
				return err
			}
		}
		stages := []func(*channel) error{c.removeJitter, c.removeDuplicates}
		// One logger writes all registers, but one that rarely changes has too few steps to show how.
		if slices.ContainsFunc(m.channels, c.isIrregularRegister) {
			c.removeEarlyReadings(m)
			c.addLoggerGaps(m)
			stages, c.changeMinutes = slices.Insert(stages, 0, c.resampleRegister), c.listChangeMinutes(m)
		}
		for _, ch := range m.channels {
			if err := c.applyStages(ch, stages...); err != nil {
				return err
			}
			meterSteps[index].addSamples(ch.samples)
		}
		fileSteps.merge(meterSteps[index])
	}
	if err := c.detectRegisters(); err != nil {
		return err
	}
	for index, m := range c.meters {
		steps := meterSteps[index]
		if steps.count < minInferenceStepCount {
			steps = fileSteps
		}
		if err := c.resolveMeter(m, steps); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) resolveMeter(m *meter, steps stepSummary) error {
	c.removeEarlyReadings(m)
	if err := c.applyMeterStages(m,
		c.removeExtraReadings,
		func(ch *channel) error { return c.addLongIntervalGaps(m, ch) },
		func(ch *channel) error { return c.resolveIntervals(ch, steps) },
		func(ch *channel) error { c.alignSparseIntervals(m, ch); return nil },
		func(ch *channel) error { return c.resolveRegisterTimes(ch.samples) },
	); err != nil {
		return err
	}
	c.addLoggerGaps(m)
	err := c.applyMeterStages(m,
		c.resolveValues, c.convertToEnergy, c.removeOutliers, c.checkChannel,
		func(ch *channel) error { c.resolveReplacedImport(m, ch); return c.checkChannelPart(m, ch) },
		func(ch *channel) error { c.resolveCoverage(m, ch); return c.checkChannelSum(m, ch) },
	)
	if err == nil {
		c.addRegisterEdgeGaps(m)
	}
	return err
}

// applyMeterStages completes each stage for all channels before the next, because some stages compare them.
func (c *collector) applyMeterStages(m *meter, stages ...func(*channel) error) error {
	for _, stage := range stages {
		for _, ch := range m.channels {
			if err := c.applyStages(ch, stage); err != nil {
				return err
			}
		}
	}
	return nil
}

// applyStages runs the stages in order, as long as ch has samples.
func (c *collector) applyStages(ch *channel, stages ...func(*channel) error) error {
	for _, stage := range stages {
		if err := c.checkCanceled(); err != nil || len(ch.samples) == 0 {
			return err
		}
		if err := stage(ch); err != nil {
			return err
		}
	}
	return nil
}

func (c *collector) resolveLocalTimes(ch *channel) (err error) {
	if c.timeBase == csvfile.BaseWallClock {
		ch.samples, err = c.convertToUTC(ch.samples)
	}
	return err
}

func (c *collector) sortSamples(ch *channel) (err error) {
	comparisonCount := 0
	slices.SortFunc(ch.samples, func(a, b sample) int {
		if comparisonCount++; comparisonCount%cancellationStride == 0 {
			err = c.checkCanceled()
		}
		switch {
		case err != nil:
			return 0 // If all samples are equal, the sort ends after a pass.
		case a.minute != b.minute:
			return cmp.Compare(a.minute, b.minute)
		}
		return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(a.line, b.line))
	})
	return err
}

func (c *collector) resolveIntervals(ch *channel, steps stepSummary) (err error) {
	if ch.samples[0].intervalMinutes == 0 {
		if ch.samples, err = c.setIntervals(ch.samples, steps); err == nil {
			c.applyStatedIntervals(ch.samples)
			c.reportIntervalChanges(ch.samples)
			err = c.checkLongerSteps(ch)
		} else if c.Values == Cumulative && steps.count > 0 {
			err = fmt.Errorf("%w; if the register is logged only when it changes, pass the logger's polling interval as --interval-minutes", err)
		}
	}
	return err
}

func (c *collector) resolveValues(ch *channel) error {
	if c.Values == Cumulative {
		return c.subtractRegisters(ch)
	}
	if c.Timestamps == "" && hasInclusiveEnds(ch.samples) {
		return fmt.Errorf("line %d: timestamps such as 00:59 or 00:59:59 seem to be the ends of their intervals; pass --timestamps end or --timestamps start", ch.samples[0].line)
	}
	if c.Timestamps == IntervalEnd {
		shiftToStart(ch.samples)
	}
	return nil
}

// hasInclusiveEnds reports whether nearly all timestamps are in the last second or minute before an interval's bound.
func hasInclusiveEnds(samples []sample) bool {
	count := 0
	for _, s := range samples {
		if grid := int32(min(s.intervalMinutes, 15)); s.second == -1 || s.second == 0 && grid >= 5 && (s.minute+1)%grid == 0 {
			count++
		}
	}
	return 10*count > 9*len(samples)
}

func (c *collector) convertToEnergy(ch *channel) error {
	for index := range ch.samples {
		s := &ch.samples[index]
		if s.isPower {
			s.value *= float64(s.intervalMinutes) / 60
		}
		s.offsetMinutes = int16(c.getLocalOffset(s))
	}
	return nil
}

// removeDuplicates keeps one sample for each timestamp. A value takes precedence over a missing one.
func (c *collector) removeDuplicates(ch *channel) error {
	var conflictErr error
	unique, conflictCount := ch.samples[:1], 0
	for index, s := range ch.samples[1:] {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		kept := &unique[len(unique)-1]
		if s.minute != kept.minute {
			unique = append(unique, s)
			continue
		}
		c.duplicateCount++
		switch {
		case s.isMissing():
		case kept.isMissing():
			*kept = s
		case min(s.statedMinutes, kept.statedMinutes) != 0 && s.isLong() != kept.isLong():
			if kept.isLong() {
				*kept, s = s, *kept
			}
			c.addWarning(WarningIgnoredData, s.line, "the row covers more than an hour and overlaps that of line %d, so it is skipped as a total", kept.line)
		case s.intervalMinutes != kept.intervalMinutes:
			return newOverlapError(kept, &s)
		case s.value != kept.value:
			if conflictCount++; conflictErr == nil {
				conflictErr = fmt.Errorf("line %d: the value differs from that of line %d for the same meter and time; pass --meter-column, --channel-column or --time-column if a column distinguishes them, --values cumulative if it is a register, or --keep-last-duplicate if it is a correction", s.line, kept.line)
			}
			c.addWarning(WarningReplacedValue, s.line, "the value replaces that of line %d for the same time", kept.line)
			if s.line >= kept.line {
				kept.value, kept.isPower, kept.line = s.value, s.isPower, s.line
			}
		}
	}
	ch.samples = unique
	if c.sectionErr != nil && conflictCount > maxIsolatedRowCount {
		return c.sectionErr
	}
	// Conflicts in a third of the intervals are a second register or meter, not corrections.
	if c.KeepLastDuplicate || c.isGrowing && 3*conflictCount < len(unique) {
		return nil
	}
	return conflictErr
}

// shiftToStart converts end timestamps. An interval that ends at a daylight-saving transition starts
// with the offset of the timestamp before it.
func shiftToStart(samples []sample) {
	for index := range samples {
		// 00:59 is the last minute of the interval that ends at 01:00.
		if s := &samples[index]; s.intervalMinutes%5 == 0 && (s.minute+1)%5 == 0 {
			s.minute++
		}
	}
	for index := len(samples) - 1; index >= 0; index-- {
		s := &samples[index]
		s.minute -= int32(s.intervalMinutes)
		if index > 0 && samples[index-1].minute == s.minute {
			s.offsetMinutes = samples[index-1].offsetMinutes
		}
	}
}

func (c *collector) checkChannel(ch *channel) error {
	var previous *sample
	negativeCount, isUnsigned := 0, ch.isExport && !splitWords(ch.name).containsAny(netWords)
	for index := range ch.samples {
		s := &ch.samples[index]
		if s.isMissing() {
			continue
		}
		if previous != nil && s.minute < previous.minute+int32(previous.intervalMinutes) {
			return newOverlapError(previous, s)
		}
		if isUnsigned && s.value < 0 {
			if negativeCount++; !c.isGrowing || negativeCount > maxIsolatedRowCount {
				return fmt.Errorf("line %d: export %q is negative (%.10g kWh); if it is already signed, pass it as --import-column or --import-channel", s.line, ch.name, s.value)
			}
			c.addWarning(WarningUnreadableRow, s.line, "export %q is negative, so the interval is missing", ch.name)
			s.value = math.NaN()
		}
		previous = s
	}
	return nil
}

func newOverlapError(earlier, later *sample) error {
	return fmt.Errorf("line %d: the interval overlaps the %d-minute interval of line %d", later.line, earlier.intervalMinutes, earlier.line)
}
