package worker

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newOptions(directory string, logger *slog.Logger) *Options {
	return &Options{
		StateDirectory: directory, Logger: logger,
		ReadingsPath: filepath.Join(directory, "home.csv"), ForecastPath: filepath.Join(directory, "forecast.csv"),
	}
}

func newPublication(t *testing.T, series *weather.Series) *Publication {
	r, err := models.NewRecipe(8, 1, 0)
	requireNoError(t, err)
	models := modelstest.EncodeUntrainedModels(r)
	return &Publication{r, protocol.Bundle{Version: protocol.NewRoundID(1, 1), Step: 1, Models: models, PublicData: series.Encode()}}
}

const readingsHeader = "timestamp,kwh\n"

func formatRow(start time.Time, kWh float64) string {
	return fmt.Sprintf("%s,%.2f\n", start.Format(time.RFC3339), kWh)
}

// writeReadings writes hourly readings that end at end, with the offsets of its zone.
func writeReadings(t *testing.T, directory string, end time.Time, dayCount int) {
	content := []byte(readingsHeader)
	for age := 24 * dayCount; age > 0; age-- {
		content = append(content, formatRow(end.Add(-time.Duration(age)*time.Hour), float64(age*age%17)/10)...)
	}
	requireNoError(t, os.WriteFile(filepath.Join(directory, "home.csv"), content, 0o600))
}

// homeFixture drives a home with a clock that the test sets.
type homeFixture struct {
	*home
	t       *testing.T
	log     bytes.Buffer
	message request
	now     time.Time
}

var midnight = time.Date(2026, 7, 15, 0, 0, 0, 0, time.FixedZone("", -7*3600))

func newHomeFixture(t *testing.T) *homeFixture {
	f := &homeFixture{t: t, now: midnight.Add(time.Minute), message: request{publication: newPublication(t, nil)}}
	f.home = newHome(newOptions(t.TempDir(), slog.New(slog.NewTextHandler(&f.log, nil))))
	f.idleTickLimit = math.MaxInt // on a starved machine, a test would rotate a file whose read was abandoned
	writeReadings(t, f.StateDirectory, midnight, 30)
	return f
}

func (f *homeFixture) appendRows(rows ...string) {
	file, err := os.OpenFile(f.ReadingsPath, os.O_APPEND|os.O_WRONLY, 0)
	requireNoError(f.t, err)
	defer file.Close()
	_, err = file.WriteString(strings.Join(rows, ""))
	requireNoError(f.t, err)
}

// expectProblems refreshes the home, and compares the codes in its saved report and its log.
func (f *homeFixture) expectProblems(expected ...string) *Report {
	f.t.Helper()
	requireNoError(f.t, f.refresh(f.t.Context(), &f.message, f.now))
	report, err := LoadReport(f.StateDirectory)
	requireNoError(f.t, err)
	var codes []string
	for _, problem := range report.ListProblems(f.now) {
		if codes = append(codes, problem.Code); !strings.Contains(f.log.String(), "code="+problem.Code) {
			f.t.Errorf("the log lacks the problem %v:\n%s", problem, &f.log)
		}
	}
	if !slices.Equal(codes, expected) {
		f.t.Fatalf("problems are %v, expected the codes %v", report.ListProblems(f.now), expected)
	}
	return report
}

// expectForecast returns the rows of the forecast, which must cover hourCount hours from start.
func (f *homeFixture) expectForecast(start time.Time, hourCount int) [][]string {
	f.t.Helper()
	content, err := os.ReadFile(f.ForecastPath)
	requireNoError(f.t, err)
	rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	requireNoError(f.t, err)
	if header := strings.Join(rows[0], ","); header != "timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh,issued_at,history_days,model_state" || len(rows) != 1+hourCount {
		f.t.Fatalf("the forecast has the header %q and %d rows, expected %d", header, len(rows)-1, hourCount)
	}
	for index, row := range rows[1:] {
		if expected := start.Add(time.Duration(index) * time.Hour).Format(time.RFC3339); row[0] != expected {
			f.t.Fatalf("row %d starts at %s, expected %s", index, row[0], expected)
		}
	}
	return rows[1:]
}

