package readings

import (
	"fmt"
	"math"
	"testing"
	"time"
)

func TestRegisterThatFallsToZeroAtAMeterSwapIsReset(t *testing.T) {
	for lastCell, expectedCount := range map[string]int{"0": 1, "0.5": 1, "unavailable": 2, "5001": 281} {
		checkMissingHourCount(t, readText(t, formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
			if hour < 200 {
				return 9000 + hour, 5000
			}
			return hour - 199, selectText(hour < 480, "0", lastCell)
		}), Options{Values: Cumulative}), expectedCount)
	}
}

// The export of 1 kWh per hour continues while its sensor fails. Hour 409 is the first after a midnight.
func TestRegisterThatFailsVoidsLaterHours(t *testing.T) {
	for _, cell := range []string{"0", "unavailable"} {
		for _, firstHour := range []int{400, 409} {
			text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) {
				return 9000 + 3*hour, selectText(hour < firstHour, fmt.Sprint(100+hour), cell)
			})
			checkMissingRange(t, readText(t, text+formatJuneHour(481)+",,\n", Options{Values: Cumulative}), 480, firstHour-1, 480, 2)
		}
	}
}

func TestDropoutAtMidnightIsNoRestart(t *testing.T) {
	text := formatHourlyCells("import_kwh,export_kwh", func(hour int) (any, any) { return selectText(hour > 24 && hour < 28, "0", fmt.Sprint(1+hour)), 0 })
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative}), 480, 24, 28, 1)
}

func TestDailyCounterInAChangeLogKeepsEveryHour(t *testing.T) {
	text := formatLines("last_changed,kwh", time.Hour/2, 3*48+1, func(start time.Time, index int) string {
		if index%48 == 0 && index > 0 {
			return fmt.Sprintf("%s,24\n%s,0", start.Add(-time.Minute).Format(time.RFC3339), start.Format(time.RFC3339))
		}
		return fmt.Sprint(start.Format(time.RFC3339), ",", float64(index%48)/2)
	})
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative, TimeColumn: "last_changed"}), 72, 0, 0, 1)
}

// Both registers are polled every 10 seconds without a fault.
func TestDelayBetweenRegistersVoidsNoHour(t *testing.T) {
	text := formatLines("timestamp,register,kwh", 10*time.Second, 6*360+2, func(start time.Time, index int) string {
		return fmt.Sprintf("%s,import a,%.3f\n%s,import b,%.3[2]f", start.Format(time.RFC3339), 900+0.001*float64(index), start.Add(time.Second).Format(time.RFC3339))
	})
	checkMissingRange(t, readText(t, text, Options{Values: Cumulative, ImportChannels: []string{"import a", "import b"}}), 6, 0, 0, 0.72)
}

// Two tariff registers count 12 kW in turn, and only the active one is written.
func TestSparseRegisterResumesAtHighPower(t *testing.T) {
	text, values := "time,register,kwh\n2025-01-13T00:00:00Z,import b,200\n", map[string]float64{"import a": 100, "import b": 200}
	for second, step, index := 0, 0, 0; second <= 2*86400; second, index = second+step, index+1 {
		name := selectText((second+6*3600-601)/(12*3600)%2 == 0, "import a", "import b") // The tariff changes at 06:10 and 18:10.
		values[name] += float64(step) / 300
		text += fmt.Sprintf("%s,%s,%v\n", monday.Add(time.Duration(second)*time.Second).Format(time.RFC3339), name, values[name])
		step = []int{450, 30, 120}[index%3]
	}
	checkMissingRange(t, readAdvisedFile(t, text, Options{Values: Cumulative}), 48, 0, 0, 12)
}

// The increase is plausible for the days since the last reading, but not for the one interval that a sparse register gives it.
func TestJumpOfASparseRegisterIsLeftOut(t *testing.T) {
	text := formatLines("time,import_kwh,export_kwh", 5*time.Minute, 3*288+1, func(start time.Time, index int) string {
		return fmt.Sprint(start.Format(time.RFC3339), ",", 900+float64(index)/12, ",", map[int]string{0: "500", 590: "560"}[index])
	})
	for hour, kWh := range readText(t, text, Options{Values: Cumulative, SparseChannels: []string{"export_kwh"}}).GetHourly()[0].KWh {
		if math.IsNaN(float64(kWh)) != (hour < 50) || math.Abs(float64(kWh)-1) > 1e-3 {
			t.Fatalf("hour %d = %v kWh, expected no value until hour 49 and then 1", hour, kWh)
		}
	}
}

func TestPollingIntervalPlacesTheEnergyOfALoneSparseRegister(t *testing.T) {
	text := formatChanges(func(index int) int { return 200 * min(index%48/40+max(1-index, 0), 1) })
	checkMissingHourCount(t, readText(t, text, Options{TimeZone: time.UTC, Values: Cumulative}), 34)
	file := readAdvisedFile(t, text, Options{TimeZone: time.UTC, Values: Cumulative, IntervalMinutes: 15})
	for hour, expectedKWh := range map[int]float32{8: 0, 9: 0.2, 10: 0.8, 11: 0.6, 12: 0} {
		checkHour(t, file, hour, expectedKWh)
	}
}
