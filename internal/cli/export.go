package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
)

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Write the published models as ONNX files",
		Long: `Write the published model of each slot as slot-N.onnx, from a running cluster or from a file that
"operator backup" wrote. docs/export.md describes the inputs and outputs. Your own model is written
as slot-N.json instead.`,
		Example: `  blindcohort export --cluster cluster --output models
  blindcohort export --backup models.backup --output models`,
		Args: cobra.NoArgs,
	}
	outputDirectory := command.Flags().StringP("output", "o", "models", "the `directory` to write; earlier exports in it are replaced")
	var connection *operatorConnection
	connection = setBackupAction(command, "models", func(backup *control.Backup) error {
		ctx, cancel := connection.newContext(command)
		defer cancel()
		paths, err := operator.ExportModels(ctx, backup, *outputDirectory)
		if err == nil && backup.Optimizer.IsShared() && backup.Optimizer.GetRecipe().SlotCount > 1 {
			fmt.Fprintln(command.ErrOrStderr(), "All slots hold the same model, because training has not separated any groups.")
		}
		return program.PrintIfDone(command, err, "Wrote %s:\n  %s", backup.DescribeModels(), strings.Join(paths, "\n  "))
	})
	command.AddCommand(newExportInputsCommand())
	return command
}
