package csvfile

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

// maxTitleRowCount is the number of rows that may precede the header.
const maxTitleRowCount = 50

// ErrNoHeader is the error of [Text.FindHeader] if no row is a header.
var ErrNoHeader = errors.New("no header row found")

// Rows returns the rows of a delimited file that have any content, with trimmed cells.
type Rows struct {
	Separator rune
	// Line is the line number of the last row, from 1.
	Line int
	// Titles holds the rows above Header.
	Titles [][]string
	Header []string

	// headerWidth also counts the unnamed columns at the end of the header, which Header omits.
	headerWidth int
	// titleLines holds the line number of each title.
	titleLines []int

	text  *Text
	lines *lineReader
	csv   *csv.Reader
	// skippedLineCount is the number of lines before those that csv reads, minus the stops that it counts as lines.
	skippedLineCount int
}

func newRows(text *Text, separator rune, skippedLineCount int) *Rows {
	lines := &lineReader{source: bufio.NewReader(text)}
	reader := csv.NewReader(lines)
	reader.Comma, reader.FieldsPerRecord, reader.LazyQuotes, reader.ReuseRecord = separator, -1, true, true
	reader.TrimLeadingSpace = separator != '\t'
	return &Rows{Separator: separator, text: text, lines: lines, csv: reader, skippedLineCount: skippedLineCount}
}

// FindHeader returns the rows below the first one that isHeader accepts, trying each separator in turn.
// isHeader sees only the start of a row that is longer than t.Head.
func (t *Text) FindHeader(isHeader func(row []string, line int, separator rune) bool) (*Rows, error) {
	for _, separator := range ",;\t|" {
		var titles [][]string
		var titleLines []int
		// Each line starts a new parser, because a title need not be valid CSV.
		for remainder, skippedLineCount := t.Head, 0; len(titles) <= maxTitleRowCount; {
			candidates := newRows(&Text{options: t.options, source: bytes.NewReader(remainder)}, separator, skippedLineCount)
			row, err := candidates.readRow()
			if err != nil {
				break
			}
			if isHeader(row, candidates.Line, separator) {
				rows := newRows(t, separator, skippedLineCount)
				rows.Titles, rows.titleLines = titles, titleLines
				return rows, rows.readHeader(len(t.Head) - len(remainder))
			}
			titleLines = append(titleLines, candidates.Line)
			for titles = append(titles, row); skippedLineCount < candidates.Line; skippedLineCount++ {
				_, remainder, _ = bytes.Cut(remainder, []byte("\n"))
			}
		}
	}
	return nil, ErrNoHeader
}

// UseHeader is like [Text.FindHeader] for a text that has lost its first lines, which are lines. They end with the header, and have no
// line numbers. Nothing of t may have been read.
func (t *Text) UseHeader(lines []byte, isHeader func(row []string, line int, separator rune) bool) (*Rows, error) {
	t.Head, t.source = lines, io.MultiReader(bytes.NewReader(lines), t.source)
	rows, err := t.FindHeader(isHeader)
	if err == nil {
		rows.skippedLineCount -= rows.Line
	}
	return rows, err
}

func (r *Rows) readHeader(titleSize int) error {
	if _, err := io.CopyN(io.Discard, r.text.source, int64(titleSize)); err != nil {
		return err
	}
	row, err := r.readRow()
	r.Header, r.headerWidth = slices.Clone(TrimEmptyCells(row)), len(row)
	return err
}

// TrimEmptyCells returns cells without the empty ones at its end.
func TrimEmptyCells(cells []string) []string {
	for len(cells) > 0 && cells[len(cells)-1] == "" {
		cells = cells[:len(cells)-1]
	}
	return cells
}

// readRow returns io.EOF after the last row. The next call overwrites the result.
func (r *Rows) readRow() ([]string, error) {
	r.text.StartRecord()
	for {
		r.lines.isLineEnded, r.lines.hasStopped = false, false
		row, err := r.csv.Read()
		if r.lines.hasStopped && errors.Is(err, io.EOF) { // an empty line
			r.skippedLineCount--
			continue
		}
		if err != nil {
			return nil, r.addPosition(err)
		}
		line, _ := r.csv.FieldPos(0)
		if r.Line = r.skippedLineCount + line; r.lines.hasStopped {
			r.skippedLineCount--
		}
		hasContent := false
		for index, cell := range row {
			// Exports for spreadsheets write ="123" to keep a long number from being rounded.
			if cell = strings.TrimSpace(strings.ReplaceAll(cell, "\u00a0", " ")); strings.HasPrefix(cell, `="`) {
				cell = strings.Trim(cell[1:], `"`)
			}
			row[index], hasContent = cell, hasContent || cell != ""
		}
		if hasContent {
			return row, nil
		}
	}
}

