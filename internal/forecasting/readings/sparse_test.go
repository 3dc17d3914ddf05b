package readings

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// formatChannelCells returns 481 hours in which the first column is 1 kWh, and the second is getCell's result.
func formatChannelCells(columns string, getCell func(hour int) string) string {
	return formatHourlyCells(columns, func(hour int) (any, any) { return 1, getCell(hour) })
}

// formatCircuit returns a channel of 1 kWh per hour and one of 2 kWh that has no rows while it is off.
func formatCircuit(isOff func(day, hour int) bool) string {
	return formatDays("time,channel,kwh", func(_, _ int) string { return ",import a,1" }) +
		formatDays("", func(day, hour int) string { return selectText(isOff(day, hour), "", ",import b,2") })
}

// readAdvisedFile expects a refusal or a warning that advises --sparse-channel, and follows that advice.
func readAdvisedFile(t *testing.T, text string, options Options) *File {
	t.Helper()
	file, err := Read(strings.NewReader(text), options)
	message := fmt.Sprint(err)
	if err == nil {
		message = fmt.Sprint(file.ListWarnings())
	}
	if options.SparseChannels = parseAdvisedChannels(message); options.SparseChannels == nil {
		t.Fatalf("the message is %s, expected the advice --sparse-channel", message)
	}
	return readText(t, text, options)
}

// An idle channel and a failed one write the same file, so the options decide.
func TestAbsentChannelIsMissingUnlessDeclaredSparse(t *testing.T) {
	t.Parallel()
	const directions, parts, channels = "import_kwh,export_kwh", "a_kwh,b_kwh", "time,channel,kwh"
	both := Options{ImportColumns: []string{"a_kwh", "b_kwh"}}
	registers, bothRegisters := Options{Values: Cumulative}, Options{Values: Cumulative, ImportColumns: both.ImportColumns}
	for name, test := range map[string]struct {
		text    string
		options Options
		// outageHourCount is the number of missing hours with --sparse-channel none.
		outageHourCount int
		expectedKWh     float64
	}{
		"export by day":         {formatDays("time,"+directions, func(_, hour int) string { return selectText(hour/8 == 1, ",0,2", ",1,-") }), Options{}, 68, 0},
		"one direction per row": {formatDays(channels, func(_, hour int) string { return selectText(hour/8 == 1, ",export,2", ",import,1") }), Options{}, 96, 0},
		"unnamed tariffs":       {formatDays("time,"+parts, func(_, hour int) string { return selectText(hour < 20, ",2,NA", ",NA,1") }), both, 96, 176},
		"empty import beside export": {formatDays("time,"+directions, func(_, hour int) string {
			return selectText(hour >= 10 && hour <= 14, ",", ",1") + selectText(hour >= 7 && hour <= 18, ",2", ",")
		}), Options{}, 76, -20},
		"circuit on a schedule": {formatCircuit(func(_, hour int) bool { return hour >= 5 }), Options{}, 80, 136},
		"irregular circuit":     {formatCircuit(func(day, hour int) bool { return hour/4 == day+1 }), Options{}, 20, 256},
		"circuit off at noon":   {formatCircuit(func(_, hour int) bool { return hour == 12 }), Options{}, 8, 280},
		"circuit off for a day": {formatCircuit(func(day, _ int) bool { return day == 1 }), Options{}, 25, 240},
		"timer or daily totals": {formatChannelCells(parts, func(hour int) string { return selectText(hour%24 == 0, "24", "") }), both, 481, 985},
		"evenly spaced export": {formatChannelCells(directions, func(hour int) string {
			return selectText(hour >= 6 && hour < 20 && hour%2 == 0 || hour == 444, "0.5", "")
		}), Options{}, 481, 477},
		"export at midnights": {formatChannelCells(directions, func(hour int) string { return selectText(hour == 24 || hour == 240 || hour == 336, "1", "") }), Options{}, 481, 478},
		"dense export with one zero": {formatChannelCells(directions, func(hour int) string {
			return selectText(hour == 0, "0", selectText(hour%7 == 3, "", "1"))
		}), Options{}, 139, 70},
		"register whose rows stop": {formatHourlyCells(directions, func(hour int) (any, any) {
			return 9000 + 3*hour, selectText(hour <= 200, fmt.Sprint(5000+hour), "")
		}), registers, 280, 1240},
		"briefly idle register": {formatHourlyCells(directions, func(hour int) (any, any) {
			return selectText(hour == 11 || hour == 12, "", fmt.Sprint(9000+hour-2*min(hour/12, 1))), 5000 + min(max(hour-10, 0), 2)
		}), registers, 3, 476},
		"replaced register": {formatHourlyCells(parts, func(hour int) (any, any) {
			return selectText(hour <= 400, fmt.Sprint(9000+hour), "-"), selectText(hour == 0 || hour > 400, fmt.Sprint(max(hour-399, 1)), "-")
		}), bothRegisters, 480, 480},
		"punctuation in a name": {formatChannelCells(`kwh,"Export, ""PV"" (kWh)"`, func(hour int) string { return selectText(hour < 100, "1", "") }), Options{}, 382, 381},
	} {
		t.Run(name, func(t *testing.T) {
			test.options.TimeZone = time.UTC
			if s := readAdvisedFile(t, test.text, test.options).GetSummary(); s.MissingHourCount != 0 || s.TotalKWh != test.expectedKWh {
				t.Errorf("with the advised option, summary = %+v, expected %v kWh and no missing hour", s, test.expectedKWh)
			}
			test.options.SparseChannels = []string{noChannels}
			checkMissingHourCount(t, readText(t, test.text, test.options), test.outageHourCount)
		})
	}
}

