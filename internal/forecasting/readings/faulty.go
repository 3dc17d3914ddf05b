package readings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/platform/csvfile"
)

// minRowsPerSkippedRow separates a few faulty rows from a file that needs other options.
const minRowsPerSkippedRow = 20

var (
	errTooManyFaultyRows = errors.New("too many rows are unreadable")
	errExcludedRow       = errors.New("its meter, channel or notation differs from that of the other rows")
)

// faultCounter counts the rows of a growing file.
type faultCounter struct {
	rowCount, skippedRowCount int
	// firstRowErr is why the first row was skipped.
	firstRowErr error
}

// skipFaultyRow returns err, unless the file is growing.
func (c *collector) skipFaultyRow(line int, err error) error {
	if !c.isGrowing || errors.Is(err, errTooManyValues) {
		return err
	}
	if c.skippedRowCount++; c.firstRowErr == nil {
		c.firstRowErr = fmt.Errorf("line %d: %w", line, err)
	}
	c.addWarning(WarningUnreadableRow, uint32(line), "the row is skipped: %v", err)
	return nil
}

// checkFaultyRows also accepts a single faulty row among a few rows that each hold many values.
func (c *collector) checkFaultyRows() error {
	if c.skippedRowCount*minRowsPerSkippedRow <= c.rowCount || c.skippedRowCount == 1 && c.sampleCount >= minRowsPerSkippedRow && c.rowCount > minRunLength {
		return nil
	}
	return fmt.Errorf("%w (%w: %d of %d)", c.firstRowErr, errTooManyFaultyRows, c.skippedRowCount, c.rowCount)
}

// tableNotation is what single rows decide for all the later rows of a table.
type tableNotation struct {
	dateOrder                     string
	numbers                       csvfile.NumberParser
	hasTime, hasMeter, hasChannel bool
}

func (t *tableReader) getNotation() tableNotation {
	return tableNotation{t.times.parser.DateOrder, t.numbers, t.times.firstLine != 0, len(t.collector.meters) > 0, len(t.channelDirections) > 0}
}

// addGrowingRow is like addRow, and records whether row decides a part of the notation, or counts without a line break.
func (t *tableReader) addGrowingRow(row []string) error {
	c, notation := t.collector, t.getNotation()
	if t.rows.Line == c.excludedLine {
		return errExcludedRow
	}
	sampleCount := c.sampleCount
	err := t.addRow(row)
	c.hasUnterminatedRow = c.sampleCount > sampleCount && t.rows.IsUnterminated() && len(row) <= t.minCellCount &&
		slices.ContainsFunc(t.rowValues, func(value float64) bool { return !math.IsNaN(value) })
	if c.recordDecidingLine != nil && (notation != t.getNotation() || errors.Is(err, csvfile.ErrMonthFirst)) {
		c.recordDecidingLine(t.rows.Line)
	}
	return err
}

// readGrowingFile handles a faulty row that decides the notation, and so makes the valid rows unreadable.
// After such a failure, it reads the file again without each deciding row in turn.
func readGrowingFile(input io.ReadSeeker, s settings) (*File, error) {
	var decidingLines []int
	s.recordDecidingLine = func(line int) { decidingLines = append(decidingLines, line) }
	file, err := readFile(input, s)
	if !errors.Is(err, errTooManyFaultyRows) {
		return file, err
	}
	s.recordDecidingLine = nil
	slices.Sort(decidingLines)
	for _, s.excludedLine = range slices.Compact(decidingLines) {
		if _, seekErr := input.Seek(0, io.SeekStart); seekErr != nil {
			break
		}
		if file, retryErr := readFile(input, s); retryErr == nil {
			return file, nil
		}
	}
	return nil, err
}

// isOtherHeader reports whether an unreadable row is a complete header whose time column has another name or position.
func (t *tableReader) isOtherHeader(row []string) bool {
	hasLostStart := strings.HasSuffix(strings.Join(t.names, "\n"), strings.Join(csvfile.TrimEmptyCells(row), "\n"))
	if len(row) < 2 || hasLostStart || t.isDamagedHeader(row) || slices.ContainsFunc(row, csvfile.StartsWithDate) {
		return false
	}
	_, err := resolveLayout(row, &t.collector.Options)
	return err == nil
}

// IsHeaderChange reports whether a growing file that starts with the lines of header cannot continue with line, because
// that is another header.
func IsHeaderChange(header, line []byte, options *Options) bool {
	_, err := readFile(bytes.NewReader(slices.Concat(header, line)), newGrowingSettings(context.Background(), *options, time.Time{}, Tail{}))
	return errors.Is(err, csvfile.ErrHeaderChange) && !errors.Is(err, errTooManyFaultyRows) // which wraps the error of a damaged header
}

// isDamagedHeader reports whether a row that differs from the header is a truncated copy of it, or a
// copy on one line with a data row.
func (t *tableReader) isDamagedHeader(row []string) bool {
	row = csvfile.TrimEmptyCells(row)
	text, header := strings.Join(row, "\n"), strings.Join(t.names, "\n")
	if last := len(row) - 1; last < len(t.names) && strings.HasPrefix(header, text) {
		u := inferUnit(row[last]) // kW is a prefix of kWh.
		return u == unit{} || u == inferUnit(t.names[last])
	}
	// Another prefix than a number may change the unit of a first value column, as from wh to kwh.
	prefix, hasHeader := strings.CutSuffix(text, header)
	return hasHeader && (valueEndPattern.MatchString(prefix) || !slices.ContainsFunc(t.values, func(column valueColumn) bool { return column.index == 0 })) ||
		t.time != absent && slices.ContainsFunc(row, func(cell string) bool {
			_, isNumber := csvfile.ParseDecimal(strings.Replace(cell, ",", ".", 1))
			return csvfile.StartsWithDate(cell) || isNumber && (!t.isWide() || strings.ContainsAny(cell, ".,"))
		})
}
