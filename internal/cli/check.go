package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"blindcohort/internal/simulate/checker"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check recorded histories against the promises",
		Long: `Check the histories that "simulate --history DIR" recorded. Give one directory per run, or the
directories of all machines of one run. Evidence adds up over the runs. Exits 0 only if no check has a
violation, and every check that is not optional has evidence.`,
		Example: "  blindcohort check history --optional outage",
		Args:    cobra.MinimumNArgs(1),
	}
	names := checker.ListCheckNames()
	optionalNames := command.Flags().StringSlice("optional", nil, "`checks` that may lack evidence; their violations still fail")
	command.RunE = func(command *cobra.Command, directories []string) error {
		for _, name := range *optionalNames {
			if !slices.Contains(names, name) {
				return fmt.Errorf("--optional has %q, expected some of %s", name, strings.Join(names, ","))
			}
		}
		report, err := checker.Check(directories)
		if err != nil {
			return err
		}
		if err := report.Print(command.OutOrStdout()); err != nil {
			return err
		}
		return report.Err(*optionalNames)
	}
	return command
}
