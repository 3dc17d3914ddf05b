package readings

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"blindcohort/internal/platform/csvfile"
)

// readDelimited reads a CSV table or a NEM12 file.
func readDelimited(text *csvfile.Text, c *collector) error {
	search := headerSearch{
		options: &c.Options,
		bestErr: fmt.Errorf("%w: expected columns such as meter_id,timestamp,kwh, or a NEM12 or Green Button file", csvfile.ErrNoHeader),
	}
	var (
		second secondHeader
		rows   *csvfile.Rows
		err    error
	)
	if stored := c.previousTail.Header; len(stored) > 0 && lacksHeader(text, stored, &c.Options) {
		c.firstLine = inspectFirstLine(text.Head, stored, &c.Options)
		rows, err = text.UseHeader(stored, search.isHeader)
	} else {
		second = findSecondHeader(text, &c.Options)
		rows, err = text.FindHeader(search.isHeader)
	}
	switch {
	case errors.Is(err, csvfile.ErrNoHeader):
		return search.bestErr
	case err != nil:
		return err
	case isNEMRecord(rows.Header):
		return readNEM12(rows, c)
	}
	return readTable(rows, second, c)
}

// secondHeader is another row that names a time column below the first, with at most one row between them. The first may then be a title
// or head a summary. It is the likely cause if a row up to its line is unreadable.
type secondHeader struct {
	line   int // 0 if there is none
	remedy string
}

// findSecondHeader consumes nothing of text.
func findSecondHeader(text *csvfile.Text, options *Options) (second secondHeader) {
	var (
		search                       = headerSearch{options: options}
		firstHeader                  []string
		firstLine, followingRowCount int
	)
	_, _ = text.FindHeader(func(row []string, line int, separator rune) bool { // it accepts no row
		if firstHeader == nil {
			if search.isHeader(row, line, separator) {
				firstHeader, firstLine = slices.Clone(row), line
			}
		} else if followingRowCount++; followingRowCount <= 2 && line > firstLine && !slices.Equal(row, firstHeader) && !slices.ContainsFunc(row, csvfile.StartsWithDate) {
			if len(row) > 1 && resolveTimeLayout(row, options) != nil {
				second = secondHeader{line, fmt.Sprintf("lines %d and %d both look like the header; if line %d is a title, remove it, "+
					"or name the columns of line %d%s", firstLine, line, firstLine, line, suggestColumnOptions(row, options))}
			}
		}
		return false
	})
	return second
}

// suggestColumnOptions returns the options that select the time and the first import of header, if it has those columns.
func suggestColumnOptions(header []string, options *Options) string {
	if l, err := resolveLayout(header, options); err == nil && !l.isWide() {
		if index := slices.IndexFunc(l.values, func(column valueColumn) bool { return column.direction == directionImport }); index != absent {
			return fmt.Sprintf(", as in --time-column %q --import-column %q", l.names[l.time], l.names[l.values[index].index])
		}
	}
	return " in the options"
}

// headerSearch keeps the error of the row that is most like a header.
type headerSearch struct {
	options   *Options
	bestErr   error
	bestScore int
}

func (h *headerSearch) isHeader(row []string, line int, separator rune) bool {
	if isNEMRecord(row) {
		return true
	}
	if len(row) == 1 || slices.ContainsFunc(row, csvfile.StartsWithDate) && findTimestampColumns(row) == 0 {
		return false
	}
	_, err := resolveLayout(row, h.options)
	if err == nil {
		return true
	}
	if score := scoreHeader(row, line, err); score > h.bestScore {
		text := strings.Join(row, string(separator))
		if !utf8.ValidString(text) {
			err = fmt.Errorf("the text is not UTF-8; save it as UTF-8, or pass its encoding, as in --encoding windows-1252; as it is: %w", err)
		}
		h.bestErr, h.bestScore = fmt.Errorf("line %d: header %.200q: %w", line, text, err), score
	}
	return false
}

// scoreHeader ranks a row that failed as a header with err. One with a time column ranks first, and
// then the last one without a number, since title rows precede the header.
func scoreHeader(row []string, line int, err error) int {
	isValue := func(cell string) bool {
		_, isNumber := csvfile.ParseDecimal(cell)
		return isNumber || csvfile.StartsWithClock(cell)
	}
	switch {
	case !errors.Is(err, errNoTimeColumn):
		return math.MaxInt32/2 + len(row)
	case slices.ContainsFunc(row, isValue) && len(row) < HoursPerDay:
		return 0
	}
	return line
}
