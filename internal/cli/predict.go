package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"blindcohort/internal/meter/worker"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol"
)

func newPredictCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "predict --backup FILE --readings FILE",
		Short: "Print the forecast that a meter would make",
		Long: `Print the forecast that a meter would make from the models of a backup and one home's readings, as the CSV of
docs/meter.md. It does not use the weather in the backup, so pass --weather if the operator publishes it.`,
		Example: `  blindcohort predict --backup models.backup --readings home.csv --weather weather.csv --time-zone Europe/Berlin`,
		Args:    cobra.NoArgs,
	}
	files := addHomeFlags(command)
	backupPath := command.Flags().String("backup", "", "the `file` from \"operator backup\"")
	_ = command.MarkFlagRequired("backup")
	command.RunE = func(command *cobra.Command, _ []string) error {
		backup, err := operator.LoadBackup(*backupPath)
		if err != nil {
			return err
		}
		home, series, err := files.loadHome(command)
		if err != nil {
			return err
		}
		state := &backup.Optimizer
		content, problems, err := home.ComputeForecast(&worker.Publication{Recipe: state.GetRecipe(), Bundle: protocol.Bundle{
			Version: backup.Version, Step: uint32(backup.CountUsedSteps()) + 1, Models: state.EncodeModels(), PublicData: encodeWeather(series, home),
		}})
		if err != nil {
			return err
		}
		for _, problem := range problems {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %s\n", problem.Message)
		}
		_, err = command.OutOrStdout().Write(content)
		return err
	}
	return command
}