func TestRefusalNeedsATenthOfTheHours(t *testing.T) {
	t.Parallel()
	formatOutage := func(hourCount int) string {
		return formatCircuit(func(day, hour int) bool { return day == 0 && hour < hourCount })
	}
	checkMissingHours(t, formatOutage(9), 9, `--sparse-channel "import b"`)
	checkError(t, formatOutage(10), Options{TimeZone: time.UTC}, "10 of 96 hours", `--sparse-channel "import b"`, "--sparse-channel none")
	checkError(t, formatOutage(10), Options{TimeZone: time.UTC, SparseChannels: []string{"import c"}}, `--sparse-channel "import b"`)
	for hourCount, isIncomplete := range map[int]bool{9: false, 10: true} {
		home, err := loadGrowingText(t, formatOutage(hourCount), time.UTC)
		if err != nil || home.Hourly.KWh[hourCount] != 3 || strings.Contains(home.Incomplete, `--sparse-channel "import b"`) != isIncomplete {
			t.Errorf("on a meter with an outage of %d hours: home = %+v, error = %v", hourCount, home, err)
		}
	}
}

func TestStrayRowOfAnotherChannelVoidsOnlyItsHourOnAMeter(t *testing.T) {
	t.Parallel()
	text := formatCircuit(func(_, _ int) bool { return true })
	expected, expectedErr := loadGrowingText(t, text, time.UTC)
	home, err := loadGrowingText(t, text+"2025-01-14 05:00:00,export,7\n", time.UTC)
	if err != nil || expectedErr != nil {
		t.Fatal(err, expectedErr)
	}
	if missingCount, wrongCount := countChangedHours(home, expected); missingCount != 1 || wrongCount != 0 || home.Incomplete != "" {
		t.Errorf("%d hours are missing and %d are wrong, with Incomplete = %q; expected one missing hour", missingCount, wrongCount, home.Incomplete)
	}
}

func TestSparseOptionNamesAColumnBesideAChannelColumn(t *testing.T) {
	t.Parallel()
	text := formatDays("time,register,a_kwh,b_kwh", func(_, hour int) string { return ",import,1," + selectText(hour < 5, "2", "") })
	for _, name := range []string{"b_kwh", "import", "ALL"} {
		checkMissingHourCount(t, readText(t, text, Options{TimeZone: time.UTC, ImportColumns: []string{"a_kwh", "b_kwh"}, SparseChannels: []string{name}}), 0)
	}
}

func TestFaultOfASparseChannelVoidsItsHours(t *testing.T) {
	t.Parallel()
	text := formatChannelCells("import_kwh,export_kwh", func(hour int) string {
		return selectText(hour > 400, "unavailable", selectText(hour%24 < 10 || hour%24 > 14, "", "1"))
	})
	checkMissingHourCount(t, readAdvisedFile(t, text, Options{}), 80)
}

