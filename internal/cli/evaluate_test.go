package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/evaluate"
	"blindcohort/internal/learning/weather"
	"blindcohort/internal/readings"
	"blindcohort/internal/synthetic"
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
		homes = append(homes, fleet.Generate(synthetic.Home{MeterID: meterID}, 0, fleet.DayCount()))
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
	if count := strings.Count(files["out.html"], "<svg"); count != 2 {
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
		flags := evaluateFlags{readingsPath: "pilot.csv", weatherPath: "weather.csv", readingsOptions: &readings.Options{TimeZone: c.zone}}
		if _, err := flags.loadDataset(t.Context(), io.Discard); !errors.Is(err, c.expected) {
			t.Errorf("offset %d h, zone %v: error is %v, expected %v", c.middleOffsetHours, c.zone, err, c.expected)
		}
	}
}

func TestKnownIssueWeatherWithAnotherOffsetIsShifted(t *testing.T) {
	s := newOfflineSession(t)
	readingsZone := time.FixedZone("", 2*3600)
	loadDataset := func(weatherZone, flagZone *time.Location) *evaluate.Dataset {
		pilotText, weatherText := []byte("meter_id,timestamp,kwh\n"), []byte("timestamp,temperature_c,irradiance\n")
		for hour := range 12 * 24 {
			start := time.Date(2026, time.June, 1, hour, 0, 0, 0, readingsZone)
			weatherText = fmt.Appendf(weatherText, "%s,5,%d\n", start.In(weatherZone).Format(time.RFC3339), 100*max(0, min(hour%24-6, 18-hour%24)))
			for meterID := range 3 {
				pilotText = fmt.Appendf(pilotText, "%d,%s,0.%d\n", meterID, start.Format(time.RFC3339), 1+hour%2)
			}
		}
		s.requireNoError(errors.Join(os.WriteFile("pilot.csv", pilotText, 0o600), os.WriteFile("weather.csv", weatherText, 0o600)))
		flags := evaluateFlags{readingsPath: "pilot.csv", weatherPath: "weather.csv", readingsOptions: &readings.Options{TimeZone: flagZone}}
		dataset, err := flags.loadDataset(t.Context(), io.Discard)
		s.requireNoError(err)
		return dataset
	}
	formatWeather := func(dataset *evaluate.Dataset) string {
		return fmt.Sprint(reflect.ValueOf(dataset).Elem().FieldByName("weather").Elem())
	}
	expected, standardZone := formatWeather(loadDataset(readingsZone, nil)), time.FixedZone("", 3600)
	if actual := formatWeather(loadDataset(standardZone, readingsZone)); actual != expected {
		t.Errorf("weather with --time-zone is %s, expected %s", actual, expected)
	}
	if formatWeather(loadDataset(standardZone, nil)) == expected {
		t.Error("weather without --time-zone is aligned with the readings, expected the known shift")
	}
}

func TestEvaluateExplainsRefusals(t *testing.T) {
	t.Chdir(t.TempDir())
	for flags, expected := range map[string]string{
		"--report out.json":                          "[readings synthetic]",
		"--synthetic":                                "the output path is empty",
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
