package worker

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestLateRowOfTheRepeatedHourGivesNoWrongHour(t *testing.T) {
	t.Parallel()
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	for _, options := range []readings.Options{{TimeZone: zone}, {TimeZone: zone, Timestamps: readings.IntervalEnd}, {TimeZone: zone, Values: readings.Cumulative}} {
		for _, step := range []time.Duration{15 * time.Minute, 30 * time.Minute, time.Hour} {
			loadHours := func(parts ...[]string) []float32 {
				input := strings.NewReader(readingsHeader + strings.Join(slices.Concat(parts...), ""))
				loaded, err := readings.ReadWindow(t.Context(), input, options, time.Date(2022, time.November, 1, 0, 0, 0, 0, zone), readings.Tail{})
				requireNoError(t, err)
				return loaded.Hourly.KWh
			}
			rows := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, step, func(hours float64) float64 { return (hours + 7) * (hours + 7) / 10 })
			expected, rowsPerHour := loadHours(rows), int(time.Hour/step)
			if rowsPerHour == 1 && options.Timestamps == readings.IntervalEnd { // Nothing shows the order of the two rows.
				expected[25], expected[26] = float32(math.NaN()), float32(math.NaN())
			}
			// With few readings, no other shows the pass of a register's.
			mayBeMissing := options.Values == readings.Cumulative && rowsPerHour <= 2
			for index := 5 * rowsPerHour; index < 7*rowsPerHour; index++ {
				actual := loadHours(rows[:index], rows[index+1:], rows[index:index+1])
				if !slices.EqualFunc(actual, expected, func(a, b float32) bool {
					return math.Abs(float64(a-b)) < 1e-4 || math.IsNaN(float64(a)) && (mayBeMissing || math.IsNaN(float64(b)))
				}) {
					t.Errorf("with %+v, a step of %v and the late row %q, the hours are %v, expected %v", options, step, rows[index], actual[24:30], expected[24:30])
				}
			}
		}
	}
}
