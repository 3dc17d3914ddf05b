package readings

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// formatJuneHour returns the timestamp that is hour hours after 2026-06-01.
func formatJuneHour(hour int) string {
	return time.Date(2026, time.June, 1, hour, 0, 0, 0, time.UTC).Format(time.RFC3339)
}

// checkMissingRange expects hourCount hours of expectedKWh, except that those from start to end are missing with a warning.
func checkMissingRange(t *testing.T, file *File, hourCount, start, end int, expectedKWh float64) {
	t.Helper()
	for hour, kWh := range file.GetHourly()[0].KWh[:hourCount] {
		if math.IsNaN(float64(kWh)) != (hour >= start && hour < end) || math.Abs(float64(kWh)-expectedKWh) > 1e-3 {
			t.Fatalf("hour %d = %v, expected %v except for the missing hours %d to %d", hour, kWh, expectedKWh, start, end)
		}
	}
	if warnings := fmt.Sprint(file.ListWarnings()); strings.Contains(warnings, "hours are missing") != (start < end) {
		t.Errorf("warnings = %s, with the missing hours %d to %d", warnings, start, end)
	}
}

func TestRegisterWithoutOuterReadingsHasGaps(t *testing.T) {
	for _, test := range []struct {
		cell                                     string
		firstRow, lastRow, firstMissing, endHour int
	}{
		{"unavailable", 400, 480, 399, 480}, {"unavailable", 100, 480, 99, 480}, {"", 320, 480, 319, 480},
		{"unavailable", 0, 299, 0, 300}, {"", 0, 71, 0, 72}, {"0", 0, 71, 0, 72},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			text := "timestamp,a_kwh,b_kwh\n"
			for hour := range 481 {
				cell := fmt.Sprint(5000 + hour)
				if hour >= test.firstRow && hour <= test.lastRow {
					cell = test.cell
				}
				text += fmt.Sprintf("%s,%d,%s\n", formatJuneHour(hour), 9000+3*hour, cell)
			}
			checkMissingRange(t, readText(t, text, Options{Values: Cumulative, SparseChannels: []string{noChannels}, ImportColumns: []string{"a_kwh", "b_kwh"}}), 480, test.firstMissing, test.endHour, 4)
			checkMissingRange(t, readText(t, text, Options{Values: Cumulative, SparseChannels: []string{noChannels}, ImportColumns: []string{"a_kwh"}, ExportColumns: []string{"b_kwh"}}), 480, test.firstMissing, test.endHour, 2)
		})
	}
}

func TestInterpolatedRegisterThatBecomesUnavailableHasAGap(t *testing.T) {
	text := "timestamp,register,kwh\n"
	for step := range 6*180 + 1 {
		timestamp := time.Date(2026, time.June, 1, 0, 0, 20*step, 0, time.UTC).Format(time.RFC3339)
		text += fmt.Sprintf("%s,import,%.2f\n", timestamp, 5000+0.03*float64(step))
		if step <= 3*180 {
			text += fmt.Sprintf("%s,export,%.2f\n", timestamp, 5000+0.01*float64(step))
		} else if step == 3*180+1 {
			text += timestamp + ",export,unavailable\n"
		}
	}
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative}), 6, 3, 6, 3.6)
}

func TestNewRegisterWithAnUnknownFirstValueKeepsEarlierHours(t *testing.T) {
	text := "timestamp,register,kwh\n" + formatJuneHour(200) + ",export,unknown\n"
	for hour := range 241 {
		if text += fmt.Sprintf("%s,import,%d\n", formatJuneHour(hour), 9000+hour); hour > 200 {
			text += formatJuneHour(hour) + ",export,5\n"
		}
	}
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative}), 240, 199, 201, 1)
}

func TestStatedLongIntervalIsMissing(t *testing.T) {
	for _, hourCount := range []int{2, 13, 24, 25, 48} {
		ends, durations := "start,end,kwh\n", "start,duration,kwh\n"
		for hour := 0; hour < 96; {
			length := 1
			if hour == 10 {
				length = hourCount
			}
			ends += fmt.Sprintf("%s,%s,%d\n", formatJuneHour(hour), formatJuneHour(hour+length), length)
			durations += fmt.Sprintf("%s,%d,%d\n", formatJuneHour(hour), 3600*length, length)
			hour += length
		}
		for _, options := range []Options{{}, {IntervalMinutes: 60}} {
			checkMissingRange(t, readText(t, ends, options), 96, 10, 10+hourCount, 1)
			checkMissingRange(t, readText(t, durations, options), 96, 10, 10+hourCount, 1)
		}
	}
}

