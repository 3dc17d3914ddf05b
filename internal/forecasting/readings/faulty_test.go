package readings

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// getLoad returns an irregular value with three decimals.
func getLoad(index int) float64 { return float64(201+index*index*37%59*10) / 1000 }

// formatLines returns the header and count rows, step apart from monday.
func formatLines(header string, step time.Duration, count int, formatRow func(start time.Time, index int) string) string {
	lines := []string{header}
	for index := range count {
		lines = append(lines, formatRow(monday.Add(time.Duration(index)*step), index))
	}
	return strings.Join(lines, "\n") + "\n"
}

// formatLoad returns four days of hourly rows. rowFormat takes the time in layout and the value.
func formatLoad(header, layout, rowFormat string) string {
	return formatLines(header, time.Hour, 96, func(start time.Time, index int) string {
		return fmt.Sprintf(rowFormat, start.Format(layout), getLoad(index))
	})
}

func formatNEM12Day(suffix string, day time.Time, value string) string {
	return "200,NMI0000001,E1B1,1," + suffix + ",N1,S1,kWh,60,\n300," + day.Format("20060102") + strings.Repeat(","+value, 24) + ",A,,,,"
}

func loadGrowingText(t *testing.T, text string, zone *time.Location) (*Home, error) {
	t.Helper()
	return LoadGrowingFile(t.Context(), writeFile(t, text), Options{TimeZone: zone}, time.Time{}, Tail{})
}

// countChangedHours compares the series from their ends.
func countChangedHours(actual, expected *Home) (missingCount, wrongCount int) {
	for index, kWh := range expected.Hourly.KWh {
		switch index += len(actual.Hourly.KWh) - len(expected.Hourly.KWh); {
		case math.IsNaN(float64(kWh)):
		case index < 0 || math.IsNaN(float64(actual.Hourly.KWh[index])):
			missingCount++
		case actual.Hourly.KWh[index] != kWh:
			wrongCount++
		}
	}
	return missingCount, wrongCount
}

// Each listed line is cut at every byte: it loses its start, or its end with or without the line break.
func TestGrowingFileSurvivesAnyTruncatedLine(t *testing.T) {
	const header = "meter_id,timestamp,kwh_used"
	plain := formatLoad(header, time.RFC3339, "home-1,%s,%v")
	for name, test := range map[string]struct {
		text                           string
		lineIndexes                    []int
		maxMissingCount, maxWrongCount int // A truncated number is a valid one.
	}{
		"plain":   {plain, []int{1, 50}, 2, 1},
		"header":  {strings.Replace(plain, "home-1,2025-01-14T00", header+"\nhome-1,2025-01-14T00", 1), []int{25}, 1, 0},
		"quoted":  {formatLoad("time,kwh", "02/01/2006 15:04", `"%s","%v"`), []int{1, 50}, 2, 0},
		"type":    {formatLoad("type,kwh,time", time.RFC3339, "Electricity,%[2]v,%[1]s"), []int{1, 50}, 2, 0},
		"channel": {formatLoad("register,time,kwh", time.DateTime, "import,%s,%v"), []int{1, 50}, 2, 1},
		"net":     {formatLoad("time,import_kwh,export_kwh,net_kwh", time.DateTime, "%s,%v,0,%[2]v"), []int{50}, 2, 0},
		"NEM12": {formatLines("100,NEM12", 24*time.Hour, 15, func(day time.Time, _ int) string {
			return formatNEM12Day("E1", day, "3") + "\n" + formatNEM12Day("B1", day, "1")
		}), []int{22, 23, 24}, 48, 0},
	} {
		t.Run(name, func(t *testing.T) {
			expected, err := loadGrowingText(t, test.text, time.UTC)
			if err != nil {
				t.Fatal(err)
			}
			lines, path := slices.Collect(strings.Lines(test.text)), writeFile(t, "")
			for _, index := range test.lineIndexes {
				for size := 1; size < len(lines[index])-1; size++ {
					for _, line := range []string{lines[index][:size], lines[index][:size] + "\n", lines[index][size:]} {
						// These are valid headers with other columns.
						if name == "header" && (strings.HasSuffix(line, ",kw\n") || strings.HasSuffix(line, ",timestamp,kwh_used\n")) {
							continue
						}
						if err := os.WriteFile(path, []byte(strings.Join(lines[:index], "")+line+strings.Join(lines[index+1:], "")), 0o600); err != nil {
							t.Fatal(err)
						}
						// Without a stated interval, the row before a lost one has an unknown length.
						for intervalMinutes, unknownRowCount := range map[int]int{60: 0, 0: 1} {
							home, err := LoadGrowingFile(t.Context(), path, Options{TimeZone: time.UTC, IntervalMinutes: intervalMinutes}, time.Time{}, Tail{})
							if err != nil {
								t.Fatalf("line %q: %v", line, err)
							}
							if missingCount, wrongCount := countChangedHours(home, expected); missingCount > test.maxMissingCount+unknownRowCount || wrongCount > test.maxWrongCount {
								t.Errorf("line %q with IntervalMinutes %d: %d hours are missing and %d are wrong", line, intervalMinutes, missingCount, wrongCount)
							}
						}
					}
				}
			}
		})
	}
}

