package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/program"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
)

func newOperatorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "operator",
		Short: "Control and repair a running cluster",
		Long: `Control and repair a running cluster. Every request goes to a server's peer listener, which requires a
certificate. Every change needs an operator's, from "authority operator"; servers may also read.`,
		Example: `  blindcohort operator add-shard --cluster cluster
  blindcohort operator task authority/task.bin --cluster cluster
  blindcohort operator pause --coordinator a.example:7401 --trust trust.pem --certificate operator.pem`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	connection := addConnectionFlags(command.PersistentFlags(), 30*time.Second)
	command.PersistentFlags().Lookup("timeout").Usage = fmt.Sprintf("how long to retry (default %v, or %v for wait and replace-replica)", connection.defaultTimeout, catchUpTimeout)
	command.AddCommand(
		newPauseCommand(connection),
		newResumeCommand(connection),
		newAbandonCommand(connection),
		newScheduleCommand(connection),
		newTaskChangeCommand(connection),
		newSaveTaskCommand(connection),
		newWeatherCommand(connection),
		newMeasureCommand(connection),
		newBackupCommand(connection),
		newAddShardCommand(connection),
		newReplaceReplicaCommand(connection),
		newWaitCommand(connection),
	)
	return command
}

func newPauseCommand(connection *operatorConnection) *cobra.Command {
	return &cobra.Command{
		Use:   "pause",
		Short: "Let the open round finish, and open no further one",
		Args:  cobra.NoArgs,
		RunE: connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
			err := client.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.AllowRounds(ctx, 0) })
			return program.PrintIfDone(command, err, "Training is paused. An open round still finishes.")
		}),
	}
}

func newResumeCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "resume",
		Short: "Open rounds again, after a pause or a halt",
		Args:  cobra.NoArgs,
	}
	roundCount := command.Flags().Int("rounds", 0, "pause again after this many further training rounds; 0 resumes only a measurement (default: never)")
	endsMeasurement := command.Flags().Bool("end-measurement", false, "resume training although that ends a measurement which \"operator measure\" could continue")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
		remainingRoundCount, message := control.Unlimited, "Training is resumed."
		if command.Flags().Changed("rounds") {
			if *roundCount < 0 || *roundCount >= control.Unlimited {
				return fmt.Errorf("--rounds is %d, expected 0 to %d", *roundCount, control.Unlimited-1)
			} else if *roundCount == 0 {
				err := client.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.ResumeMeasurement(ctx) })
				return program.PrintIfDone(command, err, "The measurement is resumed. Training is paused.")
			}
			remainingRoundCount, message = *roundCount, fmt.Sprintf("Training is resumed. Rounds until it pauses again: %d.", *roundCount)
		}
		if !*endsMeasurement {
			if err := client.CheckMeasurementEnded(ctx); err != nil {
				return err
			}
		}
		err := client.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.AllowRounds(ctx, remainingRoundCount) })
		return program.PrintIfDone(command, err, "%s", message)
	})
	return command
}

func newAbandonCommand(connection *operatorConnection) *cobra.Command {
	return &cobra.Command{
		Use:   "abandon",
		Short: "End the open round without a result",
		Long: `End the open round without a result. The models stay as they are, and meters that have uploaded
do not get their privacy budget back. Unless training is paused, the next round follows.`,
		Args: cobra.NoArgs,
		RunE: connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
			round, err := client.AbandonRound(ctx)
			return program.PrintIfDone(command, err, "The round is abandoned: %s.", round)
		}),
	}
}

func newScheduleCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "schedule",
		Short: "Print or change the timing of rounds",
		Long: `Print the timing of rounds, after changing the values that flags give. None of them affects privacy,
resumes training or clears a halt.`,
		Example: "  blindcohort operator schedule --window 01:00-05:00 --time-zone Europe/Berlin --rounds-per-day 8 --cluster cluster",
		Args:    cobra.NoArgs,
	}
	var change control.ScheduleChange
	schedule := &change.Values
	fields := []struct {
		flagName, usage string
		value           *time.Duration
	}{
		{"round-interval", "from the end of a round to the start of the next", &schedule.RoundInterval},
		{"check-in-minimum", "check-in stays open at least this long", &schedule.CheckInMinimum},
		{"check-in-window", "check-in stays open at most this long, once it has the minimum roster", &schedule.CheckInWindow},
		{"upload-window", "meters upload only if they can finish in this time; after it, slow uploads no longer hold the phase open", &schedule.UploadWindow},
		{"stall-timeout", "a phase that has enough meters closes after this long with almost no arrivals, or later if many meters are missing", &schedule.StallTimeout},
		{"round-timeout", "an unfinished round is then abandoned", &schedule.RoundTimeout},
	}
	for _, field := range fields {
		command.Flags().DurationVar(field.value, field.flagName, 0, field.usage)
	}
	var window control.WindowChange
	command.Flags().Func("window", "rounds open only in these local `hours`, such as 01:00-05:00, or \"always\"", window.ParseHours)
	command.Flags().StringVar(&window.Values.TimeZone, "time-zone", "", "the IANA time `zone` of the window, such as Europe/Berlin")
	command.Flags().IntVar(&window.Values.RoundsPerDay, "rounds-per-day", 0, "the most rounds that open in one window, or else from midnight; 0 removes the limit")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, _ []string) error {
		for _, field := range fields {
			if command.Flags().Changed(field.flagName) {
				change.FieldMask |= 1 << slices.Index(schedule.ListFields(), field.value)
			}
		}
		if window.HasRoundsPerDay = command.Flags().Changed("rounds-per-day"); window != (control.WindowChange{}) {
			if err := cmp.Or(window.Validate(), checkScheduleChange(ctx, client, &change)); err != nil {
				return err
			}
			if err := client.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.ChangeWindow(ctx, &window) }); err != nil {
				return err
			}
		}
		if change.FieldMask != 0 {
			if err := client.CallCoordinator(ctx, func(coordinator control.Group) error { return coordinator.ChangeSchedule(ctx, &change) }); err != nil {
				return err
			}
		}
		report, err := client.GetReport(ctx)
		if err != nil {
			return fmt.Errorf("read the schedule: %w", err)
		}
		*schedule = report.Schedule
		for _, field := range fields {
			fmt.Fprintf(command.OutOrStdout(), "%-17s %v\n", field.flagName, *field.value)
		}
		roundsPerDay := "unlimited"
		if report.Window.RoundsPerDay > 0 {
			roundsPerDay = strconv.Itoa(report.Window.RoundsPerDay)
		}
		fmt.Fprintf(command.OutOrStdout(), "%-17s %s\n%-17s %s\n%-17s %s\n",
			"window", report.Window.FormatHours(), "time-zone", cmp.Or(report.Window.TimeZone, "UTC"), "rounds-per-day", roundsPerDay)
		return nil
	})
	return command
}

// checkScheduleChange returns the refusal that change would get, so that the window's change is not committed without it.
func checkScheduleChange(ctx context.Context, client *operator.Client, change *control.ScheduleChange) error {
	if change.FieldMask == 0 {
		return nil
	}
	report, err := client.GetReport(ctx)
	if err != nil {
		return fmt.Errorf("read the schedule: %w", err)
	}
	return new(change.MergeInto(report.Schedule)).Validate()
}
