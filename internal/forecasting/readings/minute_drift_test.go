package readings

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

// Without seconds, a step of 121 s is sometimes three minutes. A lost row gives four.
func TestDriftOfTwoMinuteRowsWithoutSecondsLosesOnlyItsOutage(t *testing.T) {
	const rowCount, lostIndex = 72*3600/121 + 2, 1000
	rows := strings.SplitAfter(formatRows(monday, 121*time.Second, rowCount, "2006-01-02 15:04", getOne), "\n")
	for header, expectedKWh := range map[string]float64{"time,power_kw\n": 1, "time,kwh\n": 3600.0 / 121} {
		hours := readText(t, header+strings.Join(slices.Concat(rows[:lostIndex], rows[lostIndex+1:]), ""), Options{TimeZone: time.UTC}).GetHourly()[0].KWh
		for hour, kWh := range hours[:72] {
			if isLost := hour == lostIndex*121/3600; math.IsNaN(float64(kWh)) != isLost || math.Abs(float64(kWh)/expectedKWh-1) > 0.02 {
				t.Errorf("%q: hour %d has %v kWh, expected %.2f, or none for the lost row", header, hour, kWh, expectedKWh)
			}
		}
	}
}