func (r *Rows) addPosition(err error) error {
	if errors.Is(err, io.EOF) {
		return io.EOF
	}
	if parseError, isSyntax := errors.AsType[*csv.ParseError](err); isSyntax {
		return fmt.Errorf("line %d: %w", r.skippedLineCount+parseError.StartLine, parseError.Err)
	}
	return fmt.Errorf("after line %d: %w", r.Line, err)
}

// UseStrictQuotes permits line breaks inside quotes, and in return refuses a stray quote.
func (r *Rows) UseStrictQuotes() {
	r.csv.LazyQuotes = false
}

// VisitRows calls visit for each row below the header, and adds the line to its error. The row is reused.
func (r *Rows) VisitRows(visit func(row []string) error) error {
	return r.VisitLines(func(row []string, syntaxErr error) error {
		if syntaxErr != nil {
			return syntaxErr
		}
		return visit(row)
	})
}

// VisitLines is like [Rows.VisitRows], but also visits a line with an unclosed quote, for which syntaxErr is not nil.
func (r *Rows) VisitLines(visit func(row []string, syntaxErr error) error) error {
	// Under the lax quoting rules, an unclosed quote would silently absorb the following rows.
	r.lines.stopsAtLineEnd = r.csv.LazyQuotes
	for {
		row, err := r.readRow()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		if r.lines.hasStopped {
			err = errors.New("a quote is not closed on its line; close it, or remove the line break from the cell")
		}
		if err := visit(row, err); err != nil {
			return fmt.Errorf("line %d: %w", r.Line, err)
		}
	}
}

// IsUnterminated reports whether the last row ends the file and has no line break.
func (r *Rows) IsUnterminated() bool {
	return r.lines.isUnterminated
}

// IsRepeatedHeader reports whether row has the header's name at index, as in concatenated files. It
// fails if another name differs.
func (r *Rows) IsRepeatedHeader(row []string, index int) (bool, error) {
	isSameName := func(cell, name string) bool { return strings.EqualFold(strings.TrimPrefix(cell, "\ufeff"), name) }
	if index >= len(row) || !isSameName(row[index], r.Header[index]) {
		return false, nil
	}
	if !slices.EqualFunc(TrimEmptyCells(row), r.Header, isSameName) {
		return true, ErrHeaderChange
	}
	return true, nil
}

// ErrHeaderChange is the error of [Rows.IsRepeatedHeader].
var ErrHeaderChange = errors.New("a second header has different columns; split the file")

// CheckCellCount fails if row has fewer than minCount cells, or content after the last named column, except
// text in a row that is as wide as the header. A number there may be the rest of a value with a decimal comma.
func (r *Rows) CheckCellCount(row []string, minCount int) error {
	if len(row) < minCount {
		return fmt.Errorf("the row %.40q has %d cells, expected %d", strings.Join(row, string(r.Separator)), len(row), len(r.Header))
	}
	isExcess := func(cell string) bool {
		return cell != "" && (len(row) != r.headerWidth || valuePattern.MatchString(cell))
	}
	if slices.ContainsFunc(row[min(len(row), len(r.Header)):], isExcess) {
		return fmt.Errorf("the row has more cells than the header's %d; name every column, and quote a value with a decimal comma", len(r.Header))
	}
	return nil
}

// valuePattern matches a cell that starts with a number, or that has one after a separator.
var valuePattern = regexp.MustCompile(`(^|[,;\t|])"?[-+.]?\d`)

// IsSummaryRow reports whether a row that is unreadable as data is a total or a comment.
func IsSummaryRow(row []string) bool {
	label := cmp.Or(row...)
	return strings.HasPrefix(label, "#") || NamesTotal(label) && !slices.ContainsFunc(row, StartsWithDate)
}
