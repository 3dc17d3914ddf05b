package program

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// PrintJSON writes value as indented JSON, followed by a newline.
func PrintJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// PrintIfDone prints one line if err is nil, and returns err.
func PrintIfDone(command *cobra.Command, err error, format string, arguments ...any) error {
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), format+"\n", arguments...)
	}
	return err
}
