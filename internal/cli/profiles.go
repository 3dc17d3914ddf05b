package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
)

// profileReport is the JSON output of the groups and quality commands.
type profileReport[T any] struct {
	MeasuredAt       time.Time `json:"measured_at"`
	FirstDay         string    `json:"first_day"`
	LastDay          string    `json:"last_day"`
	RoundCount       int       `json:"round_count"`
	UploadCount      int       `json:"upload_count"`
	ReleasedFraction float64   `json:"released_fraction"`
	HomeCount        int       `json:"home_count"`
	CoversFleet      bool      `json:"covers_fleet"`
	Groups           []T       `json:"groups"`
}

const fullHistoriesFlag, uncertainFlag = "assume-full-histories", "allow-uncertain"

func addFullHistoriesFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool(fullHistoriesFlag, false, "use an earlier release's measurement although its seasons suggest that the homes had short histories")
	return command
}

// checkProfiles prints the warnings of measured. If command has fullHistoriesFlag, it refuses the short histories of an earlier release.
func checkProfiles(command *cobra.Command, measured operator.Profiles) error {
	if isAssumed, err := command.Flags().GetBool(fullHistoriesFlag); err == nil && !isAssumed && measured.Record.IsVersion1 && measured.HasImplausibleSeasons() {
		return fmt.Errorf("an earlier release started the measurement of %s, and counted a home's days without readings as days without load. Its seasons suggest "+
			"that many homes had short histories: measure again from %s, or pass --%s if they had readings from %s on",
			measured.Record.GetStartTime().Format(time.DateOnly), measured.Record.GetExpiryTime().Format(time.DateOnly), fullHistoriesFlag, measured.GetFirstDay())
	}
	for _, warning := range measured.ListWarnings() {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
	}
	return nil
}

// setReportAction makes command print one row per group, as JSON or with printTable. If command has uncertainFlag, it refuses long outages.
func setReportAction[T any](command *cobra.Command, publishesPlots bool, listRows func(*profiles.Estimate) []T, printTable func(io.Writer, []T) error) *cobra.Command {
	isJSON := command.Flags().Bool("json", false, "print the report as JSON")
	var connection *operatorConnection
	connection = setBackupAction(command, "load profiles", func(backup *control.Backup) error {
		m, err := operator.NewProfiles(backup)
		if err != nil {
			return err
		}
		if err := checkProfiles(command, m); err != nil {
			return err
		}
		if isAllowed, err := command.Flags().GetBool(uncertainFlag); err == nil && !isAllowed {
			if err := m.CheckOutages(); err != nil {
				return fmt.Errorf("%w. Pass --%s for those figures", err, uncertainFlag)
			}
		}
		if publishesPlots && !command.Flags().Changed("backup") {
			publish := connection.withClient(func(ctx context.Context, client *operator.Client, _ *cobra.Command, _ []string) error {
				return client.PublishMissingPlots(ctx, m)
			})
			if err := publish(command, nil); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "Warning: the dashboard's plots are not updated: %v\n", err)
			}
		}
		if *isJSON {
			return program.PrintJSON(command.OutOrStdout(), profileReport[T]{
				m.Record.GetStartTime(), m.GetFirstDay().String(), m.LastDay.String(), len(m.Record.Rounds), m.Record.CountReceipts(),
				min(m.ComputeMeasuredShare(), 1), m.HomeCount, m.CoversFleet(), listRows(m.Estimate),
			})
		}
		fmt.Fprintf(command.OutOrStdout(), "%s\n\n", m.DescribeSource())
		return printTable(command.OutOrStdout(), listRows(m.Estimate))
	})
	return command
}

func newGroupsCommand() *cobra.Command {
	command := setReportAction(addFullHistoriesFlag(&cobra.Command{
		Use:   "groups",
		Short: "Describe each group's size, daily shape and response to weather",
		Long: `Describe the mean home of each group that "operator measure" has released. The figures are noised,
and say nothing about which homes are in a group. On a cluster, it also draws missing plots on the dashboard.`,
		Example: `  blindcohort groups --cluster cluster
  blindcohort groups --backup models.backup --json`,
		Args: cobra.NoArgs,
	}), true, (*profiles.Estimate).DescribeGroups, printGroups)
	command.Flags().Bool(uncertainFlag, false, "print the figures even if the homes' long outages can move them by over 5%")
	return command
}

