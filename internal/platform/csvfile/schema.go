package csvfile

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Schema describes a kind of file whose columns have fixed names. Further columns are ignored.
type Schema struct {
	// Columns must not be empty. The header is the first row that names Columns[0] and another column.
	Columns []string
	// IsHeaderOptional also accepts a file whose first row has exactly the Columns, starting with an integer.
	IsHeaderOptional bool
	// MaxSize limits the bytes after decompression.
	MaxSize int64
}

// Reader returns the columns of a [Schema].
type Reader struct {
	// HeaderLine is the header's line number, from 1.
	HeaderLine int

	schema  Schema
	rows    *Rows
	indexes []int // in a row, of the schema's columns
	// firstRow is nil unless the file has no header.
	firstRow []string
}

// NewReader consumes input up to and including the header.
func NewReader(input io.Reader, schema Schema) (*Reader, error) {
	text, err := OpenText(input, TextOptions{MaxSize: schema.MaxSize})
	if err != nil {
		return nil, err
	}
	isDataRow := func(row []string) bool {
		_, isInteger := ParseUint32(row[0])
		return isInteger && (len(row) == len(schema.Columns) || len(row) > len(schema.Columns) && !schema.IsHeaderOptional)
	}
	rows, err := text.FindHeader(func(row []string, _ int, _ rune) bool {
		return isDataRow(row) || len(row) > 1 && len(findColumns(row, schema.Columns[0])) > 0
	})
	if errors.Is(err, ErrNoHeader) {
		return nil, fmt.Errorf("%w: expected UTF-8 text with the columns %s", err, strings.Join(schema.Columns, ","))
	} else if err != nil {
		return nil, err
	}
	rows.UseStrictQuotes()
	r := &Reader{HeaderLine: rows.Line, schema: schema, rows: rows}
	if isDataRow(rows.Header) && len(findColumns(rows.Header, schema.Columns[0])) == 0 {
		if !schema.IsHeaderOptional {
			return nil, fmt.Errorf("line %d: a data row precedes the header, expected the columns %s first", r.HeaderLine, strings.Join(schema.Columns, ","))
		}
		r.firstRow, rows.Header = rows.Header, schema.Columns
	}
	for _, column := range schema.Columns {
		switch indexes := findColumns(rows.Header, column); len(indexes) {
		case 0:
			return nil, fmt.Errorf("line %d: the header has no column %s", r.HeaderLine, column)
		case 1:
			r.indexes = append(r.indexes, indexes[0])
		default:
			return nil, fmt.Errorf("line %d: the header has the column %s twice", r.HeaderLine, column)
		}
	}
	return r, nil
}

func findColumns(header []string, column string) (indexes []int) {
	for index, name := range header {
		if NormalizeName(name) == NormalizeName(column) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// VisitRows calls visit with the fields of the schema's columns for each row, except a repeated header.
// The slice is reused. An error of visit is returned with the line number.
func (r *Reader) VisitRows(visit func(line int, fields []string) error) error {
	if r.firstRow != nil {
		if err := visit(r.HeaderLine, r.firstRow); err != nil {
			return fmt.Errorf("line %d: %w", r.HeaderLine, err)
		}
	}
	fields := slices.Clone(r.schema.Columns)
	return r.rows.VisitRows(func(row []string) error {
		if isHeader, err := r.rows.IsRepeatedHeader(row, r.indexes[0]); isHeader {
			return err
		}
		for fieldIndex, index := range r.indexes {
			if index >= len(row) {
				return fmt.Errorf("the row has %d fields and no %s", len(row), r.schema.Columns[fieldIndex])
			}
			fields[fieldIndex] = row[index]
		}
		return visit(r.rows.Line, fields)
	})
}
