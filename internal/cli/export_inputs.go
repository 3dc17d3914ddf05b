package cli

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/onnx"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/operator"
)

const maxInputDayCount = 3660

func newExportInputsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inputs --backup FILE --readings FILE",
		Short: "Print the inputs of the ONNX files for one home",
		Long: `Print the input tensors of the ONNX files for one home as JSON, with one entry of the batch for each day.
Each day's inputs describe the 28 days before it.`,
		Example: `  blindcohort export inputs --backup models.backup --readings home.csv --weather weather.csv --time-zone Europe/Berlin > inputs.json`,
		Args:    cobra.NoArgs,
	}
	files, flags := addHomeFlags(command), command.Flags()
	firstDay := flags.Time("date", time.Time{}, []string{time.DateOnly}, "the first `day`, such as 2026-01-31 (default: the first that a meter would forecast)")
	dayCount := flags.Int("days", 2, "the `count` of days")
	backupPath := flags.String("backup", "", "the `file` from \"operator backup\", which has the models' holidays")
	_ = command.MarkFlagRequired("backup")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *dayCount < 1 || *dayCount > maxInputDayCount {
			return fmt.Errorf("--days is %d, expected 1 to %d", *dayCount, maxInputDayCount)
		}
		backup, err := operator.LoadBackup(*backupPath)
		if err != nil {
			return err
		}
		forecaster, err := models.ParseParameters(backup.Optimizer.GetRecipe().Model)
		if err != nil {
			return fmt.Errorf("%s: %w", *backupPath, err)
		}
		home, series, err := files.loadHome(command)
		if err != nil {
			return err
		}
		firstDayIndex, _ := home.SelectDays()
		if flags.Changed("date") {
			firstDayIndex = int(weather.ConvertToDate(*firstDay) - weather.ConvertToDate(home.Start))
		}
		batch, err := onnx.BuildBatch(home.Hourly, series, forecaster.Holidays, firstDayIndex, *dayCount)
		if err != nil {
			return err
		}
		for _, date := range batch.Dates {
			if series != nil && series.FindDay(date) == nil {
				fmt.Fprintf(command.ErrOrStderr(), "warning: %s lacks %v, whose inputs come from the readings alone\n", files.weatherPath, date)
			}
		}
		return json.NewEncoder(command.OutOrStdout()).Encode(batch)
	}
	return command
}
