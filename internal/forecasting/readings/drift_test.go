package readings

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

// formatDriftingLog returns three days of a home that uses 0.6 kW, with a row after each step.
func formatDriftingLog(column string, step time.Duration, isLost func(elapsed time.Duration) bool) string {
	return formatLines("time,"+column, step, int(72*time.Hour/step), func(start time.Time, _ int) string {
		value := map[string]float64{"power_w": 600, "kwh": 0.6 * step.Hours(), "import_kwh": 900 + 0.6*start.Sub(monday).Hours()}[column]
		return selectText(isLost(start.Sub(monday)), "", fmt.Sprint(start.Format(time.RFC3339), ",", value))
	})
}

func TestDriftingLoggerLosesOnlyItsOutage(t *testing.T) {
	isLost := func(elapsed time.Duration) bool { return elapsed >= 30*time.Hour && elapsed < 36*time.Hour }
	for column, options := range map[string]Options{"power_w": {}, "import_kwh": {Values: Cumulative, IntervalMinutes: 60}} {
		for _, stepMilliseconds := range []int{59_500, 60_200, 61_000, 90_000, 150_000, 302_000, 905_000} {
			step := time.Duration(stepMilliseconds) * time.Millisecond
			for hour, kWh := range readText(t, formatDriftingLog(column, step, isLost), options).GetHourly()[0].KWh[:71] {
				isMissing := math.IsNaN(float64(kWh))
				if isMissing && (hour < 29 || hour > 36) || !isMissing && (hour > 30 && hour < 36 || math.Abs(float64(kWh)-0.6) > 0.002) {
					t.Errorf("%s every %v: hour %d = %v kWh, expected 0.6 outside the outage and no value in it", column, step, hour, kWh)
					break
				}
			}
		}
	}
}

func TestDriftingPowerKeepsItsHours(t *testing.T) {
	text := formatLines("time,power_w", 61*time.Second, 1500, func(start time.Time, _ int) string {
		return fmt.Sprint(start.Format(time.RFC3339), ",", 1000*(start.Hour()%3))
	})
	for hour, kWh := range readText(t, text, Options{}).GetHourly()[0].KWh[:24] {
		if !(math.Abs(float64(kWh)-float64(hour%3)) < 0.04) {
			t.Errorf("hour %d = %v kWh, expected %d", hour, kWh, hour%3)
		}
	}
}

func TestDriftingEnergyAndRegisterHaveNoGaps(t *testing.T) {
	for column, options := range map[string]Options{"kwh": {}, "import_kwh": {Values: Cumulative}} {
		checkMissingRange(t, readText(t, formatDriftingLog(column, 61*time.Second, func(time.Duration) bool { return false }), options), 71, 0, 0, 0.6)
	}
}

func TestRegisterReadingBeforeTheClockWasSetIsSkipped(t *testing.T) {
	for name, jitterSeconds := range map[string][]int{"regular": {0}, "irregular": {7, 1300, 100}} {
		text := formatLines("time,kwh", 30*time.Minute, 97, func(start time.Time, index int) string {
			start = start.Add(time.Duration(jitterSeconds[index%len(jitterSeconds)]) * time.Second)
			return fmt.Sprint(start.AddDate(0, 0, -60*max(0, 1-index)).Format(time.RFC3339), ",", 900+0.2*start.Sub(monday).Hours())
		})
		file := readText(t, text, Options{Values: Cumulative})
		if start := file.GetSummary().Start; start.Before(monday) || !strings.Contains(fmt.Sprint(file.ListWarnings()), "before the other readings") {
			t.Errorf("%s: start = %v with the warnings %v, expected %v or later and a skipped row", name, start, file.ListWarnings(), monday)
		}
	}
}

func TestOutageOfARegisterAtLowPowerIsMissing(t *testing.T) {
	text := formatLines("time,kwh", 30*time.Minute, 49, func(start time.Time, index int) string {
		return selectText(index > 4 && index < 12, "", fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.05*float64(index)))
	})
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative}), 24, 2, 6, 0.1)
}