func TestFirstReadingAfterMidnightKeepsTodaysForecast(t *testing.T) {
	f := newHomeFixture(t)
	f.expectProblems()
	before := f.expectForecast(midnight, 48)
	f.now = f.now.Add(time.Hour)
	f.appendRows(formatRow(midnight, 1))
	f.expectProblems()
	after := f.expectForecast(midnight, 48)
	for hour := range 24 {
		if !slices.Equal(before[hour][:5], after[hour][:5]) || after[hour][5] != "2026-07-15T01:01:00-07:00" {
			t.Errorf("hour %d was %v and is %v, expected the same values with a new issue time", hour, before[hour], after[hour])
		}
	}
}

func TestLastLineWithoutLineBreakCountsOnceTheFileIsUnchanged(t *testing.T) {
	f := newHomeFixture(t)
	f.appendRows(strings.TrimSpace(formatRow(midnight, 1)))
	requireNoError(t, os.Chtimes(f.ReadingsPath, f.now, f.now))
	if report := f.expectProblems(); !report.ReadingsEnd.Equal(midnight) {
		t.Errorf("the readings end at %v while the line may be half-written, expected %v", report.ReadingsEnd, midnight)
	}
	f.now = f.now.Add(time.Minute)
	if report := f.expectProblems(); !report.ReadingsEnd.Equal(midnight.Add(time.Hour)) || len(report.ReadingsWarnings) > 0 {
		t.Errorf("the readings end at %v with the warnings %v, expected one more hour and none", report.ReadingsEnd, report.ReadingsWarnings)
	}
}

func TestForecastFollowsLastOffset(t *testing.T) {
	f := newHomeFixture(t)
	zone, err := time.LoadLocation("America/Los_Angeles")
	requireNoError(t, err)
	writeReadings(t, f.StateDirectory, midnight.In(zone), 200) // starts at -08:00
	f.expectProblems()
	f.expectForecast(midnight, 48)
}

func TestLateReadingsGetForecastUpToTomorrow(t *testing.T) {
	f := newHomeFixture(t)
	f.expectProblems()
	f.now = f.now.AddDate(0, 0, 2)
	f.expectProblems()
	f.expectForecast(midnight, 4*24)
}

func TestOnlyForecastIsReadableByOthers(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	f := newHomeFixture(t)
	f.expectProblems()
	for name, expected := range map[string]os.FileMode{"forecast.csv": 0o644, reportName: 0o600} {
		info, err := os.Stat(filepath.Join(f.StateDirectory, name))
		if requireNoError(t, err); info.Mode() != expected {
			t.Errorf("%s has mode %v, expected %v", name, info.Mode(), expected)
		}
	}
}

func TestForecastAdvancesPastFaultyRow(t *testing.T) {
	for name, row := range map[string]string{
		"correction":       formatRow(midnight.Add(-5*time.Hour), 9),
		"future date":      formatRow(midnight.AddDate(10, 0, 0), 1),
		"changed interval": formatRow(midnight.Add(-45*time.Minute), 0.2),
	} {
		t.Run(name, func(t *testing.T) {
			f := newHomeFixture(t)
			f.expectProblems()
			f.appendRows(row)
			for hour := range 24 {
				f.appendRows(formatRow(midnight.Add(time.Duration(hour)*time.Hour), 1))
			}
			f.now = f.now.AddDate(0, 0, 1)
			if report := f.expectProblems(); len(report.ReadingsWarnings) == 0 || !strings.Contains(f.log.String(), "level=WARN") {
				t.Errorf("the report or the log has no warning:\n%s", &f.log)
			}
			f.expectForecast(midnight.AddDate(0, 0, 1), 48)
		})
	}
}

func TestUnreadableFileIsReportedUntilItReturns(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing":     os.Remove,
		"header only": func(path string) error { return os.WriteFile(path, []byte(readingsHeader), 0o600) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newHomeFixture(t)
			for range 2 { // without earlier readings, then with them
				requireNoError(t, damage(f.ReadingsPath))
				f.expectProblems("readings_unreadable")
				f.expectProblems("readings_unreadable")
				writeReadings(t, f.StateDirectory, midnight, 30)
				f.expectProblems()
				f.expectForecast(midnight, 48)
			}
			log := f.log.String()
			if strings.Count(log, "needs attention") != 2 || strings.Count(log, "resolved") != 2 || strings.Count(log, "forecast written") != 2 {
				t.Errorf("the log does not have each event once:\n%s", log)
			}
		})
	}
}

