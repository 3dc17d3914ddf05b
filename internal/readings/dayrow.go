package readings

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"

	"blindcohort/internal/csvfile"
)

var (
	// shortRangePattern matches a range such as 00-01 or 00.00-00.15. Its groups are the start.
	shortRangePattern = regexp.MustCompile(`^(\d\d?)(?:[.h](\d\d))? *[-–] *\d\d?(?:[.h]\d\d)?$`)
	// intervalNumberPattern matches a number such as 7, 7.0, H7 or "Period 7".
	intervalNumberPattern = regexp.MustCompile(`^\pL*[ _]?(\d{1,3})(?:[.,]0+)?$`)
)

func parseIntervalNumber(text string) (number int, isValid bool) {
	number, err := strconv.Atoi(text)
	if err != nil {
		if match := intervalNumberPattern.FindStringSubmatch(text); match != nil {
			number, err = strconv.Atoi(match[1])
		}
	}
	return number, err == nil && number >= 0 && number <= maxIntervalNumber
}

// findDayColumns recognizes a table with one row per day, whose value columns are named by the starts
// (0:00, 0:30, ...), the ends (0:30, ..., 0:00), both bounds (0:00-0:30, ...) or the numbers of their intervals.
func (l *layout) findDayColumns() error {
	if len(l.values) > 0 {
		return nil
	}
	var columns []valueColumn
	for index, name := range l.names {
		if start, _, isPeriod := csvfile.SplitPeriod(name); isPeriod {
			name = start
		} else if match := shortRangePattern.FindStringSubmatch(name); match != nil {
			name = match[1] + ":" + cmp.Or(match[2], "00")
		}
		if minute, isClock := csvfile.ParseClock(name); isClock {
			columns = append(columns, valueColumn{index: index, direction: directionImport, minuteOfDay: minute})
		}
	}
	if len(columns) < HoursPerDay {
		if columns = l.findNumberedColumns(); columns == nil {
			return nil
		}
	}
	interval, shift := int32(minutesPerDay/len(columns)), columns[0].minuteOfDay
	for position := range columns {
		start := int32(position) * interval
		if !isValidInterval(int(interval)) || len(columns)*int(interval) != minutesPerDay || shift != 0 && shift != interval ||
			columns[position].minuteOfDay%minutesPerDay != (start+shift)%minutesPerDay {
			return fmt.Errorf("the %d time-of-day columns do not divide a day evenly, at column %q", len(columns), l.names[columns[position].index])
		}
		columns[position].minuteOfDay = start
	}
	l.values, l.intervalMinutes, l.isEnd = columns, int(interval), false
	return nil
}

// findNumberedColumns returns a day's columns if adjacent ones number the intervals of 24 or 25 hours from 1.
func (l *layout) findNumberedColumns() (columns []valueColumn) {
	for index, name := range l.names {
		if number, isNumber := parseIntervalNumber(name); isNumber && number == len(columns)+1 {
			columns = append(columns, valueColumn{index: index, direction: directionImport})
		} else if len(columns) > 0 {
			break
		}
	}
	perHourCount := len(columns) / HoursPerDay
	spareCount := len(columns) - perHourCount*HoursPerDay
	if perHourCount == 0 || spareCount != 0 && spareCount != perHourCount {
		return nil
	}
	columns, l.spareColumnCount = columns[:len(columns)-spareCount], spareCount
	for position := range columns {
		columns[position].minuteOfDay = int32(position * minutesPerDay / len(columns))
	}
	return columns
}

// selectValueColumns returns the columns of row's values. They are the layout's, unless row lists
// the consecutive values of a day on which the clocks change: 92 or 100 instead of 96, for example.
func (t *tableReader) selectValueColumns(row []string) ([]valueColumn, error) {
	if t.intervalMinutes == 0 {
		return t.values, t.rows.CheckCellCount(row, t.minCellCount)
	}
	firstIndex, endIndex := t.values[0].index, t.values[len(t.values)-1].index+1
	trailingCount := len(t.names) - endIndex - t.spareColumnCount
	cells := csvfile.TrimEmptyCells(sliceCells(row, firstIndex, len(row)-trailingCount))
	// A row of another length moves the columns after its values, so none of them may be in use.
	if len(cells) != len(t.values) && len(cells) > 0 && t.minCellCount == endIndex && !slices.Contains(cells, "") {
		if columns := t.listTransitionColumns(row, len(cells)); columns != nil {
			return columns, nil
		}
	}
	if slices.ContainsFunc(sliceCells(row, endIndex, endIndex+t.spareColumnCount), isNonzeroNumber) {
		return nil, errors.New("the row has values for more than 24 hours, but its day has no repeated hour; check --time-zone")
	}
	return t.values, t.rows.CheckCellCount(row, t.minCellCount)
}

// listTransitionColumns returns nil unless row's day has exactly valueCount intervals.
func (t *tableReader) listTransitionColumns(row []string, valueCount int) (columns []valueColumn) {
	c := t.collector
	if c.TimeZone == nil || t.time >= t.values[0].index || t.date >= t.values[0].index {
		return nil
	}
	day, err := t.times.readSample(row, t.rows.Line)
	if err != nil || c.timeBase != csvfile.BaseWallClock {
		return nil
	}
	end := c.zone.findDayStart(day.minute + minutesPerDay)
	for minute := c.zone.findDayStart(day.minute); minute < end; minute += int32(t.intervalMinutes) {
		column := valueColumn{index: t.values[0].index + len(columns), direction: directionImport, minuteOfDay: minute + c.zone.getOffset(minute) - day.minute}
		columns = append(columns, column)
	}
	if len(columns) != valueCount {
		return nil
	}
	return columns
}

// sliceCells returns the part of row[start:end] that exists.
func sliceCells(row []string, start, end int) []string {
	end = min(max(end, 0), len(row))
	return row[min(start, end):end]
}
