package readings

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

const (
	// minInferenceStepCount is the number of steps from which a meter's own timestamps determine its
	// interval. A meter with fewer has the file's interval.
	minInferenceStepCount = 24
	// maxLongStepRun is the longest run of equal steps above the interval that still counts as gaps.
	maxLongStepRun = 12
)

// normalizer rewrites channels so that their samples are sorted, disjoint intervals, each with its
// start in UTC, its length, its local offset and its energy.
type normalizer struct {
	options        *Options
	timeBase       timeBase
	zone           zoneCache
	duplicateCount int
}

func (n *normalizer) normalizeMeters(meters []*meter) error {
	meterSteps := make([]stepSummary, len(meters))
	var fileSteps stepSummary
	for index, m := range meters {
		for _, c := range m.channels {
			if err := n.sortChannel(c); err != nil {
				return err
			}
			meterSteps[index].addSamples(c.samples)
		}
		fileSteps.merge(meterSteps[index])
	}
	for index, m := range meters {
		steps := meterSteps[index]
		if steps.count < minInferenceStepCount {
			steps = fileSteps
		}
		for _, c := range m.channels {
			if err := n.normalizeChannel(c, steps); err != nil {
				return err
			}
		}
	}
	return nil
}

func (n *normalizer) sortChannel(c *channel) (err error) {
	if n.timeBase == baseWallClock && len(c.samples) > 0 {
		if c.samples, err = n.zone.convertToUTC(c.samples); err != nil {
			return err
		}
	}
	slices.SortFunc(c.samples, func(a, b sample) int {
		return cmp.Or(cmp.Compare(a.minute, b.minute), cmp.Compare(a.line, b.line))
	})
	return nil
}

func (n *normalizer) normalizeChannel(c *channel, steps stepSummary) (err error) {
	if len(c.samples) == 0 {
		return nil
	}
	if c.samples[0].intervalMinutes == 0 {
		if err := n.setIntervals(c.samples, steps); err != nil {
			return err
		}
	}
	if c.samples, err = n.removeDuplicates(c.samples); err != nil {
		return err
	}
	switch {
	case n.options.Values == Cumulative:
		if c.samples, err = subtractRegisters(c.samples); err != nil {
			return err
		}
	case n.options.Values == "" && isLikelyCumulative(c.samples):
		return fmt.Errorf("line %d: the values of %q never decrease, like a cumulative register; pass --values cumulative or --values interval", c.samples[0].line, c.name)
	case n.options.Timestamps == IntervalEnd:
		shiftToStart(c.samples)
	}
	for index := range c.samples {
		s := &c.samples[index]
		if s.isPower {
			s.value *= float64(s.intervalMinutes) / 60
		}
		if n.zone.location != nil {
			s.offsetMinutes = int16(n.zone.getOffset(s.minute))
		}
	}
	return checkChannel(c)
}

// stepSummary describes the distances between consecutive timestamps that have values.
type stepSummary struct {
	count           int
	shortestMinutes int32
	shortestLine    uint32
}

func (s *stepSummary) addSamples(samples []sample) {
	var previous *sample
	for index := range samples {
		if current := &samples[index]; !current.isMissing() {
			if previous != nil && current.minute != previous.minute {
				s.merge(stepSummary{count: 1, shortestMinutes: current.minute - previous.minute, shortestLine: current.line})
			}
			previous = current
		}
	}
}

func (s *stepSummary) merge(other stepSummary) {
	if other.count > 0 && (s.count == 0 || other.shortestMinutes < s.shortestMinutes) {
		s.shortestMinutes, s.shortestLine = other.shortestMinutes, other.shortestLine
	}
	s.count += other.count
}

// setIntervals gives every sample the interval of the options, or else the shortest step.
func (n *normalizer) setIntervals(samples []sample, steps stepSummary) error {
	minutes := n.options.IntervalMinutes
	if minutes == 0 {
		minutes = int(steps.shortestMinutes)
		if steps.count == 0 {
			return errors.New("no meter has values at two different times, so the interval is unknown; pass --interval-minutes")
		}
		if !isValidInterval(minutes) {
			return fmt.Errorf("line %d: the shortest step between timestamps is %d minutes, expected %s", steps.shortestLine, minutes, expectedIntervals)
		}
		if err := checkConstantInterval(samples, steps); err != nil {
			return err
		}
	}
	for index := range samples {
		samples[index].intervalMinutes = uint8(minutes)
	}
	return nil
}

