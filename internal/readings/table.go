package readings

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

var errHeaderChange = errors.New("a second header has different columns; split the file")

// unnamedMeterID is the ID of the one meter of a file that names none.
const unnamedMeterID = "unnamed"

// minRowsPerSkippedRow separates a few faulty rows from a file that needs other options.
const minRowsPerSkippedRow = 20

// tableReader reads the data rows of a CSV table.
type tableReader struct {
	*layout
	rows       *rowReader
	collector  *collector
	timestamps timestampParser
	numbers    numberParser
	// optionUnit is zero if the options have no unit.
	optionUnit unit
	// minCellCount is the length of the shortest row that has all the columns in use.
	minCellCount int
	// firstLine is the line of the first data row, whose timeBase all rows must share.
	firstLine         int
	channelDirections map[string]direction
	rowValues         []float64
	// These count the rows of a growing file. firstRowErr is why the first was skipped.
	rowCount, skippedRowCount int
	firstRowErr               error
}

func readTable(rows *rowReader, h header, c *collector) error {
	t := &tableReader{
		layout:            h.layout,
		rows:              rows,
		collector:         c,
		timestamps:        timestampParser{dateOrder: c.DateOrder},
		numbers:           newNumberParser(c.DecimalMark, h.separator),
		channelDirections: map[string]direction{},
		rowValues:         make([]float64, len(h.layout.values)),
	}
	t.optionUnit, _ = parseUnit(c.Unit)
	t.minCellCount = 1 + max(t.meter, t.date, t.time, t.channel, t.unit)
	for _, column := range t.values {
		t.minCellCount = max(t.minCellCount, column.index+1)
	}
	c.format = "csv"
	if t.intervalMinutes != 0 {
		c.Timestamps = IntervalStart
	} else if t.isEnd {
		c.Timestamps = cmp.Or(c.Timestamps, IntervalEnd)
	}
	if err := rows.visitRows(h.line+1, t.visitRow); err != nil {
		return err
	}
	if t.skippedRowCount*minRowsPerSkippedRow > t.rowCount {
		return t.firstRowErr
	}
	return errors.Join(t.timestamps.checkDateOrder(), t.numbers.checkDecimalMark())
}

// visitRow adds row, or skips it with a warning if it is a faulty row of a growing file.
func (t *tableReader) visitRow(row []string) error {
	c, line := t.collector, t.rows.line
	if !c.isGrowing {
		return t.addRow(row)
	}
	if t.rows.isUnterminated() {
		c.addWarning(WarningIncompleteLine, uint32(line), "the last line may be half-written, so it is skipped until it ends with a line break")
		return nil
	}
	t.rowCount++
	err := t.addRow(row)
	if err == nil || errors.Is(err, errMonthFirst) || errors.Is(err, errTooManyValues) || errors.Is(err, errHeaderChange) {
		return err
	}
	if t.skippedRowCount++; t.firstRowErr == nil {
		t.firstRowErr = fmt.Errorf("line %d: %w", line, err)
	}
	c.addWarning(WarningUnreadableRow, uint32(line), "the row is skipped: %v", err)
	return nil
}

func (t *tableReader) addRow(row []string) error {
	if len(row) < t.minCellCount {
		return fmt.Errorf("the row %.40q has %d cells, expected %d", strings.Join(row, string(t.rows.csv.Comma)), len(row), len(t.names))
	}
	if slices.ContainsFunc(row[min(len(row), len(t.names)):], func(cell string) bool { return cell != "" }) {
		return fmt.Errorf("the row has more cells than the header's %d; a value with a decimal comma needs quotes or another separator", len(t.names))
	}
	if row[t.time] == t.names[t.time] {
		// Concatenated exports repeat the header.
		if !slices.Equal(row[:t.minCellCount], t.names[:t.minCellCount]) {
			return errHeaderChange
		}
		return nil
	}
	meterID := unnamedMeterID
	if t.meter != absent {
		// Exports for spreadsheets write ="123" to keep a long number from being rounded.
		if meterID = row[t.meter]; strings.HasPrefix(meterID, `="`) {
			meterID = strings.Trim(meterID[1:], `"`)
		}
		if meterID == "" {
			return fmt.Errorf("column %q is empty, expected a meter ID", t.names[t.meter])
		}
	}
	if m, err := t.collector.getMeter(meterID); m == nil {
		return err // nil for a meter that is not selected
	}
	rowDirection, err := t.getRowDirection(row)
	if err != nil || rowDirection == directionIgnored {
		return err
	}
	start, err := t.parseRowTime(row)
	if err != nil {
		return err
	}
	return t.addValues(row, meterID, rowDirection, start)
}

