package readings

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

const (
	// A run of minRunLength equal steps is an interval, not a series of gaps.
	minRunLength = 6
	// minRunStepSeconds is the shortest interval, a minute, less its jitter.
	minRunStepSeconds = 50
)

// timeline holds the timestamps of all channels of a meter, and the interval that applies at each.
type timeline struct {
	// times are in ascending order, and at least sameTimeSeconds apart.
	times []int64
	// intervals holds the interval in seconds for the step after each time, or 0 if it is unknown.
	intervals []uint16
	// runStepCount is the number of steps that belong to a run.
	runStepCount int
	// cursor is the last result of findIndex.
	cursor int
}

// mergeTimes returns the timeline, without intervals, of m's values and, if includesFaults, its faults.
func (m *meter) mergeTimes(includesFaults bool) *timeline {
	remaining, capacity := make([][]sample, len(m.channels)), 0
	for index, ch := range m.channels {
		remaining[index], capacity = ch.samples, max(capacity, len(ch.samples))
	}
	t := &timeline{times: make([]int64, 0, capacity)}
	for limit := int64(0); ; {
		next := int64(math.MaxInt64)
		for index, samples := range remaining {
			for len(samples) > 0 && (samples[0].getSecond() < limit || !includesFaults && samples[0].isMissing()) {
				samples = samples[1:]
			}
			if remaining[index] = samples; len(samples) > 0 {
				next = min(next, samples[0].getSecond())
			}
		}
		if next == math.MaxInt64 {
			return t
		}
		t.times, limit = append(t.times, next), next+sameTimeSeconds
	}
}

// findIndex returns the index of the last time that is not after second, or 0. It searches from its last result.
func (t *timeline) findIndex(second int64) int {
	for t.cursor > 0 && t.times[t.cursor] > second {
		t.cursor--
	}
	for t.cursor+1 < len(t.times) && t.times[t.cursor+1] <= second {
		t.cursor++
	}
	return t.cursor
}

// getStep returns the seconds from the time at index to the next, or 0 if either does not exist.
func (t *timeline) getStep(index int) int64 {
	if index < 0 || index+1 >= len(t.times) {
		return 0
	}
	return t.times[index+1] - t.times[index]
}

// roundInterval returns the divisor of an hour, in minutes, that is nearest to seconds.
func roundInterval(seconds int64) uint8 {
	nearest := int64(60)
	for _, shorter := range [...]int64{30, 20, 15, 12, 10, 6, 5, 4, 3, 2, 1} {
		if seconds > 30*(nearest+shorter) {
			break
		}
		nearest = shorter
	}
	return uint8(nearest)
}

// matchesInterval reports whether step is one interval, apart from jitter and drift. Both are in seconds.
func matchesInterval(step, interval int64) bool {
	// Timestamps without seconds show drift as a whole minute. In an interval of one minute, that equals a lost row.
	isDrift := step == interval+60 && interval >= 120
	return (2*step < 3*interval || isDrift) && 3*step > 2*interval && step <= maxSegmentSeconds
}

// convertToInterval returns the interval of a logger that writes every step seconds, or 0 if step is too long.
func convertToInterval(step int64) uint16 {
	if step > maxSegmentSeconds {
		return 0
	}
	if interval := int64(roundInterval(step)) * 60; matchesInterval(step, interval) {
		return uint16(interval)
	}
	return uint16(step)
}

// buildTimeline takes the interval from the options, or else from the runs of equal steps, or else from the shortest step.
func (c *collector) buildTimeline(m *meter) *timeline {
	t := m.mergeTimes(true)
	t.intervals = slices.Repeat([]uint16{uint16(c.IntervalMinutes * 60)}, len(t.times))
	if c.IntervalMinutes == 0 {
		t.markRuns()
		t.fillIntervals(c.shortestStep.seconds)
	}
	// The options of a meter may have been written before its interval became shorter.
	if c.IntervalMinutes == 0 || c.isGrowing {
		t.shortenIntervals()
	}
	return t
}

// markRuns sets the interval of the steps in each run. Steps count as equal if they differ by less than a quarter.
func (t *timeline) markRuns() {
	// The outer row of a file has no step, but counts toward a run.
	for first, markedEnd := -1, 0; first+minRunLength <= len(t.times) && len(t.times) >= minRunLength; first++ {
		start, end := max(first, 0), min(first+minRunLength, len(t.times)-1)
		shortest, longest := int64(math.MaxInt64), int64(0)
		for index := start; index < end; index++ {
			step := t.times[index+1] - t.times[index]
			shortest, longest = min(shortest, step), max(longest, step)
		}
		if 4*longest >= 5*shortest || shortest < minRunStepSeconds || longest > maxSegmentSeconds {
			continue
		}
		interval := convertToInterval((t.times[end] - t.times[start]) / int64(end-start))
		for index := start; index < end; index++ {
			t.intervals[index] = interval
		}
		t.runStepCount, markedEnd = t.runStepCount+end-max(start, markedEnd), end
	}
}

// fillIntervals gives the steps between two runs the shorter of their intervals. Without any run, the shortest
// step applies, which is fileStep unless that is 0 or t has a shorter one.
func (t *timeline) fillIntervals(fileStep int64) {
	var previous uint16
	if t.runStepCount == 0 {
		for index := range len(t.times) - 1 {
			fileStep = min(cmp.Or(fileStep, math.MaxInt64), t.getStep(index))
		}
		previous = convertToInterval(fileStep)
	}
	for start := 0; start < len(t.intervals); {
		end, next := start, previous
		for end < len(t.intervals) && t.intervals[end] == 0 {
			end++
		}
		if end < len(t.intervals) {
			next = t.intervals[end]
		}
		for index := start; index < end; index++ {
			t.intervals[index] = min(cmp.Or(previous, next), next)
		}
		start, previous = end+1, next
	}
}

// shortenIntervals accepts a shorter interval from two identical steps, because those cannot be gaps.
func (t *timeline) shortenIntervals() {
	for index := range len(t.times) - 1 {
		step := t.getStep(index)
		if step < int64(t.intervals[index]) && (step == t.getStep(index-1) || step == t.getStep(index+1)) {
			t.intervals[index] = convertToInterval(step)
		}
	}
	if last := len(t.times) - 1; last > 0 {
		t.intervals[last] = t.intervals[last-1]
	}
}

// rowStep is the time from the previous row of a channel to the row at line.
type rowStep struct {
	seconds int64
	line    uint32
}

func (c *collector) recordShortestStep(ch *channel) error {
	for index := 1; index < len(ch.samples); index++ {
		step := max(ch.samples[index].getSecond()-ch.samples[index-1].getSecond(), sameTimeSeconds)
		if c.shortestStep.seconds == 0 || step < c.shortestStep.seconds {
			c.shortestStep = rowStep{step, ch.samples[index].line}
		}
	}
	return nil
}

func (c *collector) newUnknownIntervalError() error {
	if c.shortestStep.seconds == 0 {
		return fmt.Errorf("%w at two different times, so the interval is unknown; pass --interval-minutes", ErrNoReadings)
	}
	return fmt.Errorf("line %d: the shortest step between timestamps is %d minutes, expected at most an hour; export shorter intervals, or pass --interval-minutes if the steps are gaps",
		c.shortestStep.line, c.shortestStep.seconds/60)
}
