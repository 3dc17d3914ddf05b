package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"blindcohort/internal/simulate"
	"blindcohort/internal/simulate/report"
)

// shortDemoScenario takes under two minutes on four cores. Half of that is the key holders' work, which does not depend on the fleet.
const shortDemoScenario = `
name = "demo"
seed = 1
enrolled_count = 30_000
online_count = 1_300
round_count = 6
slot_count = 3
parameter_count = 1_000
assignment = "learned"
groups = [
  { profile = "standard", share = 0.34 },
  { profile = "rooftop_solar", share = 0.33 },
  { profile = "storage_heater", share = 0.33 },
]
churn = { turnover_fraction = 1.0 }
data = { history_days = 180 }
policy = { max_participations = 2 }
`

// fullDemoScenario is about the smallest fleet whose first split leaves all four groups well above the
// release threshold of 285 meters. Meters may still desert a slot later, which is then refused.
const fullDemoScenario = `
name = "demo"
seed = 1
enrolled_count = 16_000
online_count = 3_200
round_count = 10
slot_count = 4
assignment = "learned"
groups = [
  { profile = "standard", share = 0.25 },
  { profile = "heat_pump", share = 0.25 },
  { profile = "rooftop_solar", share = 0.25 },
  { profile = "storage_heater", share = 0.25 },
]
churn = { turnover_fraction = 1.0 }
data = { history_days = 180 }
policy = { max_participations = 5 }
`

func newDemoCommand() *cobra.Command {
	var isFull bool
	command := &cobra.Command{
		Use:   "demo",
		Short: "Train a simulated fleet on a local cluster and print the forecast error per round",
		Long: `Start a cluster of real server processes on this machine, train a fleet of simulated meters with
real encryption, print the forecast error after each round, and remove everything again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			printf := func(format string, arguments ...any) { _, _ = fmt.Fprintf(command.OutOrStdout(), format, arguments...) }
			printf("Starting real servers and simulated meters of several kinds of home. All meters first train\n" +
				"one model, and then each chooses its own group. Servers only add up encrypted, noised updates.\n\n")
			printf("%5s  %7s  %8s  %14s  %s\n", "round", "seconds", "receipts", "error (kWh/h)", "meters per released group")
			scenarioText, bar := shortDemoScenario, newProgressBar(command.ErrOrStderr())
			if isFull {
				scenarioText = fullDemoScenario
			}
			bar.drawProgress(0, "starting the servers")
			result, err := simulate.Run(command.Context(), simulate.Options{
				ScenarioText: []byte(scenarioText),
				OnProgress:   bar.drawProgress,
				Logf:         func(string, ...any) {},
				OnRound: func(round *report.Round) {
					bar.erase()
					printf("%5d  %7.1f  %8d  %14.4f  %s\n", round.Round, round.DurationSeconds, round.ReceiptCount, round.ForecastMAE, formatGroupSizes(round))
				},
			})
			if bar.erase(); err != nil {
				return err
			}
			if err := printFindings(command.ErrOrStderr(), result); err != nil {
				return err
			}
			mae := result.ForecastMAE
			printf("\nMean absolute error of the day-ahead forecast, on later days:\n")
			printf("  %.4f  untrained\n  %.4f  these blind group models, at epsilon %.1f\n", mae.Untrained, mae.System, result.EpsilonMax)
			printf("  %.4f  one shared model, without privacy\n  %.4f  one model per true group, without privacy\n", mae.Shared, mae.Oracle)
			printf("After so few rounds, the last three differ mainly by their learning rates. `evaluate` compares trained models.\n")
			printf("Every released total was exactly the sum of the receipted contributions.\n")
			return nil
		},
	}
	command.Flags().BoolVar(&isFull, "full", false, "train the default model with 3,200 meters in four groups for ten rounds")
	return command
}

// formatGroupSizes lists the true sizes of the released slots, which only a simulation knows.
func formatGroupSizes(round *report.Round) string {
	var text strings.Builder
	for _, slot := range round.Slots {
		if slot.Released {
			fmt.Fprintf(&text, "%5d", slot.TrueCount)
		} else {
			fmt.Fprintf(&text, "%5s", "-")
		}
	}
	return text.String()
}