// checkConstantInterval rejects a file whose interval changes, which would otherwise read as gaps.
func checkConstantInterval(samples []sample, steps stepSummary) error {
	var runLength int
	var runStep int32
	var runLine uint32
	for index := 1; index < len(samples); index++ {
		step := samples[index].minute - samples[index-1].minute
		if step == 0 {
			continue
		}
		if step != runStep {
			runLength, runStep, runLine = 0, step, samples[index].line
		}
		if runLength++; runLength > maxLongStepRun && step > steps.shortestMinutes && step <= 60 {
			return fmt.Errorf("line %d: readings are %d minutes apart from here, but %d minutes at line %d; split the file, or pass --interval-minutes %[3]d if the longer steps are gaps",
				runLine, step, steps.shortestMinutes, steps.shortestLine)
		}
	}
	return nil
}

// removeDuplicates keeps one sample for each timestamp. A value takes precedence over a missing one.
func (n *normalizer) removeDuplicates(samples []sample) ([]sample, error) {
	unique := samples[:1]
	for _, s := range samples[1:] {
		kept := &unique[len(unique)-1]
		if s.minute != kept.minute {
			unique = append(unique, s)
			continue
		}
		n.duplicateCount++
		switch {
		case s.isMissing():
		case kept.isMissing():
			*kept = s
		case s.intervalMinutes != kept.intervalMinutes:
			return nil, newOverlapError(kept, &s)
		case s.value != kept.value && !n.options.KeepLastDuplicate:
			return nil, fmt.Errorf("line %d: the value differs from that of line %d for the same meter and time; pass --meter-column or --channel-column if a column distinguishes them, or --keep-last-duplicate if it is a correction", s.line, kept.line)
		default:
			*kept = s
		}
	}
	return unique, nil
}

// isLikelyCumulative reports whether the values never decrease, and either increase very often or
// start far above both their increases and a home's use in one interval.
func isLikelyCumulative(samples []sample) bool {
	var first, last float64
	var valueCount, increaseCount int
	for _, s := range samples {
		switch {
		case s.isMissing():
			continue
		case valueCount == 0:
			first = s.value
		case s.value < last:
			return false
		case s.value > last:
			increaseCount++
		}
		valueCount++
		last = s.value
	}
	return increaseCount >= 100 || increaseCount > 0 && first > 50 && first > 20*(last-first)/float64(valueCount-1)
}

// subtractRegisters turns register readings into the energy of the interval after each. The energy of
// a gap cannot be assigned to its intervals, so they are all missing.
func subtractRegisters(samples []sample) ([]sample, error) {
	samples = slices.DeleteFunc(samples, func(s sample) bool { return s.isMissing() })
	intervals := samples[:0]
	for index := 1; index < len(samples); index++ {
		start, end := samples[index-1], samples[index]
		step := end.minute - start.minute
		switch {
		case end.isPower:
			return nil, fmt.Errorf("line %d: --values cumulative requires a unit of energy, not of power", end.line)
		case end.value < start.value:
			return nil, fmt.Errorf("line %d: the register decreases from %.10g kWh (line %d) to %.10g kWh; split the file if the meter was replaced", end.line, start.value, start.line, end.value)
		case step < int32(start.intervalMinutes):
			return nil, newOverlapError(&start, &end)
		case step == int32(start.intervalMinutes):
			start.value = end.value - start.value
			intervals = append(intervals, start)
		}
	}
	return intervals, nil
}

// shiftToStart converts end timestamps. An interval that ends at a daylight-saving transition starts
// with the offset of the timestamp before it.
func shiftToStart(samples []sample) {
	for index := len(samples) - 1; index >= 0; index-- {
		s := &samples[index]
		s.minute -= int32(s.intervalMinutes)
		if index > 0 && samples[index-1].minute == s.minute {
			s.offsetMinutes = samples[index-1].offsetMinutes
		}
	}
}

func checkChannel(c *channel) error {
	var previous *sample
	for index := range c.samples {
		s := &c.samples[index]
		if s.isMissing() {
			continue
		}
		if previous != nil && s.minute < previous.minute+int32(previous.intervalMinutes) {
			return newOverlapError(previous, s)
		}
		if c.isExport && s.value < 0 {
			return fmt.Errorf("line %d: export %q is negative (%.10g kWh); if it is already signed, pass it as --import-column or --import-channel", s.line, c.name, s.value)
		}
		previous = s
	}
	return nil
}

func newOverlapError(earlier, later *sample) error {
	return fmt.Errorf("line %d: the interval overlaps the %d-minute interval of line %d", later.line, earlier.intervalMinutes, earlier.line)
}
