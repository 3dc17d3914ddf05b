// Package csvfile reads the named columns of a CSV file as people and spreadsheets save it: in any
// column order and letter case, with further columns, title rows, empty rows, a byte order mark, and
// commas, semicolons or tabs as separators. Package readings handles files whose columns are not known.
package csvfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const (
	// maxHeaderLine is the last line that may hold the header. Title rows may precede it.
	maxHeaderLine = 20
	maxHeaderSize = 1 << 16
)

// Schema describes a kind of file. Column names are in lower case, with underscores for spaces.
type Schema struct {
	// Required must not be empty. The header is the first line that names Required[0] and another column.
	Required []string
	Optional []string
	// IsStrict refuses a row that has more or fewer fields than the header. It is for files in which
	// a decimal comma could otherwise split a value unnoticed.
	IsStrict bool
}

// Reader returns the rows below a header.
type Reader struct {
	// HeaderLine is the header's line number, from 1.
	HeaderLine int

	schema      Schema
	rows        *csv.Reader
	headerNames []string
	indexes     []int // in a row, of the schema's columns; -1 for an absent optional one
	fields      []string
}

// NewReader consumes input up to and including the header.
func NewReader(input io.Reader, schema Schema) (*Reader, error) {
	r, buffered := &Reader{schema: schema}, bufio.NewReaderSize(input, maxHeaderSize)
	separator, err := r.readHeader(buffered)
	if err != nil {
		return nil, err
	}
	for _, column := range slices.Concat(schema.Required, schema.Optional) {
		index := slices.Index(r.headerNames, column)
		if index < 0 && slices.Contains(schema.Required, column) {
			return nil, fmt.Errorf("line %d: the header has no column %s", r.HeaderLine, column)
		}
		if slices.Contains(r.headerNames[index+1:], column) {
			return nil, fmt.Errorf("line %d: the header has the column %s twice", r.HeaderLine, column)
		}
		r.indexes = append(r.indexes, index)
	}
	r.rows, r.fields = newRowReader(buffered, separator), make([]string, len(r.indexes))
	return r, nil
}

func newRowReader(input io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(input)
	reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = separator, -1, true
	return reader
}

func (r *Reader) readHeader(input *bufio.Reader) (separator rune, err error) {
	for r.HeaderLine = 1; r.HeaderLine <= maxHeaderLine; r.HeaderLine++ {
		text, readErr := input.ReadSlice('\n')
		normalized := strings.ToLower(strings.TrimPrefix(string(text), "\uFEFF"))
		for _, separator := range ",;\t" {
			names, err := newRowReader(strings.NewReader(normalized), separator).Read()
			for index, name := range names {
				names[index] = strings.ReplaceAll(strings.TrimSpace(name), " ", "_")
			}
			if err == nil && len(names) > 1 && slices.Contains(names, r.schema.Required[0]) {
				r.headerNames = names
				return separator, nil
			}
		}
		if errors.Is(readErr, io.EOF) || errors.Is(readErr, bufio.ErrBufferFull) {
			break
		} else if readErr != nil {
			return 0, readErr
		}
	}
	return 0, fmt.Errorf("no header in the first %d lines: expected UTF-8 text with the columns %s",
		maxHeaderLine, strings.Join(r.schema.Required, ","))
}

// VisitRows calls visit for each row that is not empty, with the trimmed fields of the required and then
// the optional columns. The slice is reused. An error of visit is returned with the line number.
func (r *Reader) VisitRows(visit func(line int, fields []string) error) error {
	for {
		row, err := r.rows.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if parseError, ok := errors.AsType[*csv.ParseError](err); ok {
			return fmt.Errorf("line %d: %w", r.HeaderLine+parseError.StartLine, parseError.Err)
		} else if err != nil {
			return err
		}
		if !slices.ContainsFunc(row, func(field string) bool { return strings.TrimSpace(field) != "" }) {
			continue
		}
		line, _ := r.rows.FieldPos(0)
		line += r.HeaderLine
		if err = r.selectFields(row); err == nil {
			err = visit(line, r.fields)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (r *Reader) selectFields(row []string) error {
	if r.schema.IsStrict && len(row) != len(r.headerNames) {
		return fmt.Errorf("the row has %d fields, and the header has %d", len(row), len(r.headerNames))
	}
	for fieldIndex, index := range r.indexes {
		if index >= len(row) {
			return fmt.Errorf("the row has %d fields and no %s", len(row), r.headerNames[index])
		} else if index >= 0 {
			r.fields[fieldIndex] = strings.TrimSpace(row[index])
		}
	}
	return nil
}
