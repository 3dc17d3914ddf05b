package readings

import (
	"fmt"
	"strings"
	"testing"
)

// formatHourlyCells returns a table of 481 hourly rows with the value columns named in columns.
func formatHourlyCells(columns string, getCells func(hour int) (any, any)) string {
	text := "timestamp," + columns + "\n"
	for hour := range 481 {
		first, second := getCells(hour)
		text += fmt.Sprintf("%s,%v,%v\n", formatJuneHour(hour), first, second)
	}
	return text
}

// checkHourAndWarning expects expectedKWh at hour, and a warning that contains fragment, or none if fragment is empty.
func checkHourAndWarning(t *testing.T, file *File, hour int, expectedKWh float32, fragment string) {
	t.Helper()
	kWh, warnings := file.Hourly()[0].KWh[hour], file.Warnings()
	if kWh != expectedKWh || !strings.Contains(fmt.Sprint(warnings), fragment) || fragment == "" && len(warnings) > 0 {
		t.Errorf("hour %d = %v with the warnings %v, expected %v and %q", hour, kWh, warnings, expectedKWh, fragment)
	}
}

func TestRegisterThatStaysZeroAfterAMeterSwapIsIdle(t *testing.T) {
	for lastCell, expectedCount := range map[string]int{"0": 1, "unavailable": 2} {
		file := readText(t, formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour < 200 {
				return 9000 + hour, 5000
			} else if hour < 480 {
				return hour - 199, 0
			}
			return hour - 199, lastCell
		}), Options{Values: Cumulative})
		checkHourAndWarning(t, file, 478, 1, "reset and idle")
		if count := file.Summary().MissingHourCount; count != expectedCount {
			t.Errorf("MissingHourCount = %d with the last cell %q, expected %d", count, lastCell, expectedCount)
		}
	}
}

func TestOverlappingReplacementRegisterHasNoGap(t *testing.T) {
	text := formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
		if hour < 399 {
			return 9000 + hour, "-"
		} else if hour <= 400 {
			return 9000 + hour, 1
		}
		return "-", hour - 399
	})
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative, ImportColumns: []string{"a_kwh", "b_kwh"}}), 480, 0, 0, 1)
}

func TestRemovedTariffColumnKeepsLaterHours(t *testing.T) {
	for slope := range 2 { // A slope of 1 makes the columns registers.
		text := formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
			if hour < 200 {
				return 1 + slope*(9000+hour), 5000 * slope
			} else if hour == 475 {
				return "", ""
			}
			return 1 + slope*(9000+hour), ""
		})
		checkHourAndWarning(t, readText(t, text, Options{ImportColumns: []string{"a_kwh", "b_kwh"}}), 479, 1, "not installed")
	}
}

func TestCoarseRegisterThatIsLoggedWhileActiveHasIdleEdges(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour%24 < 8 || hour%24 > 16 {
			return 9000 + hour, ""
		}
		return 9000 + hour, 5000 + hour/24*4 + hour%24/2
	})
	if count := readText(t, text, Options{Values: Cumulative}).Summary().MissingHourCount; count != 0 {
		t.Errorf("MissingHourCount = %d, expected 0", count)
	}
}

// readSparseCircuit reads 1 kWh per hour, and a second circuit with a row of 24 kWh every stepHours from firstHour.
func readSparseCircuit(t *testing.T, firstHour, stepHours int) *File {
	t.Helper()
	return readText(t, formatHourlyCells("a_kwh,b_kwh", func(hour int) (any, any) {
		if hour%stepHours == firstHour {
			return 1, 24
		}
		return 1, ""
	}), Options{ImportColumns: []string{"a_kwh", "b_kwh"}})
}

func TestCircuitOnATimerHasNoGaps(t *testing.T) {
	for _, timer := range [][2]int{{0, 24}, {2, 24}, {2, 120}, {2, 8}} {
		if count := readSparseCircuit(t, timer[0], timer[1]).Summary().MissingHourCount; count != 0 {
			t.Errorf("MissingHourCount = %d with the first hour and step %v, expected 0", count, timer)
		}
	}
}

func TestLongRowOfASparseChannelVoidsOnlyItsOwnEnergy(t *testing.T) {
	text := "start,end,register,kwh\n"
	for hour := range 96 {
		text += fmt.Sprintf("%s,%s,import,1\n", formatJuneHour(hour), formatJuneHour(hour+1))
	}
	text += fmt.Sprintf("%s,%s,export,3\n%s,%s,export,0\n", formatJuneHour(10), formatJuneHour(12), formatJuneHour(60), formatJuneHour(80))
	checkMissingRange(t, readText(t, text, Options{}), 96, 10, 12, 1)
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

// The rows are daily totals, so the right value of each hour is 2 kWh. The file is identical to that of a timer.
func TestKnownIssueUnstatedTotalsOfASecondChannelCountAsOneInterval(t *testing.T) {
	checkHourAndWarning(t, readSparseCircuit(t, 0, 24), 24, 25, "if they are totals")
}

// The export of 1 kWh per hour continues while its sensor reports 0.
func TestKnownIssueRegisterThatFailsToZeroCountsAsIdle(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour < 400 {
			return 9000 + 3*hour, 5000 + hour
		}
		return 9000 + 3*hour, 0
	})
	checkHourAndWarning(t, readText(t, text, Options{Values: Cumulative}), 450, 3, "reset and idle")
}

// The right result is that hour 100 is missing in each file.
func TestKnownIssueNumericPlaceholderCountsAsAReading(t *testing.T) {
	errorCode := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour == 100 {
			return -1, 0
		}
		return 1, 0
	})
	checkHourAndWarning(t, readText(t, errorCode, Options{}), 100, -1, "")
	flaggedZero := formatHourlyCells("kwh,quality", func(hour int) (any, any) {
		if hour == 100 {
			return 0, "missing"
		}
		return 1, "actual"
	})
	checkHourAndWarning(t, readText(t, flaggedZero, Options{}), 100, 0, "")
	if count := readText(t, flaggedZero, Options{SkippedRows: []string{"quality=missing"}}).Summary().MissingHourCount; count != 1 {
		t.Errorf("with SkippedRows, MissingHourCount = %d, expected 1", count)
	}
	staleRegister := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
		if hour > 95 && hour <= 100 {
			return 9095, 0
		}
		return 9000 + hour, 0
	})
	checkHourAndWarning(t, readText(t, staleRegister, Options{Values: Cumulative}), 100, 6, "")
}

func TestKnownIssueExportColumnNamedLikeAPriceIsIgnored(t *testing.T) {
	const name = "Export (cost excluded)"
	text := formatHourlyCells("kwh,"+name, func(int) (any, any) { return 3, 1 })
	checkHourAndWarning(t, readText(t, text, Options{}), 100, 3, "")
	checkHourAndWarning(t, readText(t, text, Options{ExportColumns: []string{name}, Unit: "kWh"}), 100, 2, "")
}

// Both tariffs lack the fifth day, whose hours should be missing.
func TestKnownIssueOutageOfAllExportTariffsCountsAsZero(t *testing.T) {
	text := "timestamp,register,kwh\n"
	for hour := range 240 {
		if text += formatJuneHour(hour) + ",import,3\n"; hour/24 != 4 {
			text += fmt.Sprintf("%s,export %s,%d\n", formatJuneHour(hour), []string{"night", "day"}[hour%24/12], hour%2)
		}
	}
	checkHourAndWarning(t, readText(t, text, Options{}), 109, 3, "")
}
