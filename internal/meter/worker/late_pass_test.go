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

// loadBerlinHours returns the hours from 00:00 to 04:00 on the day of the autumn change of 2022.
func loadBerlinHours(t *testing.T, options readings.Options, parts ...[]string) []float32 {
	t.Helper()
	var err error
	options.TimeZone, err = time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	input := strings.NewReader(readingsHeader + strings.Join(slices.Concat(parts...), ""))
	loaded, err := readings.ReadWindow(t.Context(), input, options, time.Date(2022, time.November, 1, 0, 0, 0, 0, options.TimeZone), readings.Tail{})
	requireNoError(t, err)
	return loaded.Hourly.KWh[24:28]
}

// listDistinctBerlinRows returns quarter hours with rising values. The passes of the repeated hour start at the indexes 20 and 24.
func listDistinctBerlinRows(t *testing.T) []string {
	return listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, 15*time.Minute, func(hours float64) float64 { return (hours + 7) * (hours + 7) / 16 })
}

func TestResentRowOfTheRepeatedHourCountsOnce(t *testing.T) {
	t.Parallel()
	rows := listDistinctBerlinRows(t)
	for _, options := range []readings.Options{{}, {Timestamps: readings.IntervalEnd}, {Values: readings.Cumulative}} {
		expected := loadBerlinHours(t, options, rows)
		for index := 20; index < 28; index++ {
			for _, copyIndex := range []int{28, len(rows) - 2} {
				row, laterRows := rows[index:index+1], slices.Repeat(rows[len(rows)-1:], 60) // These separate the copies.
				if actual := loadBerlinHours(t, options, rows[:copyIndex], row, rows[copyIndex:], laterRows, row); !slices.Equal(actual, expected) {
					t.Errorf("with %+v and row %d at index %d and at the end, the hours are %v, expected %v", options, index, copyIndex, actual, expected)
				}
			}
		}
	}
}

func TestRowThatIsLateWithinTheRepeatedHourReplacesNoOther(t *testing.T) {
	t.Parallel()
	rows := listDistinctBerlinRows(t)
	for firstIndex, options := range map[int]readings.Options{20: {}, 21: {Timestamps: readings.IntervalEnd}} {
		expected := loadBerlinHours(t, options, rows)
		for index := firstIndex; index < 24; index++ {
			for end := index + 2; end <= 28; end++ {
				if actual := loadBerlinHours(t, options, rows[:index], rows[index+1:end], rows[index:index+1], rows[end:]); !slices.Equal(actual, expected) {
					t.Errorf("with %+v and row %d before row %d, the hours are %v, expected %v", options, index, end, actual, expected)
				}
			}
		}
	}
}

func TestCorrectedExportOfTheRepeatedHourReplacesEachPass(t *testing.T) {
	t.Parallel()
	rows := listDistinctBerlinRows(t)
	for index, otherIndex := range map[int]int{21: 25, 25: 21} { // The corrected value equals that of the other pass.
		corrected := slices.Clone(rows)
		corrected[index] = rows[otherIndex]
		if actual, expected := loadBerlinHours(t, readings.Options{}, rows, corrected), loadBerlinHours(t, readings.Options{}, corrected); !slices.Equal(actual, expected) {
			t.Errorf("with a correction of row %d, the hours are %v, expected %v", index, actual, expected)
		}
	}
}

// The right result for 02:00 is the mean of both passes, or a missing hour.
func TestKnownIssueUnorderedRowsChangeTheRepeatedHour(t *testing.T) {
	t.Parallel()
	rows, ends := listDistinctBerlinRows(t), readings.Options{Timestamps: readings.IntervalEnd}
	equalRows := slices.Concat(rows[:22], rows[26:27], rows[23:])
	equalPasses := slices.Concat(rows[:20], rows[24:28], rows[24:])
	var overlappingRows []string
	for index := range equalPasses {
		overlappingRows = append(overlappingRows, equalPasses[max(index-2, 0):index+1]...)
	}
	for name, test := range map[string]struct {
		options            readings.Options
		ordered, unordered []string
	}{
		"late row with the value of the other pass": {readings.Options{}, equalRows, slices.Concat(rows[:22], rows[23:], rows[26:27])},
		"overlapping resends of equal passes":       {ends, equalPasses, overlappingRows},
		"row that is resent twice":                  {readings.Options{}, rows, slices.Concat(rows[:30], rows[25:26], rows[30:], rows[25:26])},
		"late end of the preceding hour":            {ends, rows, slices.Concat(rows[:20], rows[21:26], rows[20:21], rows[26:])},
		"late reading of a register":                {readings.Options{Values: readings.Cumulative}, rows, slices.Concat(rows[:21], rows[22:27], rows[21:22], rows[27:])},
	} {
		actual, expected := loadBerlinHours(t, test.options, test.unordered)[2], loadBerlinHours(t, test.options, test.ordered)[2]
		if isWrong := math.Abs(float64(actual-expected)) > 0.01; !isWrong {
			t.Errorf("%s: 02:00 has %v kWh, expected the known deviation from %v", name, actual, expected)
		}
	}
}
