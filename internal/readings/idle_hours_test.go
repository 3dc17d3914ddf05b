package readings

import (
	"strings"
	"testing"
	"time"
)

func TestInterpolatedRegisterWithoutReadingsIsIgnored(t *testing.T) {
	rows := formatRows(time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC), 10*time.Second, 722, time.RFC3339, func(index int) float64 { return 900 + float64(index/9)/64 })
	readWithExport := func(cell string) *File {
		return readText(t, "timestamp,import_kwh,export_kwh\n"+strings.ReplaceAll(rows, "\n", ","+cell+"\n"), Options{Values: Cumulative})
	}
	checkMissingHourCount(t, readWithExport("0"), 0)
	checkMissingHourCount(t, readWithExport("unavailable"), 0)
}

// The right result is no missing hour for either row count.
func TestKnownIssueEvenlySpacedExportVoidsLaterHours(t *testing.T) {
	for rowCount, expectedCount := range map[int]int{6: 0, 7: 444 - 6} {
		text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour >= 6 && hour < 6+2*rowCount && hour%2 == 0 || hour == 444 {
				return 1, 0.1
			}
			return 1, ""
		})
		checkMissingHourCount(t, readText(t, text, Options{}), expectedCount)
		checkMissingHourCount(t, readText(t, text, Options{IntervalMinutes: 60}), 0)
	}
}

// Every hour has a value, so the right result is no missing hour for either day count.
func TestKnownIssueDailyImportBetweenExportsVoidsHours(t *testing.T) {
	for dayCount, expectedCount := range map[int]int{6: 0, 7: 154} {
		text := formatHourlyCells("register,kwh", func(hour int) (any, any) {
			if hour >= 108 && hour < 108+24*dayCount && hour%24 != 2 || hour%24 == 11 {
				return "export", 0.1
			}
			return "import", 1
		})
		checkMissingHourCount(t, readText(t, text, Options{}), expectedCount)
		checkMissingHourCount(t, readText(t, text, Options{IntervalMinutes: 60}), 0)
	}
}

// The export is idle in every seventh hour, so the right result is no missing hour for either first value.
func TestKnownIssueOneZeroVoidsIdleHoursOfDenseExport(t *testing.T) {
	for firstKWh, expectedCount := range map[float64]int{0.001: 0, 0: 69} {
		text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour == 0 {
				return 1, firstKWh
			} else if hour%7 == 3 {
				return 1, ""
			}
			return 1, 0.1
		})
		checkMissingHourCount(t, readText(t, text, Options{}), expectedCount)
	}
}

// The other nights count as idle, so the right result is no missing hour for either cell.
func TestKnownIssueNightlyUnavailableRegisterVoidsOuterHours(t *testing.T) {
	for nightCell, expectedCount := range map[string]int{"": 0, "unavailable": 8 + 7} {
		text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour%24 < 8 || hour%24 > 17 {
				return 9000 + 2*hour, nightCell
			}
			return 9000 + 2*hour, 5000 + hour/24*9 + hour%24
		})
		checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative}), expectedCount)
	}
}

// The export register is installed at hour 300, so the right result has at most one missing hour.
func TestKnownIssueInstalledRegisterVoidsEarlierHours(t *testing.T) {
	for _, test := range []struct {
		cell, cellAtHour50 string
		expectedCount      int
	}{{"", "", 0}, {"0", "0", 300}, {"", "error", 300}} {
		text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour == 50 {
				return 9000 + hour, test.cellAtHour50
			} else if hour < 300 {
				return 9000 + hour, test.cell
			}
			return 9000 + hour, 5000
		})
		checkMissingHourCount(t, readText(t, text, Options{Values: Cumulative}), test.expectedCount)
	}
}
