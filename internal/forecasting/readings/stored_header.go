package readings

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"

	"blindcohort/internal/platform/csvfile"
)

// UpdateHeader returns the [Tail.Header] for the loads after one of path that has ended with loadErr. A rotation that truncates the file
// leaves no header, because the logger has written it once. The result is previous only while nothing shows that the columns have changed.
func UpdateHeader(ctx context.Context, path string, options Options, previous []byte, loadErr error) []byte {
	if errors.Is(loadErr, csvfile.ErrHeaderChange) {
		return nil
	}
	input, err := os.Open(path)
	if err != nil {
		return previous
	}
	defer input.Close()
	text, err := newCollector(settings{Options: options, checkCanceled: ctx.Err}).openText(input)
	if err != nil {
		return previous
	}
	head, search := slices.Clone(text.Head), headerSearch{options: &options}
	rows, err := text.FindHeader(search.isHeader)
	if search.hasOnlyValues(err) || ctx.Err() != nil {
		return previous
	} else if err != nil {
		return nil
	}
	// Timestamps in a header do not apply to later rows, and a rotation can cut off the start of a value in the first column.
	l, err := resolveLayout(rows.Header, &options)
	if err != nil || l.time == absent || slices.ContainsFunc(l.values, func(column valueColumn) bool { return column.index == 0 }) {
		return nil
	}
	lines := bytes.SplitAfter(head, []byte("\n"))
	if len(lines) <= rows.Line { // The header is unfinished.
		return nil
	}
	return bytes.Join(lines[:rows.Line], nil)
}