func TestProblemsAreReported(t *testing.T) {
	newWeather := func(lastDay time.Time) *Publication {
		return newPublication(t, weather.NewSeriesFromHourly(lastDay.AddDate(0, 0, -9), slices.Repeat([]float32{15}, 10*24), nil))
	}
	for name, test := range map[string]struct {
		edit     func(f *homeFixture)
		expected []string
	}{
		"stale readings":          {func(f *homeFixture) { f.now = f.now.AddDate(0, 0, 25) }, []string{"readings_stale"}},
		"complete weather":        {func(f *homeFixture) { f.message.publication = newWeather(midnight.AddDate(0, 0, 1)) }, nil},
		"no weather for tomorrow": {func(f *homeFixture) { f.message.publication = newWeather(midnight) }, []string{"weather_missing"}},
		"late readings and old weather": {func(f *homeFixture) {
			f.now, f.message.publication = f.now.AddDate(0, 0, 2), newWeather(midnight.AddDate(0, 0, 1))
		}, []string{"weather_missing"}},
		"short weather":   {func(f *homeFixture) { f.message.publication = newWeather(midnight.AddDate(0, 0, -1)) }, []string{"weather_missing"}},
		"failed training": {func(f *homeFixture) { f.message.trainingRound, f.message.trainingError = 1, "panic" }, []string{"training_failed"}},
		"unwritable path": {func(f *homeFixture) { f.ForecastPath += "/missing/forecast.csv" }, []string{"forecast_failed"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHomeFixture(t)
			test.edit(f)
			report := f.expectProblems(test.expected...)
			if problems := report.ListProblems(f.now.Add(4 * time.Hour)); len(problems) == 0 || problems[0].Code != "not_running" {
				t.Errorf("four hours later the problems are %v, expected not_running first", problems)
			}
		})
	}
}

func TestPanicBecomesError(t *testing.T) {
	if err := catchPanic(func() error { panic("index out of range") }); err == nil || !strings.Contains(err.Error(), "index out of range") {
		t.Errorf("error is %v, expected the cause of the panic", err)
	}
}

func TestDeletedReportIsWrittenAgain(t *testing.T) {
	f := newHomeFixture(t)
	f.expectProblems()
	requireNoError(t, os.Remove(filepath.Join(f.StateDirectory, reportName)))
	requireNoError(t, f.refresh(t.Context(), &f.message, f.now))
	if report, err := LoadReport(f.StateDirectory); report == nil {
		t.Errorf("there is no report, with error %v", err)
	}
}

func TestRowsStartAtFullHoursAfterHalfHourClockChange(t *testing.T) {
	zone, err := time.LoadLocation("Australia/Lord_Howe")
	requireNoError(t, err)
	for start, expected := range map[time.Time]int{time.Date(2025, 10, 5, 0, 0, 0, 0, zone): 23, time.Date(2025, 4, 6, 0, 0, 0, 0, zone): 24} {
		rows := strings.Fields(string(formatForecast([]forecast.Day{{Start: start}}, new(ForecastReport))))[1:]
		if len(rows) != expected || slices.ContainsFunc(rows, func(row string) bool { return row[14:16] != "00" }) {
			t.Errorf("the rows are %v, expected %d full hours", rows, expected)
		}
	}
}

func TestDayWithoutHistoryIsReported(t *testing.T) {
	f, today := newHomeFixture(t), midnight.AddDate(0, 0, 40)
	for hour := range 20 {
		f.appendRows(formatRow(today.Add(time.Duration(hour)*time.Hour), 1))
	}
	f.now = today.Add(20 * time.Hour)
	f.expectProblems("forecast_failed")
}

func TestForecastReplacesOnlyARegularFile(t *testing.T) {
	for fileType, createFile := range map[os.FileMode]func(path string) error{
		os.ModeNamedPipe: func(path string) error { return syscall.Mkfifo(path, 0o600) },
		os.ModeSymlink:   func(path string) error { return os.Symlink("home.csv", path) },
	} {
		t.Run(fileType.String(), func(t *testing.T) {
			f := newHomeFixture(t)
			requireNoError(t, createFile(f.ForecastPath))
			f.expectProblems("forecast_failed")
			info, err := os.Lstat(f.ForecastPath)
			requireNoError(t, err)
			if info.Mode().Type() != fileType {
				t.Errorf("the file type is %v, expected %v", info.Mode().Type(), fileType)
			}
			requireNoError(t, os.Remove(f.ForecastPath))
			f.expectProblems() // so the link's target still holds the readings
			f.expectForecast(midnight, 48)
		})
	}
}
