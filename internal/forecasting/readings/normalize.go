package readings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/platform/csvfile"
)

// normalizeMeters leaves the sorted samples of every channel at distinct times, each with its local offset.
func (c *collector) normalizeMeters() error {
	if err := c.detectRegisters(); err != nil {
		return err
	}
	for _, m := range c.meters {
		for _, ch := range m.channels {
			c.markSinglePasses(ch)
		}
		if err := c.removeJitter(m); err != nil {
			return err
		}
		if err := c.applyMeterStages(m, c.removeDuplicates, c.setLocalOffsets, c.recordShortestStep); err != nil {
			return err
		}
		if c.isGrowing {
			m.rowHours, m.sparseHours, m.lateLines = c.listRowHours(m), c.listSparseHours(m), c.findLateLines(m)
		}
		if c.Values == Cumulative {
			c.removeEarlyReadings(m)
		}
	}
	return nil
}

// buildFile converts the sorted samples to segments, and those to hours.
func (c *collector) buildFile() (*File, error) {
	if err := c.normalizeMeters(); err != nil {
		return nil, err
	}
	file, addSegments := &File{}, c.addIntervalRows
	c.grid = newHourGrid(c.TimeZone, c.sampleCount)
	if c.Values == Cumulative {
		// A logger reads one register after another, so their outer readings may miss the bound of an hour.
		addSegments, c.grid.maxGapSeconds = c.addRegisters, sameTimeSeconds-1
	}
	for _, m := range c.meters {
		if p := m.findPeriod(); p.isEmpty() {
			continue
		}
		var uncertainHours []int32
		if c.isGrowing { // The file has one meter.
			uncertainHours = append(c.listHoursBeforeSinglePasses(m), c.markTruncatedTailRow(m)...)
			file.firstCoveredHour, file.firstReliableHour = c.findFirstCoveredHour(m), findFirstRowHour(m)+1
			file.rowHours, file.lateLines, file.sparseHours = m.rowHours, m.lateLines, m.sparseHours
			uncoveredCount, _ := slices.BinarySearch(file.rowHours, file.firstCoveredHour)
			file.coveredRowHours = file.rowHours[uncoveredCount:]
			first := m.findFirstSample()
			file.firstElapsedHour = int32(span{start: int64(first.minute) * 60}.alignToHours(first.offsetMinutes).start / secondsPerHour)
			file.tail.Rows = c.joinTail(m)
		}
		if err := addSegments(m); err != nil {
			return nil, err
		}
		if slices.ContainsFunc(c.grid.listUsedBins(), func(bin hourBin) bool { return bin.starts != 0 && bin.localHour != 0 }) {
			c.markIncompleteHours(m)
			c.reportConstantHours(m)
			file.homes = append(file.homes, c.grid.buildSeries(m.id))
			if c.isGrowing {
				file.homes[0].removeHours(uncertainHours)
				file.inferredIntervals, file.occurrences = c.listInferredIntervals(m, &file.homes[0]), c.grid.listOccurrences()
			}
		}
		if c.isGrowing {
			file.incomplete, file.faultyHours, file.dateOrder = c.describeFailedChannels(m), c.grid.selectFaultyHours(file.coveredRowHours), c.dateOrder
			file.faultyHours = slices.Compact(slices.Sorted(slices.Values(append(file.faultyHours, uncertainHours...))))
			file.firstCoveredHour = max(file.firstCoveredHour, file.firstReliableHour-1)
			if !m.hasOptionalChannel() {
				file.firstReliableHour = 0
			}
		} else {
			m.channels = nil
		}
	}
	if len(file.homes) == 0 && len(c.warnings) > 0 {
		return nil, fmt.Errorf("%w: every value is missing: %v", ErrNoReadings, c.warnings[len(c.warnings)-1])
	} else if len(file.homes) == 0 {
		return nil, fmt.Errorf("%w: every value is missing", ErrNoReadings)
	}
	if file.incomplete = cmp.Or(file.incomplete, c.reportAbsences()); file.incomplete != "" && !c.isGrowing && c.format == "csv" {
		return nil, errors.New(file.incomplete)
	}
	file.summary, file.warnings, file.hasSeveralOffsets = c.grid.getSummary(), c.warnings, c.grid.minOffsetMinutes < c.grid.maxOffsetMinutes
	file.summary.Format, file.summary.DuplicateCount = c.format, c.duplicateCount
	return file, nil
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
		c.resolveLeadingPass(ch)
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

// removeAbsentCells runs after the stages that need every row to tell the passes of a repeated hour apart.
func removeAbsentCells(ch *channel) error {
	ch.samples = slices.DeleteFunc(ch.samples, func(s sample) bool { return math.Float64bits(s.value) == absentCellBits })
	return nil
}

func (c *collector) setLocalOffsets(ch *channel) error {
	for index := range ch.samples {
		ch.samples[index].offsetMinutes = int16(c.getLocalOffset(&ch.samples[index]))
	}
	return nil
}

// isSecondPoll reports whether two samples with one timestamp are readings of a register within a second.
func (c *collector) isSecondPoll(a, b *sample) bool {
	return c.Values == Cumulative && !c.KeepLastDuplicate && (b.second != 0 || c.isChangeLog) && (math.Abs(b.value-a.value) <= maxIdleKWh || min(a.value, b.value) == 0)
}

// removeDuplicates keeps one sample for each timestamp. A value takes precedence over a missing one.
func (c *collector) removeDuplicates(ch *channel) error {
	var conflictErr error
	unique, conflictCount, hasLengthConflict := ch.samples[:1], 0, false
	for index, s := range ch.samples[1:] {
		if index%cancellationStride == 0 && c.checkCanceled() != nil {
			return c.checkCanceled()
		}
		kept := &unique[len(unique)-1]
		if step := s.getSecond() - kept.getSecond(); step >= sameTimeSeconds || step > 0 && c.Values == Cumulative {
			unique, hasLengthConflict = append(unique, s), false
			continue
		}
		c.duplicateCount++
		switch {
		case s.isMissing(), hasLengthConflict:
		case kept.isMissing():
			*kept = s
		case min(s.statedMinutes, kept.statedMinutes) != 0 && s.isLong() != kept.isLong():
			if kept.isLong() {
				*kept, s = s, *kept
			}
			c.addWarning(WarningIgnoredData, s.line, "the row covers more than an hour and overlaps that of line %d, so it is skipped as a total", kept.line)
		case s.intervalMinutes != kept.intervalMinutes:
			return newOverlapError(kept, &s)
		case min(s.statedMinutes, kept.statedMinutes) != 0 && s.statedMinutes != kept.statedMinutes && c.Values != Cumulative:
			c.addWarning(WarningIgnoredData, s.line, "the row overlaps that of line %d and has another length, so its hour is missing", kept.line)
			kept.value, kept.statedMinutes, hasLengthConflict = math.NaN(), min(s.statedMinutes, kept.statedMinutes), true
		case c.isSecondPoll(kept, &s):
			kept.value = max(kept.value, s.value)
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