func printGroups(output io.Writer, groups []profiles.Description) error {
	formatResponse := func(kWh *float64) string {
		if kWh == nil {
			return "-"
		}
		return fmt.Sprintf("%+.2f", *kWh)
	}
	table := newTable(output, "GROUP\tHOMES\tDAYS\tKWH/DAY\tHOURS 0 TO 23\tPEAK\tNOISE\tCOLDER\tWARMER\tSUNSHINE\tSUNDAY")
	for _, g := range groups {
		peakKW := slices.Max(g.Shape[:])
		fmt.Fprintf(table, "%d\t%d\t%d\t%.1f\t%s\t%.2f kW at %02d:00\t± %.2f kW\t%s\t%s\t%s\t%s\n", g.Group, g.HomeCount, g.DayCount, g.DailyKWh, formatSparkline(g.Shape[:]),
			peakKW, slices.Index(g.Shape[:], peakKW), g.NoiseSD, formatResponse(g.Heating), formatResponse(g.Cooling), formatResponse(g.Sunshine), formatResponse(g.Sunday))
	}
	err := table.Flush()
	fmt.Fprintln(output, "\nA group's figures are those of the DAYS on which most of its homes have readings:")
	for _, g := range groups {
		fmt.Fprintf(output, "  group %d: %s\n", g.Group, g.Periods)
	}
	fmt.Fprintln(output, "NOISE is one standard deviation of the privacy noise on each hour. Differences below twice that may be noise.\n"+
		"The last four columns are changes of one home's kWh per day: per °C colder below 15 °C, per °C warmer above 18 °C,\n"+
		"per kWh/m² of sunshine, and on a Sunday. A minus sign among the hours marks net export.")
	return err
}

func formatSparkline(values []float64) string {
	var text strings.Builder
	bars, highest := []rune("▁▂▃▄▅▆▇█"), max(slices.Max(values), 1e-9)
	for _, value := range values {
		if value < 0 {
			text.WriteByte('-')
		} else {
			text.WriteRune(bars[min(int(value/highest*float64(len(bars))), len(bars)-1)])
		}
	}
	return text.String()
}

func newQualityCommand() *cobra.Command {
	return setReportAction(&cobra.Command{
		Use:   "quality",
		Short: "Show how well the meters' forecasts did, by group",
		Long: fmt.Sprintf(`Show the quality of the published models' hourly forecasts on each home's latest %d days, as
"operator measure" has released it. Meters also fine-tune their forecasts, which this leaves out.`, profiles.QualityDayCount),
		Example: `  blindcohort quality --cluster cluster`,
		Args:    cobra.NoArgs,
	}, false, (*profiles.Estimate).ListQualities, printQualities)
}

func printQualities(output io.Writer, qualities []profiles.Quality) error {
	formatKWh := func(v profiles.NoisedValue) string { return fmt.Sprintf("%.3f ± %.3f", v.Value, v.NoiseSD) }
	formatPercent := func(v profiles.NoisedValue) string { return fmt.Sprintf("%.1f%% ± %.1f", 100*v.Value, 100*v.NoiseSD) }
	table := newTable(output, "GROUP\tHOMES\tERROR, KWH\t7-DAY MEAN, KWH\tBIAS, KWH\tCOVERAGE\tSTALE HOMES")
	for _, q := range qualities {
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%s\t%s\n", q.Group, q.HomeCount,
			formatKWh(q.Error), formatKWh(q.BaselineError), formatKWh(q.Bias), formatPercent(q.Coverage), formatPercent(q.StaleFraction))
	}
	err := table.Flush()
	fmt.Fprintln(output, "\nErrors are mean absolute errors per hour. Coverage should be 80%. Each ± is one standard deviation of the privacy noise.")
	return err
}
