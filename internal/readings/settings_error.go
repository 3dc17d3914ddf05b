package readings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"blindcohort/internal/csvfile"
)

// ErrSettings marks the errors of [LoadGrowingFile] that do not depend on a home's channels or values: an invalid
// option, a path that is no readable regular file, or timestamps that need Options.TimeZone.
var ErrSettings = errors.New("check the meter's settings")

var errNoTimeZone = errors.New("the timestamps have no UTC offset; pass the home's zone, as in --time-zone Europe/Berlin")

// checkSettings reads no channel and no value, so an error about those cannot change its result.
func checkSettings(path string, s settings) error {
	if err := s.Validate(); err != nil {
		return err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("the file has mode %v, expected a regular file, which the meter can read repeatedly", info.Mode())
	}
	input, err := os.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	if s.TimeZone == nil && needsTimeZone(input, s) {
		return errNoTimeZone
	}
	return nil
}

// needsTimeZone reports whether input is XML, or a table whose first timestamps all lack a UTC offset.
func needsTimeZone(input io.Reader, s settings) bool {
	c := newCollector(s)
	text, err := c.openText(input)
	if err != nil {
		return false
	}
	if bytes.HasPrefix(bytes.TrimSpace(text.Head), []byte("<")) {
		return true
	}
	var l *layout
	rows, err := text.FindHeader(func(row []string, _ int, _ rune) bool {
		l = &layout{names: slices.Clone(row), zone: csvfile.FindZoneColumn(row), end: absent, duration: absent}
		return len(row) > 1 && !slices.ContainsFunc(row, csvfile.StartsWithDate) && l.findTimeColumns(newColumnFinder(row), &s.Options) == nil
	})
	if err != nil || rows.HasUTCTitle() {
		return false
	}
	times, localCount, hasOffset := timeReader{layout: l, collector: c, parser: csvfile.TimestampParser{DateOrder: s.DateOrder}}, 0, false
	// Any error only ends the scan.
	_ = rows.VisitLines(func(row []string, syntaxErr error) error {
		if times.firstLine = 0; syntaxErr == nil && len(row) > max(l.date, l.time) {
			_, err := times.readSample(row, rows.Line)
			if errors.Is(err, csvfile.ErrMonthFirst) {
				times.parser = csvfile.TimestampParser{DateOrder: MonthFirst}
				_, err = times.readSample(row, rows.Line)
			}
			if err == nil {
				localCount, hasOffset = localCount+1, c.timeBase == csvfile.BaseOffset
			}
		}
		if hasOffset || localCount == minRowsPerSkippedRow {
			return io.EOF
		}
		return nil
	})
	return localCount > 0 && !hasOffset
}