func TestRegisterGapVoidsItsOwnHourInAnyZone(t *testing.T) {
	text := formatLines("time,day_kwh,night_kwh", 15*time.Minute, 13, func(start time.Time, index int) string {
		return start.Format(time.DateTime) + "," + selectText(index == 5, "error", fmt.Sprint(900+0.25*float64(index))) + ",500"
	})
	for _, zone := range []string{"Australia/Brisbane", "Australia/Darwin", "Asia/Kathmandu", "America/St_Johns"} {
		options := Options{TimeZone: loadZone(t, zone), Values: Cumulative, ImportColumns: []string{"day_kwh", "night_kwh"}}
		checkHours(t, text, options, "unnamed 01-13T00=1 01-13T02=1")
	}
}

func TestJumpOfADriftingRegisterIsLeftOut(t *testing.T) {
	for _, test := range []struct{ jumpKWh, intervalMinutes int }{{5, 0}, {20, 0}, {20, 15}} {
		for jumpIndex := 2000; jumpIndex < 2015; jumpIndex++ {
			text := formatLines("time,kwh", 60_020*time.Millisecond, 4320, func(start time.Time, index int) string {
				return fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.01*float64(index)+float64(test.jumpKWh*min(index/jumpIndex, 1)))
			})
			file := readText(t, text, Options{Values: Cumulative, IntervalMinutes: test.intervalMinutes})
			if kWh := file.GetSummary().TotalKWh; kWh < 42.5 || kWh > 43.2 {
				t.Fatalf("%+v in row %d: total = %v kWh, expected a little below 43.2", test, jumpIndex, kWh)
			}
		}
	}
}

func TestDriftingRegisterRestartsDaily(t *testing.T) {
	text := formatLines("time,kwh", 60_005*time.Millisecond, 14*minutesPerDay, func(start time.Time, _ int) string {
		return fmt.Sprintf("%s,%.3f", start.Format(time.RFC3339), 0.6*math.Mod(start.Sub(monday).Hours(), 24))
	})
	if kWh := readText(t, text, Options{Values: Cumulative}).GetSummary().TotalKWh; math.Abs(kWh-201.6) > 0.3 {
		t.Errorf("total = %v kWh, expected 201.6", kWh)
	}
}

// readEarlyRows returns the start of a register whose first rowCount rows are dated 60 days early.
func readEarlyRows(t *testing.T, step time.Duration, rowCount int) time.Time {
	t.Helper()
	text := formatLines("time,kwh", step, 1500, func(start time.Time, index int) string {
		if index < rowCount {
			start = start.AddDate(0, 0, -60)
		}
		return fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.01*float64(index))
	})
	return readText(t, text, Options{Values: Cumulative}).GetSummary().Start
}

func TestHourOfReadingsBeforeTheClockWasSetIsSkipped(t *testing.T) {
	for _, step := range []time.Duration{20 * time.Second, time.Minute, 61 * time.Second} {
		for _, rowCount := range []int{4, 40, 59} {
			if start := readEarlyRows(t, step, rowCount); start.Before(monday) {
				t.Errorf("%d early rows, %v apart: start = %v, expected %v or later", rowCount, step, start, monday)
			}
		}
	}
}

// readClockJump reads 8 hours of a register at 0.6 kW, whose logger's clock is set forward by jump after 90 minutes.
func readClockJump(t *testing.T, step, jump time.Duration) *File {
	t.Helper()
	return readText(t, formatLines("time,kwh", step, int(8*time.Hour/step)+1, func(start time.Time, _ int) string {
		elapsed := start.Sub(monday)
		if elapsed >= 90*time.Minute {
			start = start.Add(jump)
		}
		return fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.6*elapsed.Hours())
	}), Options{Values: Cumulative})
}

func TestDaysThatTheClockSkipsAreMissing(t *testing.T) {
	const expected = "unnamed 01-13T00=0.6 01-16T02=0.6 01-16T03=0.6 01-16T04=0.6 01-16T05=0.6 01-16T06=0.6 01-16T07=0.6"
	for _, step := range []time.Duration{20 * time.Second, time.Minute, 15 * time.Minute} {
		file := readClockJump(t, step, 72*time.Hour)
		if hours := formatHours(file); hours != expected || !strings.Contains(fmt.Sprint(file.ListWarnings()), "are missing") {
			t.Errorf("step %v: hours = %.200s with the warnings %v, expected %s and a warning", step, hours, file.ListWarnings(), expected)
		}
	}
}