func TestStatedDailyTotalDoesNotReplaceAnInterval(t *testing.T) {
	text := "start,end,kwh\n"
	for hour := range 24 {
		text += fmt.Sprintf("%s,%s,1\n", formatJuneHour(hour), formatJuneHour(hour+1))
	}
	text += fmt.Sprintf("%s,%s,24\n", formatJuneHour(0), formatJuneHour(24))
	checkMissingRange(t, readText(t, text, Options{KeepLastDuplicate: true}), 24, 0, 0, 1)
}

func TestChannelWithLongStepsIsMissing(t *testing.T) {
	for _, step := range []int{2, 24} {
		for shift, timestamps := range []string{IntervalStart, IntervalEnd} {
			text := "timestamp,register,kwh\n"
			for hour := range 96 {
				if text += formatJuneHour(hour+shift) + ",import,1\n"; hour%step == 0 {
					text += formatJuneHour(hour+shift*step) + ",export,5\n"
				}
			}
			checkMissingRange(t, readText(t, text, Options{Timestamps: timestamps, SparseChannels: []string{noChannels}}), 96, 0, 96, 0)
			if summary := readAdvisedFile(t, text, Options{Timestamps: timestamps}).GetSummary(); summary.MissingHourCount != 0 {
				t.Errorf("with the advised option, MissingHourCount = %d, expected 0", summary.MissingHourCount)
			}
		}
	}
}

func TestEmptyExportAmongZerosIsMissing(t *testing.T) {
	for _, gap := range [][2]int{{0, 72}, {200, 272}, {204, 205}, {312, 480}} {
		text := "timestamp,import_kwh,export_kwh\n"
		for hour := range 480 {
			exportKWh := hour % 24 / 12
			cell := fmt.Sprint(exportKWh)
			if hour >= gap[0] && hour < gap[1] {
				cell = ""
			}
			text += fmt.Sprintf("%s,%d,%s\n", formatJuneHour(hour), 2+exportKWh, cell)
		}
		checkMissingRange(t, readText(t, text, Options{IntervalMinutes: 60, SparseChannels: []string{noChannels}}), 480, gap[0], gap[1], 2)
	}
}

func TestReadingCountExcludesTheGapOfAnInterpolatedRegister(t *testing.T) {
	text := "timestamp,kwh\n"
	for _, day := range []int{1, 4} {
		text += formatRows(time.Date(2026, time.June, day, 0, 0, 0, 0, time.UTC), 20*time.Second, 3*180+1, time.RFC3339,
			func(index int) float64 { return 5000 + float64(day/4*540+index)/128 })
	}
	if summary := readText(t, text, Options{Values: Cumulative}).GetSummary(); summary.ReadingCount != 24 || summary.MissingHourCount != 69 {
		t.Errorf("summary = %+v, expected 24 readings and 69 missing hours", summary)
	}
}

func TestLongRowWithAClockEndOrMinutesIsMissing(t *testing.T) {
	for _, hourCount := range []int{5, 24, 60} {
		ends, durations := "date,start time,end time,kwh\n", "start,duration_minutes,kwh\n"
		for hour := 0; hour < 96; {
			length := 1
			if hour == 10 {
				length = hourCount
			}
			ends += fmt.Sprintf("%.10s,%02d:00,%02d:00,%d\n", formatJuneHour(hour), hour%24, (hour+length)%24, length)
			durations += fmt.Sprintf("%s,%d,%d\n", formatJuneHour(hour), 60*length, length)
			hour += length
		}
		checkMissingRange(t, readText(t, ends, Options{TimeZone: loadZone(t, "UTC")}), 96, 10, 10+hourCount, 1)
		checkMissingRange(t, readText(t, durations, Options{}), 96, 10, 10+hourCount, 1)
	}
}

func TestDailyTotalsOfTwoTariffsAreMissing(t *testing.T) {
	text := "timestamp,a_kwh,b_kwh\n"
	for hour := range 480 {
		switch {
		case hour < 96:
			text += formatJuneHour(hour) + ",1,2\n"
		case hour == 240:
			text += formatJuneHour(hour) + ",-,-\n"
		case hour%24 == 0:
			text += formatJuneHour(hour) + ",24,48\n"
		}
	}
	if kWh := readText(t, text, Options{ImportColumns: []string{"a_kwh", "b_kwh"}}).GetHourly()[0].KWh[144]; !math.IsNaN(float64(kWh)) {
		t.Errorf("hour 144 = %v, expected a missing value", kWh)
	}
}

func TestNegativeImportBesideAnExportIsMissing(t *testing.T) {
	t.Parallel()
	getCells := func(hour int) (any, any) { return selectText(hour >= 100 && hour < 110, "-1", "1"), hour % 2 }
	checkMissingHours(t, formatHourlyCells("import_kwh,export_kwh", getCells), 10, "is negative beside an export")
	checkHour(t, readText(t, formatHourlyCells("battery_kwh,export_kwh", getCells),
		Options{ImportColumns: []string{"battery_kwh"}, ExportColumns: []string{"export_kwh"}}), 100, -1)
}
