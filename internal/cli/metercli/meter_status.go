package metercli

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/meter/daemon"
)

func newMeterStatusCommand(stateDirectory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Print the meter's budget, the age of its data, and its problems",
		Long: `Print the privacy budget spent, the version of the models, the age of the readings and of the
forecast, and the last rounds. It reads only the state directory, also while the meter runs, and
exits with status 1 if the meter needs attention.`,
		Args: cobra.NoArgs,
	}
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := daemon.LoadStatus(*stateDirectory, time.Now())
		if err != nil {
			return err
		}
		if *isJSON {
			err = program.PrintJSON(command.OutOrStdout(), status)
		} else {
			err = printMeterStatus(command.OutOrStdout(), status)
		}
		if err == nil && status.NeedsAttention {
			err = errors.New("the meter needs attention")
		}
		return err
	}
	return command
}

func printMeterStatus(output io.Writer, status *daemon.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	budget, version := "", "none"
	if status.BudgetEpsilon != nil {
		budget = fmt.Sprintf(" of %g", *status.BudgetEpsilon)
		if status.SpentEpsilon > *status.BudgetEpsilon*(1+1e-6) {
			budget += " (an earlier task had a larger budget, or release 0.1.0 counted the same uploads as about 1% less; no further upload is made)"
		}
	}
	if status.BundleVersion != nil {
		version = *status.BundleVersion
	}
	fmt.Fprintf(table, "meter_id\t%d\nspent_epsilon\t%.3f%s\nbundle_version\t%s\n", status.MeterID, status.SpentEpsilon, budget, version)
	fmt.Fprintf(table, "readings_end\t%s\n", formatAge(status.ReadingsEnd, status.ReadingsAgeSeconds))
	fmt.Fprintf(table, "forecast_issued_at\t%s\n", formatAge(status.ForecastIssuedAt, status.ForecastAgeSeconds))
	if status.HistoryDayCount != nil {
		fmt.Fprintf(table, "history_days\t%d\n", *status.HistoryDayCount)
	}
	if models := status.ForecastModels; models != nil {
		fmt.Fprintf(table, "forecast_models\t%s (%d of %d steps)\n", models.State, models.CompletedStepCount, models.PlannedStepCount)
	}
	for _, outcome := range status.LastOutcomes {
		fmt.Fprintln(table, formatRoundOutcome(outcome))
	}
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "warning\t%s\n", warning)
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "problem\t%s: %s\n", problem.Code, problem.Message)
	}
	return table.Flush()
}

func formatAge(t *time.Time, ageSeconds *int64) string {
	if t == nil {
		return "unknown"
	}
	return fmt.Sprintf("%s (%v ago)", t.Format(time.RFC3339), time.Duration(*ageSeconds)*time.Second)
}

// formatRoundOutcome returns two cells. An earlier release has recorded no step, and the ledger has no time.
func formatRoundOutcome(outcome daemon.RoundOutcome) string {
	text := string(outcome.Outcome)
	if !outcome.Time.IsZero() {
		text += " at " + outcome.Time.Format(time.RFC3339)
	}
	switch {
	case outcome.Round == "":
		return "outside a round\t" + text
	case outcome.IsMeasurement:
		return fmt.Sprintf("measurement\t%s (round %s)", text, outcome.Round)
	case outcome.Step == 0:
		return fmt.Sprintf("round %s\t%s", outcome.Round, text)
	default:
		return fmt.Sprintf("step %d\t%s (round %s)", outcome.Step, text, outcome.Round)
	}
}
