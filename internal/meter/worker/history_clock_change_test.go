package worker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

const wallClockLayout = "2006-01-02 15:04"

// listClockChangeRows formats the times from 6 hours before the change of the clocks of zoneName that follows month, until 6 hours after
// it. computeValue gets the hours since the change.
func listClockChangeRows(t *testing.T, zoneName string, month time.Month, layout string, step time.Duration, computeValue func(hours float64) float64) (rows []string) {
	zone, err := time.LoadLocation(zoneName)
	requireNoError(t, err)
	_, change := time.Date(2022, month, 1, 0, 0, 0, 0, zone).ZoneBounds()
	for elapsed := -6 * time.Hour; elapsed <= 6*time.Hour; elapsed += step {
		rows = append(rows, fmt.Sprintf("%s,%v\n", change.Add(elapsed).Format(layout), computeValue(elapsed.Hours())))
	}
	return rows
}

func listBerlinRegisterRows(t *testing.T, step time.Duration) []string {
	return listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, step, func(hours float64) float64 { return 100 + hours })
}

func TestRegisterWithOnePassOfTheRepeatedHourHasNoWrongHour(t *testing.T) {
	t.Parallel()
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	options := readings.Options{TimeZone: zone, Values: readings.Cumulative}
	for _, firstAbsentIndex := range []int{20, 22, 24} { // The first pass, a half of each, and the second pass are absent.
		rows := slices.Delete(listBerlinRegisterRows(t, 15*time.Minute), firstAbsentIndex, firstAbsentIndex+4)
		file, stream := newHomeFixture(t), newSpoolFixture(t, options)
		file.Readings = options
		file.restartWorker()
		for index, row := range rows {
			file.replaceRows(readingsHeader, rows[:index+1])
			requireNoError(t, stream.appendToStream(readingsHeader, row))
			requireNoError(t, stream.updateHistory(t.Context(), stream.now))
		}
		file.expectHours(9)
		stream.expectHours(9)
	}
}

func TestTrimmedRegisterWithoutTheSecondPassHasNoWrongHour(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), slices.Delete(listBerlinRegisterRows(t, time.Hour), 6, 7)
	f.Readings.Values = readings.Cumulative
	f.selectZone("Europe/Berlin")
	for firstIndex := range 7 {
		f.replaceRows(readingsHeader, rows[firstIndex:])
		f.expectHours(9)
	}
}

func TestRowsAfterTheStartOfTheSecondPassBelongToIt(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.selectZone("Europe/Berlin")
	rows := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, 15*time.Minute, func(hours float64) float64 {
		if hours == -1 {
			return 2
		}
		return 0.25
	})
	f.replaceRows(readingsHeader, slices.Delete(rows, 21, 24)) // The first pass has only its first row.
	f.expectHours(11)
}

func TestRotationKeepsTheFirstOccurrenceInAZoneWithHalfHours(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.selectZone("Australia/Adelaide")
	rows := listClockChangeRows(t, "Australia/Adelaide", time.April, time.RFC3339, 15*time.Minute, func(hours float64) float64 {
		if hours >= 0 && hours < 1 {
			return 0.75
		}
		return 0.25
	})
	f.replaceRows(readingsHeader, rows[:24])
	for endIndex := 25; endIndex <= len(rows); endIndex++ {
		f.replaceRows(readingsHeader, rows[24:endIndex])
	}
	f.expectHours(11, 2)
}

func TestTrimmedFileOfEndsKeepsItsHoursWithoutAZone(t *testing.T) {
	t.Parallel()
	for month, expectedHourCount := range map[time.Month]int{time.March: 13, time.October: 12} {
		f := newHomeFixture(t)
		f.Readings.Timestamps = readings.IntervalEnd
		f.restartWorker()
		rows := listClockChangeRows(t, "Europe/Berlin", month, time.RFC3339, time.Hour, func(hours float64) float64 { return 7 + hours })
		f.replaceRows(readingsHeader, rows)
		expected := f.loadSeries(f.Readings).hours
		for firstIndex := range 10 {
			f.restartWorker()
			f.replaceRows(readingsHeader, rows[firstIndex:])
			hours := f.loadSeries(f.Readings).hours
			if len(hours) != expectedHourCount || !slices.EqualFunc(hours, expected, func(a, b storedHour) bool { return a.hour == b.hour && a.kWh == b.kWh }) || len(f.report.ReadingsWarnings) > 0 {
				t.Fatalf("from row %d on, the hours are %v with the warnings %q, expected %v", firstIndex, hours, f.report.ReadingsWarnings, expected)
			}
		}
	}
}

func TestTrimmedFileOfEndsWithoutTheSecondPassHasNoWrongHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings.Timestamps = readings.IntervalEnd
	f.selectZone("Europe/Berlin")
	rows := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, time.Hour, func(hours float64) float64 {
		if hours == -1 {
			return 5
		}
		return 1
	})
	rows = slices.Delete(rows, 6, 7)
	f.replaceRows(readingsHeader, rows)
	f.expectHours(10) // The row may also be that of the second pass.
	f.replaceRows(readingsHeader, rows[5:])
	f.expectHours(11)
}

