package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// printJSON writes value as indented JSON, followed by a newline.
func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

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

// printIfDone prints one line if err is nil, and returns err.
func printIfDone(command *cobra.Command, err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	}
	return err
}
