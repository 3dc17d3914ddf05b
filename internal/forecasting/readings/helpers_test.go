package readings

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func loadZone(t testing.TB, name string) *time.Location {
	t.Helper()
	location, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return location
}

func readFixture(t testing.TB, name string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join("testdata", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func readText(t *testing.T, text string, options Options) *File {
	t.Helper()
	file, err := Read(strings.NewReader(text), options)
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckSettings(t.Context(), writeFile(t, text), options); err != nil {
		t.Errorf("a readable file would keep a meter out of rounds: %v", err)
	}
	return file
}

// formatHours lists the hours that have a value, as in "north 01-13T00=1.5".
func formatHours(file *File) string {
	var fields []string
	for _, home := range file.GetHourly() {
		fields = append(fields, home.MeterID)
		for index, kWh := range home.KWh {
			if !math.IsNaN(float64(kWh)) {
				fields = append(fields, fmt.Sprintf("%sT%02d=%.6g", home.GetDate(index/HoursPerDay).Format("01-02"), index%HoursPerDay, kWh))
			}
		}
	}
	return strings.Join(fields, " ")
}

func checkHours(t *testing.T, text string, options Options, expected string) {
	t.Helper()
	if actual := formatHours(readText(t, text, options)); actual != expected {
		t.Errorf("hours = %s\nexpected %s", actual, expected)
	}
}

// checkError expects an error that contains each of the fragments.
func checkError(t *testing.T, text string, options Options, fragments ...string) {
	t.Helper()
	file, err := Read(strings.NewReader(text), options)
	if err == nil {
		t.Fatalf("no error; hours = %.200s", formatHours(file))
	}
	for _, fragment := range fragments {
		if !strings.Contains(err.Error(), fragment) {
			t.Errorf("error %q lacks %q", err, fragment)
		}
	}
}

// formatRows returns count rows whose timestamps are step apart.
func formatRows(start time.Time, step time.Duration, count int, layout string, getValue func(index int) float64) string {
	var rows strings.Builder
	for index := range count {
		fmt.Fprintf(&rows, "%s,%v\n", start.Add(time.Duration(index)*step).Format(layout), getValue(index))
	}
	return rows.String()
}

func getOne(int) float64 { return 1 }

// formatHourlyCells returns a table of 481 hourly rows with the value columns named in columns.
func formatHourlyCells(columns string, getCells func(hour int) (any, any)) string {
	text := "timestamp," + columns + "\n"
	for hour := range 481 {
		first, second := getCells(hour)
		text += fmt.Sprintf("%s,%v,%v\n", formatJuneHour(hour), first, second)
	}
	return text
}

// checkHour expects expectedKWh at hour, and no warning.
func checkHour(t *testing.T, file *File, hour int, expectedKWh float32) {
	t.Helper()
	if kWh, warnings := file.GetHourly()[0].KWh[hour], omitConstantWarnings(file.ListWarnings()); kWh != expectedKWh || len(warnings) > 0 {
		t.Errorf("hour %d = %v with the warnings %v, expected %v and none", hour, kWh, warnings, expectedKWh)
	}
}

func checkMissingHourCount(t *testing.T, file *File, expectedCount int) {
	t.Helper()
	if count := file.GetSummary().MissingHourCount; count != expectedCount {
		t.Errorf("MissingHourCount = %d, expected %d; warnings: %v", count, expectedCount, file.ListWarnings())
	}
}

func checkMissingHours(t *testing.T, text string, expectedCount int, expectedWarning string) {
	t.Helper()
	file := readText(t, text, Options{TimeZone: time.UTC})
	if count := file.GetSummary().MissingHourCount; count != expectedCount || !strings.Contains(fmt.Sprint(file.ListWarnings()), expectedWarning) {
		t.Errorf("%d hours are missing with the warnings %v, expected %d and %q", count, file.ListWarnings(), expectedCount, expectedWarning)
	}
}

// omitConstantWarnings serves the many tests whose load is constant.
func omitConstantWarnings(warnings []Warning) []Warning {
	return slices.DeleteFunc(slices.Clone(warnings), func(w Warning) bool { return w.Kind == WarningConstantValues })
}
