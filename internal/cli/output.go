package cli

import (
	"bytes"
	"fmt"
	"io"
	"text/tabwriter"
	"unicode"
)

// controlFilter replaces every control character but the line feed, so that a server's text cannot command the terminal.
type controlFilter struct{ output io.Writer }

func (f controlFilter) Write(text []byte) (int, error) {
	_, err := f.output.Write(bytes.Map(func(character rune) rune {
		if character != '\n' && unicode.IsControl(character) {
			return unicode.ReplacementChar
		}
		return character
	}, text))
	return len(text), err
}

// newTable starts a table of tab-separated cells. The caller must flush it.
func newTable(output io.Writer, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(controlFilter{output}, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}
