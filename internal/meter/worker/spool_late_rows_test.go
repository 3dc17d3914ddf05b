package worker

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

// newSegmentedFixture has a segment for about every 130 rows.
func newSegmentedFixture(t *testing.T, options readings.Options) *homeFixture {
	f := newSpoolFixture(t, options)
	f.spool.LogSize = 4096
	return f
}

func TestLateRowsAtRegularStepsAreNoLongerIntervals(t *testing.T) {
	t.Parallel()
	f, rows := newSegmentedFixture(t, readings.Options{}), listRows(20, 15*time.Minute, formatQuarterHour)
	f.streamRows(readingsHeader, rows[:10*96])
	f.expectHours(240)
	for hour := 1; hour <= 8; hour++ {
		f.streamRows(readingsHeader, []string{formatRow(midnight.AddDate(0, 0, -20).Add(time.Duration(hour)*time.Hour), 2.25)})
	}
	for dayIndex := 10; dayIndex < 20; dayIndex++ { // The late rows pass through every position of a window.
		f.expectHours(24*dayIndex, slices.Repeat([]float32{3}, 8)...)
		f.streamRows(readingsHeader, rows[96*dayIndex:][:96])
	}
}

func TestHourThatABackfillInterruptsIsComplete(t *testing.T) {
	t.Parallel()
	f, rows := newSegmentedFixture(t, readings.Options{}), listRows(11, 15*time.Minute, formatQuarterHour)
	f.streamRows(readingsHeader, rows[960:1002])
	f.expectHours(10)
	f.streamRows(readingsHeader, rows[:960])
	f.expectHours(250)
	f.streamRows(readingsHeader, rows[1002:])
	f.expectHours(264)
}

// streamWithLateReading returns a fixture whose register has lacked a reading of the first day until the last.
func streamWithLateReading(t *testing.T, options readings.Options, missingHourCount int) *homeFixture {
	options.Values = readings.Cumulative
	f, rows := newSegmentedFixture(t, options), listRows(30, time.Hour, func(start time.Time) string { return formatRow(start, 9000+start.Sub(midnight).Hours()) })
	f.streamRows(readingsHeader, slices.Concat(rows[:10], rows[11:]))
	requireNoError(t, f.updateHistory(t.Context(), f.now))
	if count := len(f.loadSeries(f.Readings).hours); count != 719-missingHourCount {
		t.Fatalf("%d hours are stored before the late reading, expected %d", count, 719-missingHourCount)
	}
	f.streamRows(readingsHeader, rows[10:11])
	return f
}

func TestLateReadingOfARegisterCompletesItsHours(t *testing.T) {
	t.Parallel()
	streamWithLateReading(t, readings.Options{}, 2).expectHours(719)
}

func TestLateReadingOfASparseRegisterChangesTwoHours(t *testing.T) {
	t.Parallel()
	streamWithLateReading(t, readings.Options{SparseChannels: []string{"all"}, IntervalMinutes: 60}, 0).expectHours(719)
}

// listSparseRows returns the readings of two registers that alternate within each day. The net import is always 1 kW.
func listSparseRows(dayCount int) []string {
	registers := map[string]float64{"day": 1000, "night": 500}
	return listRows(dayCount, 15*time.Minute, func(start time.Time) string {
		name := "night"
		if start.Hour() >= 9 && start.Hour() < 17 {
			name = "day"
		}
		registers[name] += 0.25
		return formatChannelRow(start.Add(15*time.Minute), name, registers[name])
	})
}

var sparseOptions = readings.Options{Values: readings.Cumulative, ImportChannels: []string{"day", "night"}, SparseChannels: []string{"all"}, IntervalMinutes: 15}

func TestLateAndRepeatedSparseReadingsGiveTheHoursOfTheOrderedRows(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		f, rows, random := newSpoolFixture(t, sparseOptions), listSparseRows(16), rand.New(rand.NewPCG(seed, 1))
		f.spool.LogSize, f.spool.MaxRepairSize = 4096, 8*4096 // A repair holds half of the rows.
		var late []string
		for dayIndex := range 16 {
			batch := slices.Clone(rows[96*dayIndex:][:96])
			if dayIndex >= 4 {
				batch = slices.Insert(batch, random.IntN(96), rows[96+random.IntN(96*(dayIndex-1))])
			}
			if index := random.IntN(90); dayIndex >= 2 && dayIndex < 8 {
				late = append(late, batch[index:index+3]...)
				batch = slices.Delete(batch, index, index+3)
			} else if dayIndex >= 10 {
				batch, late = slices.Insert(batch, index, late[:3]...), late[3:]
			}
			f.streamRows(channelRowsHeader, batch)
			requireNoError(t, f.updateHistory(t.Context(), f.now))
		}
		for range 2 {
			f.expectHours(16*24 - 2) // Each register's first change is unknown.
			f.restartWorker()
			f.spool.LogSize, f.spool.MaxRepairSize = 4096, 8*4096
		}
	}
}

func TestLateReadingFarFromItsSparseNeighborsCounts(t *testing.T) {
	t.Parallel()
	f, start := newSegmentedFixture(t, sparseOptions), midnight.AddDate(0, 0, -20)
	f.spool.MaxRepairSize = 7 * f.spool.LogSize
	rows := listRows(20, 15*time.Minute, func(rowStart time.Time) string {
		return formatChannelRow(rowStart, "night", 500+rowStart.Sub(start).Hours())
	})
	formatDayRow := func(rowIndex int, kWh float64) []string {
		return []string{formatChannelRow(start.Add(time.Duration(rowIndex)*15*time.Minute), "day", kWh)}
	}
	f.streamRows(channelRowsHeader, slices.Concat(formatDayRow(0, 1000), rows[:1400], formatDayRow(1400, 1002), rows[1400:]))
	f.expectHours(479, 3)
	f.streamRows(channelRowsHeader, formatDayRow(700, 1001))
	f.expectHours(479, 2, 2)
}

func TestIsolatedRowsBeforeAnotherHeaderCount(t *testing.T) {
	t.Parallel()
	f, rows := newSpoolFixture(t, readings.Options{IntervalMinutes: 60}), listRows(5, time.Hour, func(start time.Time) string { return formatRow(start, 1) })
	f.streamRows(readingsHeader, slices.Concat(rows[:24], rows[96:99]))
	f.expectHours(24)
	f.streamRows("Second logger\n"+readingsHeader, rows[99:])
	f.expectHours(48)
}
