package worker

import (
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

// The step of a sparse register may start in any earlier segment.
func TestKnownIssueLateReadingOfASparseRegisterIsIgnored(t *testing.T) {
	t.Parallel()
	streamWithLateReading(t, readings.Options{SparseChannels: []string{"all"}, IntervalMinutes: 60}, 0).expectHours(719, 0, 2)
}

func TestKnownIssueIsolatedRowsBeforeAnotherHeaderAreSkipped(t *testing.T) {
	t.Parallel()
	f, rows := newSpoolFixture(t, readings.Options{IntervalMinutes: 60}), listRows(5, time.Hour, func(start time.Time) string { return formatRow(start, 1) })
	f.streamRows(readingsHeader, slices.Concat(rows[:24], rows[96:99]))
	f.streamRows("Second logger\n"+readingsHeader, rows[99:])
	f.expectHours(48 - 3)
}

func TestKnownIssueUnreadIntervalsWaitWhileTheSourceIsAStream(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	f.addReadings(time.Hour, listReadings(midnight.AddDate(0, 0, -2), midnight.AddDate(0, 0, -1), time.Hour)...)
	f.streamRows(readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
	f.expectHours(24)
	f.addReadings(time.Hour)
	f.expectHours(48)
}

// Mexico City had daylight saving time until 2022, and Regina had none.
func TestKnownIssueZonesWithTheSameOffsetsIn2025ShareAHistory(t *testing.T) {
	var settingsIDs []string
	for _, name := range []string{"America/Mexico_City", "America/Regina"} {
		zone, err := time.LoadLocation(name)
		requireNoError(t, err)
		settingsIDs = append(settingsIDs, ComputeSettingsID(readings.Options{TimeZone: zone}))
	}
	if settingsIDs[0] != settingsIDs[1] {
		t.Errorf("the IDs are %q, expected equal ones", settingsIDs)
	}
}