func TestRotationAroundTheOnlyPassLeavesNoWrongHour(t *testing.T) {
	t.Parallel()
	ends := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, time.Hour, computeLargeFirstPass)
	for _, c := range []struct {
		options readings.Options
		rows    []string
	}{
		{readings.Options{Values: readings.Cumulative}, slices.Delete(listBerlinRegisterRows(t, 15*time.Minute), 20, 24)[12:32]},
		{readings.Options{Timestamps: readings.IntervalEnd}, slices.Delete(ends, 5, 6)},
	} {
		for splitIndex := 2; splitIndex <= len(c.rows); splitIndex++ {
			f := newHomeFixture(t)
			f.Readings = c.options
			f.selectZone("Europe/Berlin")
			f.replaceRows(readingsHeader, c.rows[:splitIndex])
			f.restartWorker()
			f.replaceRows(readingsHeader, c.rows[splitIndex:])
			f.expectNoWrongHour(fmt.Sprint("a rotation at row ", splitIndex))
		}
	}
}

// computeLargeFirstPass gives 3 kWh to the row that ends at the change.
func computeLargeFirstPass(hours float64) float64 {
	if hours == 0 {
		return 3
	}
	return 1
}

// expectNoWrongHour requires some hours, and 1 kWh in all but the repeated one.
func (f *homeFixture) expectNoWrongHour(description string) {
	f.t.Helper()
	hours := f.loadSeries(f.Readings).hours
	if len(hours) < 2 || slices.ContainsFunc(hours, func(s storedHour) bool { return s.kWh != 1 && s.hour%readings.HoursPerDay != 2 }) {
		f.t.Errorf("after %s, the hours are %v, expected 1 kWh each", description, hours)
	}
}

func TestEndAfterAnOutageAtAClockChangeGivesNoWrongHourWithoutAZone(t *testing.T) {
	t.Parallel()
	rows := slices.Delete(listClockChangeRows(t, "Europe/Berlin", time.October, time.RFC3339, time.Hour, computeLargeFirstPass), 5, 6)
	for name, spans := range map[string][][2]int{
		"no rotation": {{0, 12}}, "a rotation": {{0, 5}, {5, 8}, {5, 10}, {5, 12}}, "a trim": {{0, 10}, {5, 11}, {5, 12}, {6, 12}},
	} {
		f := newHomeFixture(t)
		f.Readings.Timestamps = readings.IntervalEnd
		for _, span := range spans {
			f.restartWorker()
			f.replaceRows(readingsHeader, rows[span[0]:span[1]])
		}
		f.expectNoWrongHour(name)
		f.expectHours(11)
	}
}

func TestFirstRowThatEndsAtAClockChangeGivesNoWrongHour(t *testing.T) {
	t.Parallel()
	for _, zoneName := range []string{"Europe/Paris", "Europe/Dublin", "America/Toronto", "America/Santiago", "Australia/Broken_Hill"} {
		for _, month := range []time.Month{time.February, time.August} {
			rows := listClockChangeRows(t, zoneName, month, time.RFC3339, time.Hour, func(hours float64) float64 { return 7 + hours })
			loadHours := func(options readings.Options, rows []string) (kWhByHour map[clockHour]float32) {
				f, kWhByHour := newHomeFixture(t), map[clockHour]float32{}
				f.now, f.Readings = f.now.AddDate(1, 0, 0), options
				f.restartWorker()
				f.replaceRows(readingsHeader, rows)
				for _, stored := range f.loadSeries(f.Readings).hours {
					kWhByHour[stored.hour] = stored.kWh
				}
				return kWhByHour
			}
			zone, err := time.LoadLocation(zoneName)
			requireNoError(t, err)
			expected := loadHours(readings.Options{Timestamps: readings.IntervalEnd, TimeZone: zone}, rows[7:])
			for _, firstIndex := range []int{6, 7} { // Row 6 ends at the change.
				if actual := loadHours(readings.Options{Timestamps: readings.IntervalEnd}, rows[firstIndex:]); len(expected) < 6 || !maps.Equal(actual, expected) {
					t.Errorf("from %q on, the hours are %v, expected %v", rows[firstIndex], actual, expected)
				}
			}
		}
	}
}

func TestEndAtAClockChangeAfterAnOutageOfMonthsGivesNoWrongHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings = readings.Options{Timestamps: readings.IntervalEnd, IntervalMinutes: 60}
	f.restartWorker()
	f.replaceRows(readingsHeader, slices.Concat(
		listClockChangeRows(t, "Europe/Berlin", time.March, time.RFC3339, time.Hour, computeLargeFirstPass)[:6],
		listClockChangeRows(t, "Europe/Berlin", time.October, time.RFC3339, time.Hour, computeLargeFirstPass)[6:]))
	f.expectHours(12)
}