func TestLongRowOfASparseChannelVoidsItsStatedHours(t *testing.T) {
	t.Parallel()
	formatRow := func(startHour, hourCount int, cells string) string {
		return fmt.Sprintf("%s,%s,%s\n", formatJuneHour(startHour), formatJuneHour(startHour+hourCount), cells)
	}
	text := "start,end,register,kwh\n"
	for hour := range 480 {
		text += formatRow(hour, 1, "import,1")
	}
	for _, hourCount := range []int{2, 180, 190} {
		checkMissingRange(t, readAdvisedFile(t, text+formatRow(10, hourCount, "export,3")+formatRow(400, 20, "export,0"), Options{}), 480, 10, 10+hourCount, 1)
	}
	checkMissingRange(t, readAdvisedFile(t, text+formatRow(10, 5000, "export,3"), Options{}), 480, 10, 480, 1)
}

func TestSparseChannelHasTheLengthNotationOfItsMeter(t *testing.T) {
	t.Parallel()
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
	checkMissingHourCount(t, readAdvisedFile(t, ends, Options{TimeZone: time.UTC}), 0)
	checkMissingHourCount(t, readAdvisedFile(t, durations, Options{}), 0)
}

func TestChannelWithoutEnergyIsNotRequired(t *testing.T) {
	t.Parallel()
	for _, cell := range []string{"", "-", "null", "None", "NA"} {
		for slope := range 2 { // A slope of 1 makes the columns registers.
			text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
				return 1 + slope*(9000+hour), selectText(hour/100 == 2, fmt.Sprint(5000*slope), cell)
			})
			checkMissingRange(t, readText(t, text, Options{}), 480, 0, 0, 1)
		}
	}
	rows := formatRows(monday, 10*time.Second, 722, time.RFC3339, func(index int) float64 { return 900 + float64(index/9)/64 })
	checkMissingHourCount(t, readText(t, "timestamp,import_kwh,export_kwh\n"+strings.ReplaceAll(rows, "\n", ",unavailable\n"), Options{Values: Cumulative}), 0)
}

func TestExportAloneIsNoNetImport(t *testing.T) {
	t.Parallel()
	for _, cell := range []string{"", "unavailable"} {
		checkError(t, formatHourly("time,import_kwh,export_kwh", ","+cell+",1"), Options{TimeZone: time.UTC}, `--sparse-channel "import_kwh"`)
	}
}

func TestTariffsFormOneChannel(t *testing.T) {
	t.Parallel()
	for _, tariffs := range [][]string{{"night", "day"}, {"Off-Peak", "Peak"}, {"NT", "HT"}, {"T1", "T2"}} {
		text := "timestamp,register,kwh\n"
		for hour := range 480 {
			if text += formatJuneHour(hour) + ",import,3\n"; hour/24 != 4 { // Both tariffs lack the fifth day.
				text += fmt.Sprintf("%s,export %s,1\n", formatJuneHour(hour), tariffs[hour%24/12])
			}
		}
		checkMissingRange(t, readText(t, text, Options{}), 480, 95, 120, 2)
	}
}

func TestZeroOfAnInactiveTariffDoesNotReplaceTheActiveOne(t *testing.T) {
	t.Parallel()
	text := formatHourlyCells("day_kwh,night_kwh", func(hour int) (any, any) {
		return selectText(hour == 110, "", fmt.Sprint(hour%24/12)), 1 - hour%24/12
	})
	checkMissingRange(t, readText(t, text, Options{ImportColumns: []string{"day_kwh", "night_kwh"}}), 481, 110, 111, 1)
}

func TestNEM12DayNeedsTheChannelsOfItsConfiguration(t *testing.T) {
	t.Parallel()
	for absentIndex := range 4 {
		for configuration, expectedCount := range map[string]int{"E1B1": 24, "E1": 0, "": 24} {
			text := formatLines("100,NEM12", 24*time.Hour, 4, func(day time.Time, index int) string {
				imported := formatNEM12Day("E1", day, "3")
				return selectText(index == absentIndex, strings.Replace(imported, "E1B1", configuration, 1), imported+"\n"+formatNEM12Day("B1", day, "1"))
			}) + "900\n"
			checkMissingHourCount(t, readText(t, text, Options{}), expectedCount)
			checkMissingHourCount(t, readText(t, text, Options{SparseChannels: []string{"b1"}}), 0)
		}
	}
}
