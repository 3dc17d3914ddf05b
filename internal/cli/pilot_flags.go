package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"blindcohort/internal/cli/metercli"
	"blindcohort/internal/cli/program"
	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const holidaysUsage = "CSV `file` with the column date: public holidays, which forecasts treat as Sundays"

// loadHolidays returns nil if path is empty.
func loadHolidays(path string) (calendar.Holidays, error) {
	if path == "" {
		return nil, nil
	}
	return calendar.Load(path)
}

// pilotFlags names the homes on which a command trains without a cluster.
type pilotFlags struct {
	readingsOptions                         *readings.Options
	readingsPath, weatherPath, holidaysPath string
	isSynthetic                             bool
}

func addPilotFlags(command *cobra.Command) *pilotFlags {
	f, flags := &pilotFlags{readingsOptions: metercli.AddReadingsFlags(command)}, command.Flags()
	flags.StringVar(&f.readingsPath, "readings", "", "`file` with the readings of several homes")
	flags.StringVar(&f.weatherPath, "weather", "", "CSV `file` with the columns timestamp,temperature_c[,irradiance]")
	flags.StringVar(&f.holidaysPath, "holidays", "", holidaysUsage)
	flags.BoolVar(&f.isSynthetic, "synthetic", false, "use a synthetic fleet in place of --readings")
	command.MarkFlagsOneRequired("readings", "synthetic")
	for _, name := range []string{"readings", "weather", "holidays"} {
		command.MarkFlagsMutuallyExclusive(name, "synthetic")
	}
	return f
}

func (f *pilotFlags) listPaths() []program.PathArgument {
	return []program.PathArgument{{Name: "--readings", Path: f.readingsPath}, {Name: "--weather", Path: f.weatherPath}, {Name: "--holidays", Path: f.holidaysPath}}
}

// loadFiles returns the homes, and the weather or nil.
func (f *pilotFlags) loadFiles(warnings io.Writer) ([]readings.Hourly, *weather.Series, error) {
	file, err := readings.Load(f.readingsPath, *f.readingsOptions)
	if err != nil {
		return nil, nil, err
	}
	printReadingsWarnings(warnings, f.readingsPath, file)
	var series *weather.Series
	if f.weatherPath != "" {
		if series, err = f.loadWeather(file); err != nil {
			return nil, nil, err
		}
		printWeatherWarning(warnings, f.weatherPath, series)
	}
	return file.GetHourly(), series, nil
}

// loadWeather reads the weather in the homes' local time. Without --time-zone, the offsets of the readings define that.
func (f *pilotFlags) loadWeather(file *readings.File) (*weather.Series, error) {
	if zone := f.readingsOptions.TimeZone; zone != nil {
		return weather.Load(f.weatherPath, zone)
	}
	clock := weather.ReadingsClock{First: weather.ConvertToDate(file.GetHourly()[0].Start), HasSeveralOffsets: file.HasSeveralOffsets()}
	for _, home := range file.GetHourly() {
		clock.First = min(clock.First, weather.ConvertToDate(home.Start))
		if last := weather.ConvertToDate(home.GetDate(home.GetDayCount() - 1)); last > clock.Last {
			clock.Last = last
			_, clock.LastOffsetSeconds = home.Start.Zone()
		}
	}
	return weather.LoadBesideReadings(f.weatherPath, clock)
}

func printWeatherWarning(w io.Writer, path string, series *weather.Series) {
	if warning := series.DescribeIncompleteDays(); warning != "" {
		fmt.Fprintf(w, "warning: %s: %s\n", path, warning)
	}
}
