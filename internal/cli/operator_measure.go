package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/operator"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

const (
	measurementPollInterval = 500 * time.Millisecond
	measurementLogInterval  = 10 * time.Second
)

func newMeasureCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "measure",
		Short: "Measure each group's load profile",
		Long: `Run the measurement rounds, in which each home uploads its load profile once a year, and print their
progress. The task needs "plan --profile-years". The rounds run even if training is paused or complete,
and continue if this command ends. "operator pause" stops them, and this command continues them with
the earlier flags. Once a round has results, only --home-count and --round-count can change.`,
		Args: cobra.NoArgs,
	}
	var options operator.MeasureOptions
	flags := command.Flags()
	flags.IntVar(&options.RoundCount, "round-count", 0, fmt.Sprintf("the most rounds; the measurement ends earlier when too few homes are left (default %d)", profiles.DefaultRoundCount))
	flags.IntVar(&options.HomeCount, "home-count", 0, "the number of enrolled homes (default: the policy's fleet_size)")
	flags.Float64Var(&options.MeanLoadKW, "mean-load", 0, fmt.Sprintf("the approximate mean load per home, in `kW` (default %v)", profiles.DefaultMeanLoadKW))
	flags.IntVar(&options.DayCount, "day-count", 0, fmt.Sprintf("the number of days that homes fit (default %d)", profiles.DefaultDayCount))
	flags.Var((*dateValue)(&options.LastDay), "last-day", "the last of those days (default: yesterday, or the published weather's last day if that is earlier)")
	flags.BoolVar(&options.AllowsUntrained, "allow-untrained", false, "measure although no round has trained the groups")
	flags.BoolVar(&options.AllowsNoWeather, "allow-no-weather", false, "measure although no weather is published, so that the profiles depend only on the calendar")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
		for _, name := range []string{"round-count", "home-count", "mean-load", "day-count"} {
			if value, _ := strconv.ParseFloat(flags.Lookup(name).Value.String(), 64); flags.Changed(name) && !(value > 0) {
				return fmt.Errorf("--%s is %v, expected a positive number", name, value)
			}
		}
		if err := client.StartMeasurement(ctx, options); err != nil {
			return err
		}
		if err := followMeasurement(command, connection, client); err != nil {
			return err
		}
		ctx, cancel := connection.newContext(command)
		defer cancel()
		return finishMeasurement(ctx, command, client)
	})
	return command
}

// followMeasurement prints the progress until no further round is due. --timeout limits only an outage of the coordinator.
func followMeasurement(command *cobra.Command, connection *operatorConnection, client *operator.Client) error {
	var printedRound protocol.RoundID
	for logTime, isFirst := time.Now(), true; ; isFirst = false {
		ctx, cancel := connection.newContext(command)
		report, err := client.GetReport(ctx)
		if cancel(); err != nil {
			return fmt.Errorf("%w; the measurement continues without this command", err)
		}
		for _, summary := range report.History {
			if summary.IsMeasurement && summary.Round > printedRound && !isFirst {
				fmt.Fprintln(command.OutOrStdout(), describeMeasurementRound(&summary))
			}
			printedRound = summary.Round
		}
		switch {
		case !report.IsMeasuring() && !report.IsMeasurementRound:
			return nil
		case !report.IsMeasuring(): // a pause lets the open round finish
		case report.HaltReason != "":
			return fmt.Errorf("%s; the measurement continues after `blindcohort operator resume --rounds 0`, which allows no training round", report.HaltReason)
		case isFirst: // what the round waits for may still be that of training
			fmt.Fprintf(command.OutOrStdout(), "Measurement round %d of at most %d is due.\n", report.Measurement.RoundCount+1, report.Measurement.PlannedRoundCount)
		case time.Since(logTime) >= measurementLogInterval:
			logTime = time.Now()
			fmt.Fprintln(command.OutOrStdout(), describeMeasurementProgress(report))
		}
		if err := ctxtime.Sleep(command.Context(), measurementPollInterval); err != nil {
			return errors.New("interrupted; the measurement continues, unless `blindcohort operator pause` stops it")
		}
	}
}

func describeMeasurementProgress(report *overview.Report) string {
	text := fmt.Sprintf("Measurement round %d of at most %d", report.Measurement.RoundCount+1, report.Measurement.PlannedRoundCount)
	if report.Phase == protocol.PhaseIdle.String() {
		return fmt.Sprintf("%s waits for %s.", text, cmp.Or(report.WaitingFor, "its opening"))
	}
	if !report.IsMeasurementRound {
		return text + " waits for the end of the open training round."
	}
	return fmt.Sprintf("%s is in phase %s: %d meters have checked in, and %d have uploaded.", text, report.Phase, report.RosterCount, report.ReceiptCount)
}

func describeMeasurementRound(summary *control.RoundSummary) string {
	if summary.Outcome != control.Published {
		return fmt.Sprintf("A measurement round is %s: %s.", summary.Outcome, summary.Reason)
	}
	releasedCount := 0
	for _, slot := range summary.Slots {
		if slot.Released {
			releasedCount++
		}
	}
	return fmt.Sprintf("A measurement round has released %d of %d slots, from %d uploads.", releasedCount, len(summary.Slots), summary.ReceiptCount)
}

func finishMeasurement(ctx context.Context, command *cobra.Command, client *operator.Client) error {
	backup, err := client.GetBackup(ctx)
	if err != nil {
		return err
	}
	if len(backup.Measurements) == 0 || !backup.Measurements[len(backup.Measurements)-1].HasResults() {
		return errors.New("the measurement has ended without releasing a group; `blindcohort status` lists its rounds")
	}
	measured, err := operator.NewProfiles(backup)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), "%s\nThese homes can upload again from %s. Save the results with \"operator backup\", and read them with "+
		"\"groups\", \"quality\" and \"forecast\".\n", measured.DescribeSource(), measured.Record.GetExpiryTime().Format(time.DateOnly))
	return client.PublishPlots(ctx, measured)
}

// dateValue is a flag in the form 2026-01-31. Its zero value means that it is not set.
type dateValue weather.Date

func (d *dateValue) Type() string { return "day" }

func (d *dateValue) String() string {
	if *d == 0 {
		return ""
	}
	return weather.Date(*d).String()
}

func (d *dateValue) Set(text string) error {
	day, err := time.Parse(time.DateOnly, text)
	if err != nil || day.Unix() <= 0 {
		return errors.New("expected a date after 1970-01-01, in the form 2026-01-31")
	}
	*d = dateValue(weather.ConvertToDate(day))
	return nil
}
