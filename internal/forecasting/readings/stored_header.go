package readings

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"unicode"

	"blindcohort/internal/platform/csvfile"
	"blindcohort/internal/platform/lazyregexp"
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
	if err != nil || lacksHeader(text, previous, &options) {
		return previous
	}
	head, search := slices.Clone(text.Head), headerSearch{options: &options}
	rows, err := text.FindHeader(search.isHeader)
	if ctx.Err() != nil {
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

// lacksHeader reports whether text starts with rows that continue the header stored. It has no row of names then, or repeats
// that header below a row, as after a restart of the logger. It consumes nothing of text.
func lacksHeader(text *csvfile.Text, stored []byte, options *Options) bool {
	search, hasHeader := headerSearch{options: options}, false
	titles, columns := cutLastLine(stored)
	firstLines := bytes.SplitAfterN(text.Head, []byte("\n"), 3)                // The first may be torn.
	_, _ = text.FindHeader(func(row []string, line int, separator rune) bool { // it accepts no row
		previousScore := search.bestScore
		hasHeader = hasHeader || search.isHeader(row, line, separator)
		// Names without a time column are a message if they follow a row, or have another separator than the columns.
		if len(stored) > 0 && search.bestScore == line && previousScore < line && (!bytes.ContainsRune(columns, separator) ||
			slices.ContainsFunc(firstLines[:min(line, len(firstLines))-1], func(earlier []byte) bool { return HasTimestamp(columns, earlier, options) })) {
			search.bestScore = previousScore
		}
		return false
	})
	if !hasHeader {
		return search.bestScore == 0
	}
	index := bytes.Index(text.Head, slices.Concat([]byte("\n"), columns))
	if len(stored) == 0 || index < 0 {
		return false
	}
	countRows := func(lines []byte) (count int) {
		for line := range bytes.Lines(lines) {
			if IsTimeHeader(line, options) {
				return 0
			} else if len(bytes.TrimSpace(line)) > 0 && HasTimestamp(columns, line, options) {
				count++
			}
		}
		return count
	}
	return countRows(titles) == 0 && countRows(text.Head[:index+1]) > 0 // A title may look like a row too.
}

// firstTokenPattern matches the first word or number of a line, and the character after it.
var firstTokenPattern = lazyregexp.Define(`^[\pL\d]*.`)

// carryPattern matches a first line that starts with a day, month or hour of 9, if the second starts with 10.
var carryPattern = lazyregexp.Define(`^9\D.*\n10\D`)

// isFirstLineTorn reports whether a truncation has cut off the start of head, as it does to a buffered logger. Its first token, with any
// digits, then starts no other line, but occurs inside one. The rest of a day, a channel or a meter's ID would pass for another.
func isFirstLineTorn(head []byte) bool {
	masked := bytes.Map(func(r rune) rune {
		if unicode.IsDigit(r) {
			return '0'
		}
		return r
	}, head)
	token := firstTokenPattern().Find(masked)
	_, others, _ := bytes.Cut(masked, []byte("\n"))
	return bytes.Contains(others, token) && !bytes.Contains(masked, slices.Concat([]byte("\n"), token)) && !carryPattern().Match(head)
}

// cutLastLine keeps the line feeds of lines.
func cutLastLine(lines []byte) (earlier, last []byte) {
	index := bytes.LastIndexByte(bytes.TrimSuffix(lines, []byte("\n")), '\n') + 1
	return lines[:index], lines[index:]
}
