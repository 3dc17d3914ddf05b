package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/evaluate"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
)

func executeEvaluate(flags string) (string, error) {
	var output bytes.Buffer
	root := NewRootCommand()
	root.SetOut(&output)
	root.SetArgs(strings.Fields("evaluate " + flags))
	err := root.Execute()
	return output.String(), err
}

func TestEvaluateWritesBothReports(t *testing.T) {
	s := newOfflineSession(t)
	fleet := synthetic.NewFleet(1, 1, 20)
	var homes []*readings.Hourly
	for meterID := range uint32(6) {
		homes = append(homes, fleet.Generate(synthetic.Home{MeterID: meterID}, 0, fleet.GetDayCount()))
	}
	var file bytes.Buffer
	s.requireNoError(synthetic.WriteCSV(&file, 60, homes...))
	s.requireNoError(os.WriteFile("pilot.csv", file.Bytes(), 0o600))

	output, err := executeEvaluate("--readings pilot.csv --report out.json --round-count 3 --epsilon 2")
	if err != nil || !strings.Contains(output, "clustered_private") {
		t.Fatalf("output is %q, error %v", output, err)
	}
	files := s.readAllFiles()
	var report evaluate.Report
	s.requireNoError(json.Unmarshal([]byte(files["out.json"]), &report))
	if report.Epsilon != 2 || report.NoiseScaling == "" || report.Methods[evaluate.MethodClusteredPrivate].HourCount != 6*5*24 {
		t.Errorf("report is %+v", report)
	}
	if count := strings.Count(files["out.html"], `<svg class="chart"`); count != 2 {
		t.Errorf("the page has %d line charts, expected 2", count)
	}
}

func TestWeatherInUTCNeedsOneOffsetOrATimeZone(t *testing.T) {
	s := newOfflineSession(t)
	for _, c := range []struct {
		middleOffsetHours int
		zone              *time.Location
		expected          error
	}{{1, nil, nil}, {2, nil, weather.ErrUnknownTimeZone}, {2, time.UTC, nil}} {
		pilotText, weatherText := []byte("meter_id,timestamp,kwh\n"), []byte("timestamp,temperature_c\n")
		for hour := range 12 * 24 {
			start := time.Date(2026, time.January, 1, hour, 0, 0, 0, time.UTC)
			zone := time.FixedZone("", 3600*[]int{1, c.middleOffsetHours, 1}[hour/(4*24)])
			weatherText = fmt.Appendf(weatherText, "%s,5\n", start.Format(time.RFC3339))
			for meterID := range 3 {
				pilotText = fmt.Appendf(pilotText, "%d,%s,0.%d\n", meterID, start.In(zone).Format(time.RFC3339), 1+hour%2)
			}
		}
		s.requireNoError(errors.Join(os.WriteFile("pilot.csv", pilotText, 0o600), os.WriteFile("weather.csv", weatherText, 0o600)))
		flags := evaluateFlags{pilotFlags: &pilotFlags{readingsPath: "pilot.csv", weatherPath: "weather.csv", readingsOptions: &readings.Options{TimeZone: c.zone}}}
		if _, err := flags.loadDataset(t.Context(), io.Discard); !errors.Is(err, c.expected) {
			t.Errorf("offset %d h, zone %v: error is %v, expected %v", c.middleOffsetHours, c.zone, err, c.expected)
		}
	}
}

