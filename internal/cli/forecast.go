package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/totals"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
)

// forecastOptions holds the flags of the forecast command.
type forecastOptions struct {
	weatherPath, totalPath string
	holidays               calendar.Holidays
	date                   weather.Date
	zone                   *time.Location
	allowsPartial          bool
	allowsUncertain        bool
}

func newForecastCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "forecast --weather FILE",
		Short: "Print each group's hourly demand for a day",
		Long: `Print each group's hourly demand as CSV, from the load profiles of "operator measure" and a weather
forecast. It costs no privacy budget, and needs no meter.

A forecast from your substations' own totals predicts the sum of all homes better. Pass it as --total,
and this command divides it among the groups.`,
		Example: `  blindcohort forecast --cluster cluster --weather weather.csv --time-zone Europe/Berlin
  blindcohort forecast --backup models.backup --weather weather.csv --date 2027-01-31 --total total.csv`,
		Args: cobra.NoArgs,
	}
	var options forecastOptions
	flags := command.Flags()
	flags.StringVar(&options.weatherPath, "weather", "", "a CSV `file` as for \"operator weather\", with the day and preferably the one before it")
	flags.Var((*dateValue)(&options.date), "date", "the day to forecast (default: tomorrow, or the weather's last day if that is earlier)")
	flags.StringVar(&options.totalPath, "total", "", "a CSV `file` with the columns timestamp and kwh: your forecast of all homes' sum, to which the groups are scaled")
	holidaysPath := flags.String("holidays", "", holidaysUsage+" (default: those of the task)")
	metercli.AddTimeZoneFlag(command, &options.zone, "the homes' IANA time `zone`; without it, all timestamps are local time without an offset")
	flags.BoolVar(&options.allowsPartial, "allow-partial", false, "use the latest measurement even if its groups have only a part of the homes")
	flags.BoolVar(&options.allowsUncertain, "allow-uncertain", false, "print the day even if the homes' missing readings can move a group's demand by over 5%")
	command.MarkFlagsMutuallyExclusive("allow-partial", "total")
	setBackupAction(addFullHistoriesFlag(command), "load profiles", func(backup *control.Backup) error {
		measured, err := options.selectProfiles(backup, command.ErrOrStderr())
		if err != nil {
			return err
		}
		if err := checkProfiles(command, measured); err != nil {
			return err
		}
		if options.holidays, err = loadHolidays(*holidaysPath); err != nil {
			return err
		}
		// A later task may train another model, which has no holidays.
		if forecaster, err := models.ParseParameters(backup.Optimizer.GetRecipe().Model); err == nil && options.holidays == nil {
			options.holidays = forecaster.Holidays
		}
		content, err := options.formatForecast(measured, command.ErrOrStderr())
		if err == nil {
			_, err = command.OutOrStdout().Write(content)
		}
		return err
	})
	return command
}

// selectProfiles returns results whose groups cover the fleet, unless allowsPartial is set.
func (o *forecastOptions) selectProfiles(backup *control.Backup, warnings io.Writer) (operator.Profiles, error) {
	latest, err := operator.NewProfiles(backup)
	if o.allowsPartial || err == nil && latest.CoversFleet() {
		return latest, err
	}
	earlier, err := operator.FindFleetProfiles(backup)
	if err != nil {
		return earlier, err
	} else if !earlier.CoversFleet() {
		return earlier, fmt.Errorf("no measurement covers the fleet. %s Pass --allow-partial, without --total, for the demand of those groups alone", earlier.DescribeSource())
	}
	fmt.Fprintf(warnings, "Warning: the latest measurement does not cover the fleet, so the forecast has the groups of that of %s.\n", earlier.Record.GetStartTime().Format(time.DateOnly))
	return earlier, nil
}

func (o *forecastOptions) formatForecast(measured operator.Profiles, warnings io.Writer) ([]byte, error) {
	series, err := o.loadWeather(measured, warnings)
	if err != nil {
		return nil, err
	}
	date := o.chooseDate(series, warnings)
	demands, err := measured.ForecastDemand(series, o.holidays, date)
	if errors.Is(err, profiles.ErrNotMeasured) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("weather file %s: %w", o.weatherPath, err)
	}
	if err := profiles.CheckHistoryErrors(demands); err != nil && !o.allowsUncertain {
		return nil, fmt.Errorf("on %s, %w. Pass --allow-uncertain for the demand with that error", date, err)
	} else if err != nil {
		fmt.Fprintf(warnings, "Warning: on %s, %v.\n", date, err)
	}
	var hourTotals []float64
	hourStarts := listHourStarts(date, cmp.Or(o.zone, time.UTC))
	if o.totalPath != "" {
		if hourTotals, err = totals.Load(o.totalPath, o.zone, hourStarts); err != nil {
			return nil, fmt.Errorf("--total: %w", err)
		}
	}
	content, layout := bytes.NewBufferString("timestamp,group,home_count,expected_kwh,noise_sd_kwh\n"), time.RFC3339
	if o.zone == nil {
		layout = "2006-01-02T15:04:05"
	}
	for hourIndex, start := range hourStarts {
		hour := start.Hour()
		expected := profiles.ListExpected(demands, hour)
		if hourTotals != nil {
			profiles.ScaleToTotal(expected, hourTotals[hourIndex])
		}
		for index, demand := range demands {
			fmt.Fprintf(content, "%s,%d,%d,%.3f,%.3f\n", start.Format(layout), demand.Group, demand.HomeCount, expected[index], demand.NoiseSD[hour])
		}
	}
	return content.Bytes(), nil
}

// loadWeather returns nil without --weather, which only profiles that were measured without weather permit.
func (o *forecastOptions) loadWeather(measured operator.Profiles, warnings io.Writer) (*weather.Series, error) {
	switch {
	case o.weatherPath == "" && measured.UsesWeather():
		return nil, errors.New("--weather is required, because the profiles depend on the weather")
	case o.weatherPath == "":
		return nil, nil
	case !measured.UsesWeather():
		fmt.Fprintln(warnings, "Warning: no weather was published when the profiles were measured, so they depend only on the calendar.")
	}
	series, err := weather.LoadWithoutReadings(o.weatherPath, o.zone)
	if err == nil {
		printWeatherWarning(warnings, o.weatherPath, series)
	}
	return series, err
}

func (o *forecastOptions) chooseDate(series *weather.Series, warnings io.Writer) weather.Date {
	tomorrow := weather.ConvertToDate(time.Now().In(cmp.Or(o.zone, time.Local))) + 1
	if coverage := series.GetCoverage(); o.date == 0 && coverage.DayCount > 0 && coverage.Last < tomorrow {
		fmt.Fprintf(warnings, "Warning: the weather ends before tomorrow, so the forecast is for its last day, %s.\n", coverage.Last)
		return coverage.Last
	}
	return cmp.Or(o.date, tomorrow)
}

// listHourStarts returns the full hours of a local day: 23 or 25 when the clocks change.
func listHourStarts(date weather.Date, zone *time.Location) (starts []time.Time) {
	const step, maxOffset = 15 * time.Minute, 24 * time.Hour
	for offset := -maxOffset; offset < 2*maxOffset; offset += step {
		if start := date.GetMidnight().Add(offset).In(zone); start.Minute() == 0 && weather.ConvertToDate(start) == date {
			starts = append(starts, start)
		}
	}
	return starts
}
