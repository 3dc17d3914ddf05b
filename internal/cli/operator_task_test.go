package cli

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/spf13/cobra"
)

func TestRestoreExtendsOnlyTheDefaultTimeout(t *testing.T) {
	for arguments, expected := range map[string]time.Duration{
		"task task.bin":                                      30 * time.Second,
		"task task.bin --restore models.backup":              10 * time.Minute,
		"task task.bin --restore models.backup --timeout 5s": 5 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			parent := new(cobra.Command)
			connection := addConnectionFlags(parent.PersistentFlags(), 30*time.Second)
			command := newTaskChangeCommand(connection)
			var actual time.Duration
			command.RunE = func(command *cobra.Command, _ []string) error {
				ctx, cancel := connection.newContext(command)
				defer cancel()
				deadline, _ := ctx.Deadline()
				actual = time.Until(deadline)
				return nil
			}
			parent.AddCommand(command)
			parent.SetArgs(strings.Fields(arguments))
			if err := parent.ExecuteContext(t.Context()); err != nil || actual != expected {
				t.Errorf("%s: the timeout is %v with error %v, expected %v", arguments, actual, err, expected)
			}
		})
	}
}
