package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

func newWeatherCommand(connection *operatorConnection) *cobra.Command {
	command := &cobra.Command{
		Use:   "weather FILE",
		Short: "Publish weather data with the models",
		Long: `Publish weather data with the models, as soon as no round is open. FILE is a CSV file with the
columns timestamp, temperature_c and optionally irradiance. Its days are merged with the published
ones by date, so a daily job needs to send only the forecast. The last 400 days are kept.`,
		Args: cobra.ExactArgs(1),
	}
	var zone *time.Location
	metercli.AddTimeZoneFlag(command, &zone, "the homes' IANA time `zone`, such as Europe/Berlin; required if timestamps are in UTC or have an offset")
	isReplacement := command.Flags().Bool("replace", false, "delete the published days that FILE does not have")
	command.RunE = connection.withClient(func(ctx context.Context, client *operator.Client, command *cobra.Command, arguments []string) error {
		series, err := weather.LoadWithoutReadings(arguments[0], zone)
		if err != nil {
			return err
		}
		if err := series.CheckLastDate(weather.ConvertToDate(time.Now())); err != nil {
			return fmt.Errorf("weather file %s: %w", arguments[0], err)
		}
		printWeatherWarning(command.ErrOrStderr(), arguments[0], series)
		encoded, sendWeather, effect := series.Encode(), control.Group.MergeWeather, "is merged into"
		if *isReplacement {
			sendWeather, effect = control.Group.SetWeather, "replaces"
		}
		err = client.CallCoordinator(ctx, func(coordinator control.Group) error { return sendWeather(coordinator, ctx, encoded) })
		return program.PrintIfDone(command, err, "The weather of %s %s the published weather as soon as no round is open.",
			overview.DescribeWeatherDays(control.NewWeatherStatus(encoded)), effect)
	})
	return command
}