// getRowDirection classifies the row's channel. It returns directionUnknown if the table has none.
func (t *tableReader) getRowDirection(row []string) (direction, error) {
	if t.channel == absent {
		return directionUnknown, nil
	}
	name := row[t.channel]
	if d, isCached := t.channelDirections[name]; isCached {
		return d, nil
	}
	if len(name) > maxNameSize || len(t.channelDirections) == maxChannelCount {
		return directionUnknown, fmt.Errorf("channel %.40q exceeds the limit of %d channels with names of %d bytes", name, maxChannelCount, maxNameSize)
	}
	d, err := t.collector.classifyChannel(name, inferDirection(name))
	t.channelDirections[strings.Clone(name)] = d
	return d, err
}

func (t *tableReader) parseRowTime(row []string) (timestamp, error) {
	text := row[t.time]
	// Beside a date column, the time column holds either the time of day or a whole timestamp.
	if colon := strings.IndexByte(text, ':'); t.date != absent && (colon == 1 || colon == 2) {
		text = row[t.date] + " " + text
	}
	parsed, err := t.timestamps.parse(text, t.rows.line)
	if err != nil {
		return parsed, err
	}
	if parsed.base == baseWallClock && t.isUTC {
		parsed.base = baseOffset
	}
	if t.firstLine == 0 {
		t.firstLine, t.collector.timeBase = t.rows.line, parsed.base
	}
	if parsed.base != t.collector.timeBase {
		return parsed, fmt.Errorf("timestamp %.40q and that of line %d differ in kind; use offsets, local time or Unix time throughout", text, t.firstLine)
	}
	return parsed, nil
}

func (t *tableReader) addValues(row []string, meterID string, rowDirection direction, start timestamp) (err error) {
	hasImportValue := false
	for position, column := range t.values {
		if t.rowValues[position], err = t.numbers.parse(row[column.index], t.rows.line); err != nil {
			return fmt.Errorf("column %q: %w", t.names[column.index], err)
		}
		hasImportValue = hasImportValue || column.direction == directionImport && !math.IsNaN(t.rowValues[position])
	}
	for position, column := range t.values {
		// An empty cell beside an import value belongs to a tariff or a direction that was inactive.
		if row[column.index] == "" && hasImportValue && t.intervalMinutes == 0 {
			continue
		}
		s := sample{
			value:           t.rowValues[position],
			minute:          start.minute + column.minuteOfDay,
			line:            uint32(t.rows.line),
			offsetMinutes:   start.offsetMinutes,
			intervalMinutes: uint8(t.intervalMinutes),
		}
		u, isKnown := t.getUnit(row, column)
		if !isKnown && !s.isMissing() {
			return fmt.Errorf("the unit is %.40q, expected %s", row[t.unit], expectedUnits)
		}
		s.value, s.isPower = s.value*u.scale, u.isPower
		isExport := rowDirection == directionExport || column.direction == directionExport
		if err := t.collector.add(meterID, t.getChannelName(row, column), isExport, s); err != nil {
			return err
		}
	}
	return nil
}

// getUnit prefers the options, then the row's unit cell, then the column's name.
func (t *tableReader) getUnit(row []string, column valueColumn) (u unit, isKnown bool) {
	switch {
	case t.optionUnit != unit{}:
		return t.optionUnit, true
	case t.unit == absent:
		return column.unit, true
	}
	if u, isKnown = parseUnit(row[t.unit]); isKnown {
		return u, true
	}
	return column.unit, column.unit != unit{}
}

func (t *tableReader) getChannelName(row []string, column valueColumn) string {
	switch {
	case t.channel == absent && t.intervalMinutes != 0:
		return "import"
	case t.channel == absent:
		return t.names[column.index]
	case t.intervalMinutes != 0 || len(t.values) == 1:
		return row[t.channel]
	}
	return row[t.channel] + " " + t.names[column.index]
}
