package readings

import (
	"cmp"
	"errors"
	"slices"
	"strconv"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
)

// intervalNumberPattern matches a number such as 7, 7.0, H7 or "Period 7".
var intervalNumberPattern = lazyregexp.Define(`^\pL*[ _]?(\d{1,3})(?:[.,]0+)?$`)

func parseIntervalNumber(text string) (number int, isValid bool) {
	number, err := strconv.Atoi(text)
	if err != nil {
		if match := intervalNumberPattern().FindStringSubmatch(text); match != nil {
			number, err = strconv.Atoi(match[1])
		}
	}
	return number, err == nil && number >= 0 && number <= maxIntervalNumber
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
	isOneBlock := endIndex-firstIndex == minutesPerDay/t.intervalMinutes
	if isOneBlock && len(cells) != len(t.values) && len(cells) > 0 && t.minCellCount == endIndex && !slices.Contains(cells, "") {
		if columns := t.listTransitionColumns(row, len(cells)); columns != nil {
			return columns, nil
		}
	}
	if slices.ContainsFunc(sliceCells(row, endIndex, endIndex+t.spareColumnCount), isNonzeroNumber) {
		return nil, errors.New("the row has values for more than 24 hours, but its day has no repeated hour or it has several channels; check --time-zone")
	}
	return t.values, cmp.Or(t.rows.CheckCellCount(row, t.minCellCount), t.checkUnknownBlocks(row))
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
		column := valueColumn{index: t.values[0].index + len(columns), direction: directionImport, unit: t.values[0].unit, label: t.values[0].label, minuteOfDay: minute + c.zone.getOffset(minute) - day.minute}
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
	return row[min(max(start, 0), end):end]
}
