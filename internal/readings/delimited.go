package readings

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
)

// maxTitleRowCount is the number of rows that may precede the header.
const maxTitleRowCount = 50

var separators = []rune{',', ';', '\t', '|'}

// rowReader returns the rows of a delimited file that have any content, with trimmed cells.
type rowReader struct {
	limiter *limitedReader
	csv     *csv.Reader
	line    int // of the last row
}

func newRowReader(text io.Reader, separator rune, checkCanceled func() error) *rowReader {
	limiter := &limitedReader{source: text, checkCanceled: checkCanceled}
	reader := csv.NewReader(limiter)
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.ReuseRecord = separator, -1, true, true
	reader.TrimLeadingSpace = separator != '\t'
	return &rowReader{limiter: limiter, csv: reader}
}

// readRow returns io.EOF after the last row. The next call overwrites the result.
func (r *rowReader) readRow() ([]string, error) {
	r.limiter.startRecord()
	for {
		row, err := r.csv.Read()
		if errors.Is(err, io.EOF) {
			return nil, io.EOF
		}
		if err != nil {
			return nil, fmt.Errorf("after line %d: %w", r.line, err)
		}
		r.line, _ = r.csv.FieldPos(0)
		hasContent := false
		for index, cell := range row {
			row[index] = strings.TrimSpace(cell)
			hasContent = hasContent || row[index] != ""
		}
		if hasContent {
			return row, nil
		}
	}
}

// isUnterminated reports whether the last row ends the input and has no line break.
func (r *rowReader) isUnterminated() bool {
	return r.csv.InputOffset() == r.limiter.fileSize && r.limiter.lastByte != '\n' && r.limiter.lastByte != '\r'
}

// visitRows calls visit for each row from firstLine on, and adds the line to its error.
func (r *rowReader) visitRows(firstLine int, visit func(row []string) error) error {
	for {
		row, err := r.readRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if r.line < firstLine {
			continue
		}
		// The quoting rules are lax, so an unclosed quote would silently absorb the following rows.
		if slices.ContainsFunc(row, func(cell string) bool { return strings.Contains(cell, "\n") }) {
			return fmt.Errorf("line %d: a cell contains a line break; check for an unclosed quote", r.line)
		}
		if err := visit(row); err != nil {
			return fmt.Errorf("line %d: %w", r.line, err)
		}
	}
}

// header is the first row of a table or of a NEM12 file.
type header struct {
	separator rune
	line      int
	layout    *layout // nil for NEM12
}

// readDelimited reads a CSV table or a NEM12 file. head is a prefix of text.
func readDelimited(text io.Reader, head []byte, c *collector) error {
	if bytes.IndexByte(head, '\n') < 0 {
		head = bytes.ReplaceAll(head, []byte("\r"), []byte("\n"))
		if bytes.IndexByte(head, '\n') >= 0 {
			text = transform.NewReader(text, runes.Map(replaceCarriageReturn))
		}
	}
	h, err := findHeader(head, &c.settings)
	if err != nil {
		return err
	}
	rows := newRowReader(text, h.separator, c.checkCanceled)
	if h.layout == nil {
		return readNEM12(rows, h.line, c)
	}
	return readTable(rows, h, c)
}

func replaceCarriageReturn(r rune) rune {
	if r == '\r' {
		return '\n'
	}
	return r
}

// findHeader returns the first row that is a header under one of the separators. If there is none,
// its error concerns the row that is most like one.
func findHeader(head []byte, s *settings) (header, error) {
	bestErr, bestScore := errors.New("no header row found: expected columns such as meter_id,timestamp,kwh, or a NEM12 or Green Button file"), 0
	for _, separator := range separators {
		rows := newRowReader(bytes.NewReader(head), separator, s.checkCanceled)
		for range maxTitleRowCount + 1 {
			row, err := rows.readRow()
			if err != nil {
				break
			}
			if isNEMHeader(row) {
				return header{separator: separator, line: rows.line}, nil
			}
			if !isLikelyHeader(row) {
				continue
			}
			l, err := resolveLayout(row, &s.Options)
			if err == nil {
				return header{separator: separator, line: rows.line, layout: l}, nil
			}
			score := scoreHeader(row, rows.line, err)
			if score > bestScore {
				bestErr, bestScore = fmt.Errorf("line %d: header %.200q: %w", rows.line, strings.Join(row, string(separator)), err), score
			}
		}
	}
	return header{}, bestErr
}

// scoreHeader ranks a row that failed as a header with err. One with a time column ranks first, and
// then the last one without a number, since title rows precede the header.
func scoreHeader(row []string, line int, err error) int {
	isNumber := func(cell string) bool {
		_, isValid := parseDecimal(cell)
		return isValid
	}
	switch {
	case !errors.Is(err, errNoTimeColumn):
		return headSize + len(row)
	case slices.ContainsFunc(row, isNumber):
		return 0
	}
	return line
}

// isLikelyHeader reports whether row has several cells and no date.
func isLikelyHeader(row []string) bool {
	return len(row) > 1 && !slices.ContainsFunc(row, func(cell string) bool {
		s := scanner(cell)
		_, err := new(timestampParser).scanDate(&s, 0)
		return err == nil
	})
}
