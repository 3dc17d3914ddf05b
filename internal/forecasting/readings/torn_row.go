package readings

import (
	"bytes"
	"math"
	"regexp"
	"slices"
)

// A buffered logger's writes end anywhere in a row, so a truncation can leave the two parts of that row in different files.

var (
	oneDigitPattern = regexp.MustCompile(`^\d\D`)
	// valueEndPattern matches the rest of a number.
	valueEndPattern = regexp.MustCompile(`^[\d.,]+$`)
)

// minTornDateSeconds is just below the least change of a date that loses its first digit.
const minTornDateSeconds = 9 * minutesPerDay * 60

// firstLine describes the first line of a file without a header. It is the zero value for any other file.
type firstLine struct {
	// isTorn is the result of [isFirstLineTorn].
	isTorn, lacksTimestamp bool
	// startsInsideValue means that the line is the rest of a row, from a part of a value on.
	startsInsideValue bool
	// maxDistanceSeconds is 0, unless a tear may have left another valid timestamp. The nearest row must then be that close.
	maxDistanceSeconds int64
}

// inspectFirstLine takes the start of a file that continues under the header stored.
func inspectFirstLine(head, stored []byte, options *Options) firstLine {
	_, columns := cutLastLine(stored)
	line := head[:bytes.IndexByte(head, '\n')+1]
	return firstLine{isTorn: isFirstLineTorn(head), lacksTimestamp: len(line) > 0 && !HasTimestamp(columns, line, options)}
}

// inspectCells completes f with the cells of the line, which has none if it is unreadable.
func (f *firstLine) inspectCells(row []string, l *layout) (isTorn bool) {
	if len(row) == 0 {
		return f.isTorn
	}
	f.startsInsideValue = f.lacksTimestamp && valueEndPattern.MatchString(row[0]) &&
		slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.index <= len(l.names)-len(row) }) // Rows may omit their last cells.
	if l.time == 0 && l.date != absent { // The rest of a time of day may be another one.
		f.maxDistanceSeconds = maxSegmentSeconds
	} else if oneDigitPattern.MatchString(row[0]) {
		f.maxDistanceSeconds = minTornDateSeconds
	}
	return f.isTorn || f.startsInsideValue
}

// markTruncatedTailRow makes faults of the previous load's last values if the file may start with the rest of one of them. It returns
// the local clock hours that depend on those values. The samples of m are sorted, and not yet joined.
func (c *collector) markTruncatedTailRow(m *meter) (hours []int32) {
	previous := &c.previousTail.Rows
	if rows, _ := c.findRowSpan(m); !c.firstLine.startsInsideValue || !previous.hasUnterminatedRow ||
		previous.lastSecond >= rows.start { // The previous load may have read this file.
		return nil
	}
	previous.channels = slices.Clone(previous.channels)
	for index := range previous.channels {
		ch := &previous.channels[index]
		last := len(ch.samples) - 1
		if last < 0 || ch.samples[last].getSecond() != previous.lastSecond {
			continue
		}
		ch.samples = slices.Clone(ch.samples)
		ch.samples[last].value = math.NaN()
		firstHour := c.findRowHour(&ch.samples[last])
		if previous.isCumulative {
			firstHour = min(firstHour, ch.samples[max(last-1, 0)].getLocalHour())
		}
		for hour := firstHour; hour <= c.findRowHour(&ch.samples[last]); hour++ {
			hours = append(hours, hour)
		}
	}
	return hours
}

// dropDetachedFirstRow applies [firstLine.maxDistanceSeconds], so that the rest of the 31st does not pass for the 1st. Until the file
// has another row, the first one must not precede the previous load's rows by that much.
func (c *collector) dropDetachedFirstRow(m *meter) {
	limit := c.firstLine.maxDistanceSeconds
	if limit == 0 {
		return
	}
	isFirstRow := func(s sample) bool { return s.line == 1 }
	first := span{start: math.MaxInt64}
	for _, ch := range m.channels {
		for _, s := range ch.samples {
			if isFirstRow(s) {
				first = span{min(first.start, s.getSecond()), max(first.end, s.getSecond())}
			}
		}
	}
	if first.end == 0 {
		return
	}
	isDetached := c.previousTail.Rows.lastSecond > first.end+limit
	for _, ch := range m.channels {
		for _, s := range ch.samples {
			if isFirstRow(s) {
				continue
			} else if s.getSecond() >= first.start-limit && s.getSecond() <= first.end+limit {
				return
			}
			isDetached = true
		}
	}
	if isDetached {
		c.addWarning(WarningUnreadableRow, 1, "the row is skipped: no other row is near its time, so a truncation of the file may have cut off its start")
		for _, ch := range m.channels {
			ch.samples = slices.DeleteFunc(ch.samples, isFirstRow)
		}
	}
}
