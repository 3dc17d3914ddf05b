package readings

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

func checkMissingHourCount(t *testing.T, file *File, expectedCount int) {
	t.Helper()
	if count := file.Summary().MissingHourCount; count != expectedCount {
		t.Errorf("MissingHourCount = %d, expected %d; warnings: %v", count, expectedCount, file.Warnings())
	}
}

func TestEmptyRowDoesNotMarkAnAbsentRegisterAsMissing(t *testing.T) {
	for _, emptyHour := range []int{0, 300} {
		text := formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
			if hour == emptyHour {
				return "", ""
			} else if hour < 200 || hour >= 300 {
				return 9000 + hour, ""
			}
			return 9000 + hour, 5000
		})
		for _, options := range []Options{{}, {Values: Cumulative}} {
			options.ImportColumns = []string{"a_kwh", "b_kwh"}
			checkHourAndWarning(t, readText(t, text, options), emptyHour+100, 1, "not installed")
		}
	}
}

func TestEmptyRowDoesNotHideAnUnavailableRegister(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour > 200 {
			return 9000 + hour, "unavailable"
		}
		return 9000 + hour, 5000
	})
	checkMissingRange(t, readText(t, text+formatJuneHour(481)+",,\n", Options{Values: Cumulative}), 480, 200, 480, 1)
}

func TestTimerThatPrecedesTheMainChannelKeepsLaterHours(t *testing.T) {
	text := formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
		mainCell, timerCell := "", ""
		if hour >= 48 {
			mainCell = "1"
		}
		if hour%24 == 2 {
			timerCell = "2"
		}
		return mainCell, timerCell
	})
	for hour := range 48 {
		text = strings.Replace(text, formatJuneHour(hour)+",,\n", "", 1)
	}
	checkHourAndWarning(t, readText(t, text, Options{ImportColumns: []string{"a_kwh", "b_kwh"}}), 98, 3, "if they are totals")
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
	if kWh := readText(t, text, Options{ImportColumns: []string{"a_kwh", "b_kwh"}}).Hourly()[0].KWh[144]; !math.IsNaN(float64(kWh)) {
		t.Errorf("hour 144 = %v, expected a missing value", kWh)
	}
}

// The right result is no missing hour.
func TestKnownIssueSparseExportVoidsIdleHours(t *testing.T) {
	midnights := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour == 24 || hour == 240 || hour == 336 {
			return 1, 0.01
		}
		return 1, ""
	})
	checkMissingHourCount(t, readText(t, midnights, Options{}), 408)
	ends, durations := "date,start time,end time,register,kwh\n", "start,duration_minutes,register,kwh\n"
	addRow := func(hour int, name string) {
		ends += fmt.Sprintf("%.10s,%02d:00,%02d:00,%s,1\n", formatJuneHour(hour), hour%24, hour%24, name)
		durations += fmt.Sprintf("%s,3600,%s,1\n", formatJuneHour(hour), name)
	}
	for hour := range 240 {
		if addRow(hour, "import"); hour == 10 || hour == 110 {
			addRow(hour, "export")
		}
	}
	checkMissingHourCount(t, readText(t, ends, Options{TimeZone: loadZone(t, "UTC")}), 2*24)
	checkMissingHourCount(t, readText(t, durations, Options{}), 2*60)
}

// The right counts are the stated lengths, 180 and 190 hours.
func TestKnownIssueLongRowVoidsTheWrongHours(t *testing.T) {
	formatRow := func(startHour, hourCount int, name string) string {
		return fmt.Sprintf("%s,%s,%s,1\n", formatJuneHour(startHour), formatJuneHour(startHour+hourCount), name)
	}
	text := "start,end,register,kwh\n"
	for hour := range 480 {
		text += formatRow(hour, 1, "import")
	}
	checkMissingHourCount(t, readText(t, text+formatRow(10, 180, "export"), Options{}), 24)
	checkMissingHourCount(t, readText(t, text+formatRow(10, 190, "export")+formatRow(470, 1, "export"), Options{}), 460)
}

// The register b_kwh is removed after lastHour, so the right result has only the two missing hours beside errorHour.
func TestKnownIssueRemovedRegisterVoidsLaterHours(t *testing.T) {
	for _, test := range []struct {
		lastHour, errorHour int
		cell                string
	}{{408, -1, ""}, {200, -1, "-"}, {200, -1, "null"}, {200, 300, ""}} {
		text := formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
			if hour == test.errorHour {
				return "error", "error"
			} else if hour > test.lastHour {
				return 9000 + hour, test.cell
			}
			return 9000 + hour, 5000
		})
		checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative, ImportColumns: []string{"a_kwh", "b_kwh"}}), 480-test.lastHour)
	}
}

// The right result is that hour 444, at noon, is missing.
func TestKnownIssueUnavailableSparseExportCountsAsZero(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour > 400 {
			return 3, "unavailable"
		} else if hour%24 < 10 || hour%24 > 14 {
			return 3, ""
		}
		return 3, 1
	})
	checkHourAndWarning(t, readText(t, text, Options{}), 444, 3, "zero")
}

// Both registers are polled every 10 seconds without a fault, so a delay of one second should void no hour.
func TestKnownIssueRegisterJitterVoidsAnEdgeHour(t *testing.T) {
	start := time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC)
	for delaySeconds := range 2 {
		var text strings.Builder
		text.WriteString("timestamp,register,kwh\n")
		for index := range 6*360 + 2 {
			timestamp := start.Add(time.Duration(10*index) * time.Second)
			fmt.Fprintf(&text, "%s,import day,%.2f\n", timestamp.Format(time.RFC3339), 900+0.01*float64(index/9))
			fmt.Fprintf(&text, "%s,import night,500.00\n", timestamp.Add(time.Duration(delaySeconds)*time.Second).Format(time.RFC3339))
		}
		checkMissingHourCount(t, readText(t, text.String(), Options{Values: Cumulative}), delaySeconds)
	}
}