func TestGrowingFileSkipsFaultyRows(t *testing.T) {
	zone := loadZone(t, "Europe/Berlin")
	spring := "time,kwh\n" + formatRows(time.Date(2025, 3, 10, 0, 0, 0, 0, zone), time.Hour, 600, time.DateTime, getLoad)
	insertLine := func(line, before string) string { return strings.Replace(spring, before, line+"\n"+before, 1) }
	dayFirst := "time,kwh\n" + formatRows(time.Date(2025, 3, 10, 0, 0, 0, 0, zone), time.Hour, 600, "02/01/2006 15:04", getLoad)
	expected, err := loadGrowingText(t, spring, zone)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"skipped hour":       insertLine("2025-03-30 02:00,1", "2025-03-30 03"),
		"log message":        insertLine("power restored", "2025-03-20"),
		"message on import":  insertLine("import failed", "2025-03-20"),
		"end of day":         insertLine("2025-03-19 24:00,1", "2025-03-20"),
		"first offset":       strings.Replace(spring, "00:00:00", "00:00:00+01:00", 1),
		"first decimal mark": strings.Replace(strings.NewReplacer(",", ";", ".", ",").Replace(spring), ",", ".", 1),
		"swapped date":       strings.Replace(dayFirst, "11/03/2025 05", "03/13/2025 05", 1),
		"off-grid rows":      spring + formatRows(time.Date(2025, 3, 10, 5, 7, 0, 0, zone), 13*time.Hour, 25, time.DateTime, getOne),
	} {
		// A lost row also voids the one before it. A row between two bounds voids its hour, of which it may be a part.
		expectedCount := map[string]int{"first offset": 1, "first decimal mark": 1, "swapped date": 2, "off-grid rows": 25}[name]
		home, err := loadGrowingText(t, text, zone)
		if err != nil {
			t.Errorf("%s: %v", name, err)
		} else if missingCount, wrongCount := countChangedHours(home, expected); missingCount != expectedCount || wrongCount > 0 || len(home.Warnings) == 0 {
			t.Errorf("%s: %d hours are missing and %d are wrong; warnings %v", name, missingCount, wrongCount, home.Warnings)
		}
	}
}

func TestGrowingFileRefusesChangesOfMeaning(t *testing.T) {
	table := "time,kwh\n" + formatRows(monday, time.Hour, 240, time.DateTime, getLoad)
	march := time.Date(2025, 3, 29, 0, 0, 0, 0, time.UTC)
	for text, fragment := range map[string]string{
		table + formatHourly("Gas", ",5"):                                           "section",
		table + "Gas\ntime,kwh\n2025-01-23 00:00,5\n":                               "section",
		table + "time,kw\n2025-01-23 00:00,5\n":                                     "second header",
		table + "time,export_kwh\n2025-01-23 00:00,5\n":                             "second header",
		formatHourly("time,kwh,Flow", ",1,Import") + "2025-01-13 05:00,1,Export\n":  "--channel-column",
		"time,kwh\n" + formatRows(march, time.Hour/2, 240, time.DateTime, getLoad):  "does not exist",
		"time,kwh\n" + formatRows(march, time.Hour, 220*24, time.DateTime, getLoad): "does not exist",
	} {
		if _, err := loadGrowingText(t, text, loadZone(t, "Europe/Berlin")); err == nil || !strings.Contains(err.Error(), fragment) {
			t.Errorf("error = %v, expected %q", err, fragment)
		}
	}
}

func TestEarlyAndDuplicateRowsWhenTheClocksChange(t *testing.T) {
	options := Options{TimeZone: loadZone(t, "Europe/Berlin")}
	for _, start := range []time.Time{time.Date(2025, 3, 30, 0, 0, 0, 0, options.TimeZone), time.Date(2025, 10, 26, 0, 0, 0, 0, options.TimeZone)} {
		for _, step := range []time.Duration{time.Hour, time.Hour / 4} {
			lines := slices.Collect(strings.Lines(formatRows(start, step, 24, time.DateTime, getLoad)))
			expected := formatHours(readText(t, "time,kwh\n"+formatRows(start, step, 24, time.RFC3339, getLoad), options))
			var doubled []string
			for index, line := range lines {
				early := start.Add(time.Duration(index)*step-2*time.Second).Format(time.DateTime) + line[len(time.DateTime):]
				checkHours(t, "time,kwh\n"+strings.Join(slices.Concat(lines[:index], []string{early}, lines[index+1:]), ""), options, expected)
				doubled = append(doubled, line, line)
			}
			checkHours(t, "time,kwh\n"+strings.Join(doubled, ""), options, expected)
		}
	}
}

// checkValueAmongPadded checks the hour of cell in a file whose other cells have the format paddedFormat.
func checkValueAmongPadded(t *testing.T, unit, paddedFormat, cell string, expectedKWh float32) {
	t.Helper()
	text := formatDays("time,"+unit, func(day, hour int) string {
		return "," + selectText(day == 1 && hour == 5, cell, fmt.Sprintf(paddedFormat, hour*11%24))
	})
	file := readText(t, text, Options{TimeZone: time.UTC, DecimalMark: "point"})
	if kWh := file.GetHourly()[0].KWh[HoursPerDay+5]; kWh != expectedKWh || len(file.ListWarnings()) > 0 {
		t.Errorf("%s is read as %v kWh with the warnings %v, expected %v and none", cell, kWh, file.ListWarnings(), expectedKWh)
	}
}

func TestCompleteValueWithFewerDecimalsCounts(t *testing.T) {
	checkValueAmongPadded(t, "kwh", "1.4%02d", "11.25", 11.25)
	checkValueAmongPadded(t, "kwh", "1.4%02d", "0.0", 0)
	checkValueAmongPadded(t, "wh", `"1,4%02d"`, `"750"`, 0.75)
}
