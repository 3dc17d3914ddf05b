package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/meter/worker"
)

// homeFlags names the files of the commands that compute what one home's meter would.
type homeFlags struct {
	readingsPath, weatherPath string
	readingsOptions           *readings.Options
}

func addHomeFlags(command *cobra.Command) *homeFlags {
	f := &homeFlags{readingsOptions: metercli.AddReadingsFlags(command)}
	command.Flags().StringVar(&f.readingsPath, "readings", "", "the home's readings `file`")
	command.Flags().StringVar(&f.weatherPath, "weather", "", "the weather `file`, as for \"operator weather\" (default: no weather)")
	_ = command.MarkFlagRequired("readings")
	return f
}

// loadHome returns the readings and the weather, which is nil without --weather. It prints their warnings.
func (f *homeFlags) loadHome(command *cobra.Command) (home *worker.Snapshot, series *weather.Series, err error) {
	if err := f.readingsOptions.Validate(); err != nil {
		return nil, nil, err
	}
	if home, err = worker.LoadSnapshot(command.Context(), f.readingsPath, *f.readingsOptions, time.Now()); err != nil {
		return nil, nil, err
	}
	for _, warning := range home.Warnings {
		fmt.Fprintf(command.ErrOrStderr(), "warning: %s: %s\n", f.readingsPath, warning)
	}
	if f.weatherPath == "" {
		return home, nil, nil
	}
	if series, err = weather.LoadWithoutReadings(f.weatherPath, f.readingsOptions.TimeZone); err != nil {
		return nil, nil, err
	}
	printWeatherWarning(command.ErrOrStderr(), f.weatherPath, series)
	return home, series, nil
}

// encodeWeather returns the weather that an operator would have published for the forecast of home.
func encodeWeather(series *weather.Series, home *worker.Snapshot) []byte {
	firstDayIndex, dayCount := home.SelectDays()
	return series.TruncateAfter(weather.ConvertToDate(home.GetDate(firstDayIndex + dayCount - 1))).Encode()
}