func TestWeatherWithOtherOffsetsNeedsATimeZone(t *testing.T) {
	s := newOfflineSession(t)
	loadZone := func(name string) *time.Location {
		zone, err := time.LoadLocation(name)
		s.requireNoError(err)
		return zone
	}
	berlin, london, standardZone := loadZone("Europe/Berlin"), loadZone("Europe/London"), time.FixedZone("", 3600)
	// The weather starts 90 days before the readings, and so has a change of the clocks that those of June lack.
	loadWeather := func(month time.Month, weatherZone, flagZone *time.Location) (string, error) {
		pilotText, weatherText := []byte("meter_id,timestamp,kwh\n"), []byte("timestamp,temperature_c,irradiance\n")
		for hour := -90 * 24; hour < 12*24; hour++ {
			start := time.Date(2026, month, 22, 0, 0, 0, 0, berlin).Add(time.Duration(hour) * time.Hour)
			weatherText = fmt.Appendf(weatherText, "%s,5,%d\n", start.In(weatherZone).Format(time.RFC3339), 100*max(0, min(start.Hour()-6, 18-start.Hour())))
			for meterID := 0; meterID < 3 && hour >= 0; meterID++ {
				pilotText = fmt.Appendf(pilotText, "%d,%s,0.%d\n", meterID, start.Format(time.RFC3339), 1+hour%2)
			}
		}
		s.requireNoError(errors.Join(os.WriteFile("pilot.csv", pilotText, 0o600), os.WriteFile("weather.csv", weatherText, 0o600)))
		flags := evaluateFlags{pilotFlags: &pilotFlags{readingsPath: "pilot.csv", weatherPath: "weather.csv", readingsOptions: &readings.Options{TimeZone: flagZone}}}
		dataset, err := flags.loadDataset(t.Context(), io.Discard)
		if err != nil {
			return "", err
		}
		return fmt.Sprint(reflect.ValueOf(dataset).Elem().FieldByName("weather").Elem().FieldByName("codes")), nil
	}
	for _, month := range []time.Month{time.March, time.June} {
		expected, err := loadWeather(month, berlin, nil)
		s.requireNoError(err)
		for _, zone := range []*time.Location{standardZone, london} {
			if actual, err := loadWeather(month, zone, berlin); err != nil || actual != expected {
				t.Errorf("%v, zone %q: weather with --time-zone is %.80s with error %v, expected %.80s", month, zone, actual, err, expected)
			}
			if _, err := loadWeather(month, zone, nil); !errors.Is(err, weather.ErrDifferentOffsets) {
				t.Errorf("%v, zone %q: error without --time-zone is %v, expected ErrDifferentOffsets", month, zone, err)
			}
		}
	}
}

func TestFieldIrradiance(t *testing.T) {
	t.Chdir(filepath.Join(fieldDirectory, "irradiance"))
	flags := "--readings pilot.csv --unit kWh --time-zone Europe/Berlin --round-count 2 --sweep-epsilons 1 --report " + filepath.Join(t.TempDir(), "out.json")
	expected, referenceErr := executeEvaluate(flags + " --weather reference.csv")
	actual, err := executeEvaluate(flags + " --weather 82-units-row-in-joules.csv")
	if err = errors.Join(referenceErr, err); err != nil || actual != expected {
		t.Errorf("the file in kJ/m² gives error %v and\n%s\nexpected\n%s", err, actual, expected)
	}
	_, err = executeEvaluate(flags + " --weather 83-irradiance-above-solar-constant.csv")
	if err == nil || !strings.Contains(err.Error(), `column "irradiance"`) || !strings.Contains(err.Error(), "W/m²") {
		t.Errorf("error is %v, expected one that names the column and its unit", err)
	}
}

func TestEvaluateExplainsRefusals(t *testing.T) {
	t.Chdir(t.TempDir())
	for flags, expected := range map[string]string{
		"--report out.json":                          "[readings synthetic]",
		"--synthetic":                                `required flag(s) "report" not set`,
		"--synthetic --report out.html":              "expected different files",
		"--readings pilot.csv --report ./pilot.csv":  "expected different files",
		"--synthetic --report missing/out.json":      "cannot write missing/out.json: no such file or directory",
		"--synthetic --report out.json --epsilon -1": "epsilon is -1",
		"--readings missing.csv --report out.json":   "missing.csv",
	} {
		if _, err := executeEvaluate(flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: error is %v, expected %q", flags, err, expected)
		}
	}
}