func TestSparseRowThatEndsAtAClockChangeTakesTheOffsetOfAnotherChannel(t *testing.T) {
	t.Parallel()
	for month, expectedHourCount := range map[time.Month]int{time.March: 13, time.October: 12} {
		f := newHomeFixture(t)
		f.Readings = readings.Options{Timestamps: readings.IntervalEnd, SparseChannels: []string{"export_kwh"}}
		f.restartWorker()
		rows := listClockChangeRows(t, "Europe/Berlin", month, time.RFC3339, time.Hour, computeLargeFirstPass)
		for index, row := range rows {
			rows[index] = strings.NewReplacer(",1\n", ",1,\n", ",3\n", ",3,0.5\n").Replace(row)
		}
		f.replaceRows("timestamp,import_kwh,export_kwh\n", rows)
		hours, expected := f.loadSeries(f.Readings).hours, map[time.Month]storedHour{time.March: {hour: 1, kWh: 2.5}, time.October: {hour: 2, kWh: 1.75}}[month]
		if len(hours) != expectedHourCount || slices.ContainsFunc(hours, func(s storedHour) bool {
			return s.hour%readings.HoursPerDay == expected.hour != (s.kWh == expected.kWh)
		}) {
			t.Errorf("in %v, the hours are %v, expected %d with %v kWh at %d:00", month, hours, expectedHourCount, expected.kWh, expected.hour)
		}
	}
}

func TestResentRowsAroundTheRepeatedHourChangeNoHour(t *testing.T) {
	t.Parallel()
	for _, options := range []readings.Options{{}, {Timestamps: readings.IntervalEnd}, {Values: readings.Cumulative}} {
		for _, step := range []time.Duration{15 * time.Minute, time.Hour} {
			f, rowsPerHour := newHomeFixture(t), int(time.Hour/step)
			f.Readings = options
			f.selectZone("Europe/Berlin")
			loadHours := func(rows []string) []float32 {
				loaded, err := readings.ReadWindow(t.Context(), strings.NewReader(readingsHeader+strings.Join(rows, "")), f.Readings, f.now, readings.Tail{})
				requireNoError(t, err)
				return loaded.Hourly.KWh
			}
			rows := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, step, func(hours float64) float64 { return (hours + 7) * (hours + 7) / 50 })
			expected := fmt.Sprint(loadHours(rows))
			for endIndex := 4 * rowsPerHour; endIndex < 9*rowsPerHour; endIndex++ {
				for count := 1; count <= 3*rowsPerHour; count++ {
					if actual := fmt.Sprint(loadHours(slices.Concat(rows[:endIndex], rows[endIndex-count:]))); actual != expected {
						t.Fatalf("with %+v and %d rows resent before %q, the hours are %s, expected %s", options, count, rows[endIndex], actual, expected)
					}
				}
			}
		}
	}
}

func TestSeveralResendsAroundTheRepeatedHourChangeNoHour(t *testing.T) {
	t.Parallel()
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	computeRisingValue := func(hours float64) float64 { return (hours + 7) * (hours + 7) / 50 }
	for _, c := range []struct {
		options      readings.Options
		computeValue func(float64) float64
	}{
		{readings.Options{TimeZone: zone}, computeRisingValue},
		{readings.Options{TimeZone: zone}, func(float64) float64 { return 0.5 }},
		{readings.Options{TimeZone: zone, Timestamps: readings.IntervalEnd}, computeRisingValue},
		{readings.Options{TimeZone: zone, Values: readings.Cumulative}, computeRisingValue},
	} {
		rows := listClockChangeRows(t, "Europe/Berlin", time.October, wallClockLayout, 30*time.Minute, c.computeValue)
		loadHours := func(parts ...[]string) string {
			input := strings.NewReader(readingsHeader + strings.Join(slices.Concat(parts...), ""))
			loaded, err := readings.ReadWindow(t.Context(), input, c.options, time.Date(2022, time.November, 1, 0, 0, 0, 0, zone), readings.Tail{})
			requireNoError(t, err)
			return fmt.Sprint(loaded.Hourly.KWh)
		}
		expected := loadHours(rows)
		for start := 9; start < 14; start++ { // The rows 10 to 13 are in the repeated hour.
			for middle := start + 1; middle < 16; middle++ {
				for end := middle + 1; end <= 16; end++ {
					for name, actual := range map[string]string{
						"an interrupted resend": loadHours(rows[:end], rows[start:middle], rows[start:]),
						"a resend after a copy": loadHours(rows[:middle], rows[middle-1:end], rows[start:]),
					} {
						if actual != expected {
							t.Errorf("with %+v and %s at the rows %d, %d and %d, the hours are %s, expected %s", c.options, name, start, middle, end, actual, expected)
						}
					}
				}
			}
		}
	}
}