func TestLoggerGapIsNotReportedAsIdle(t *testing.T) {
	file := readClockJump(t, time.Minute, 72*time.Hour)
	if count := file.GetSummary().ReadingCount; count != 479 || strings.Contains(fmt.Sprint(file.ListWarnings()), "idle") {
		t.Errorf("%d readings with the warnings %v, expected 479 and no idle time", count, file.ListWarnings())
	}
}

func TestRegisterIsIdleForDaysBesideAnActiveOne(t *testing.T) {
	text := formatLines("time,import_kwh,export_kwh", time.Hour, 121, func(start time.Time, index int) string {
		return selectText(index > 50 && index < 80, "", fmt.Sprint(start.Format(time.RFC3339), ",", 900+index, selectText(index%120 == 0, ",500", ",")))
	})
	if count := readText(t, text, Options{Values: Cumulative}).GetSummary().MissingHourCount; count != 30 {
		t.Errorf("%d hours are missing, expected only the 30 without any row", count)
	}
}

// formatRegisterJump returns three days of a register at 0.6 kW that jumps by jumpKWh at 09:20 on the second.
func formatRegisterJump(step time.Duration, jumpKWh float64) string {
	return formatLines("time,kwh", step, int(72*time.Hour/step), func(start time.Time, _ int) string {
		elapsed := start.Sub(monday)
		return fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.6*elapsed.Hours()+jumpKWh*float64(min(elapsed/(2000*time.Minute), 1)))
	})
}

func TestJumpOfAnInterpolatedRegisterIsLeftOut(t *testing.T) {
	for step, intervalMinutes := range map[time.Duration]int{10 * time.Second: 0, 60_020 * time.Millisecond: 60} {
		for _, jumpKWh := range []float64{5, 15} {
			file := readText(t, formatRegisterJump(step, jumpKWh), Options{Values: Cumulative, IntervalMinutes: intervalMinutes})
			if kWh := file.GetSummary().TotalKWh; kWh < 41 || kWh > 43.2 || !strings.Contains(fmt.Sprint(file.ListWarnings()), "left out") {
				t.Errorf("%v kWh in %v: total = %v kWh with the warnings %v, expected a little below 43.2 and a warning", jumpKWh, step, kWh, file.ListWarnings())
			}
		}
	}
}

func TestThinningKeepsAJump(t *testing.T) {
	text := formatLines("time,kwh", 10*time.Second, homeCapacity*5/4, func(start time.Time, index int) string {
		return fmt.Sprintf("%s,%.3f", start.Format(time.RFC3339), 900+0.002*float64(index)+float64(5*min(index/2000, 1)))
	})
	home, err := LoadGrowingFile(t.Context(), writeFile(t, text+"\n"), Options{Values: Cumulative}, time.Time{}, Tail{})
	if err != nil {
		t.Fatal(err)
	}
	if kWh := home.Hourly.KWh[5]; !math.IsNaN(float64(kWh)) {
		t.Errorf("the hour of the jump has %v kWh, expected no value", kWh)
	}
}

func TestLargeStepsOfAnInterpolatedRegisterCount(t *testing.T) {
	for updatePeriod, peakKW := range map[time.Duration]float64{5 * time.Minute: 22, time.Hour: 11} {
		// The logger polls every 10 s. The load is peakKW for the first 2 hours, and 0.6 kW more throughout.
		text := formatLines("time,kwh", 10*time.Second, 24*360+1, func(start time.Time, _ int) string {
			hours := start.Sub(monday).Truncate(updatePeriod).Hours()
			return fmt.Sprint(start.Format(time.RFC3339), ",", 900+0.6*hours+peakKW*min(hours, 2))
		})
		if kWh, expected := readText(t, text, Options{Values: Cumulative}).GetSummary().TotalKWh, 14.4+2*peakKW; math.Abs(kWh-expected) > 0.01 {
			t.Errorf("updates every %v: total = %v kWh, expected %v", updatePeriod, kWh, expected)
		}
	}
}
