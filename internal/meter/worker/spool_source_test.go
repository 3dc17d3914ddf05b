package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/store"
)

func newSpoolFixture(t *testing.T, options readings.Options) *homeFixture {
	f := newHomeFixture(t)
	f.ReadingsPath, f.Readings = spool.GetPath(f.StateDirectory), options
	f.restartWorker()
	return f
}

func (f *homeFixture) loadSeries(options readings.Options) series {
	var stored history
	_, err := store.Load(store.Directory(f.StateDirectory), historyName, &stored)
	requireNoError(f.t, err)
	return stored.removeSeries(ComputeSettingsID(options))
}

func (f *homeFixture) appendToStream(header, rows string) error {
	return f.spool.AppendRows(f.t.Context(), spool.Settings{ID: ComputeSettingsID(f.Readings), Options: &f.Readings}, []byte(header), []byte(rows))
}

// streamRows appends rows in batches, as the spooler does.
func (f *homeFixture) streamRows(header string, rows []string) {
	for batch := range slices.Chunk(rows, int(f.spool.LogSize/256)) {
		requireNoError(f.t, f.appendToStream(header, strings.Join(batch, "")))
	}
}

func (f *homeFixture) addReadings(interval time.Duration, added ...spool.Reading) {
	f.t.Helper()
	requireNoError(f.t, f.spool.AddReadings(f.t.Context(), spool.Batch{
		Readings: added, Interval: interval, Now: f.now, FindFirstStart: func() time.Time { return LoadFirstStart(f.StateDirectory, f.Readings.TimeZone) },
	}))
}

// listReadings returns readings of 1 kW.
func listReadings(start, end time.Time, interval time.Duration) (list []spool.Reading) {
	for ; start.Before(end); start = start.Add(interval) {
		list = append(list, spool.Reading{Start: start, KWh: interval.Hours()})
	}
	return list
}

// listRows returns a row for each step of dayCount days before midnight.
func listRows(dayCount int, step time.Duration, formatRow func(start time.Time) string) (rows []string) {
	for _, r := range listReadings(midnight.AddDate(0, 0, -dayCount), midnight, step) {
		rows = append(rows, formatRow(r.Start))
	}
	return rows
}

// expectHours refreshes the history, whose current series must have hourCount hours of 1 kWh, apart from exceptions.
func (f *homeFixture) expectHours(hourCount int, exceptions ...float32) {
	f.t.Helper()
	requireNoError(f.t, f.updateHistory(f.t.Context(), f.now))
	var others []float32
	hours := f.loadSeries(f.Readings).hours
	for _, stored := range hours {
		if math.Abs(float64(stored.kWh)-1) > 1e-3 {
			others = append(others, stored.kWh)
		}
	}
	if len(hours) != hourCount || !slices.Equal(others, exceptions) {
		f.t.Fatalf("%d hours are stored, with the exceptions %.20v; expected %d and %v; the report is %+v", len(hours), others[:min(len(others), 20)], hourCount, exceptions, f.report)
	}
}

func (f *homeFixture) listSegments(suffix string) []string {
	paths, err := filepath.Glob(filepath.Join(f.spool.Directory, "0*"+suffix))
	requireNoError(f.t, err)
	return paths
}

func TestEveryAddedIntervalOfAYearCanBeCorrectedOrAddedLate(t *testing.T) {
	t.Parallel()
	f, interval := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()}), 3*time.Minute
	year := listReadings(midnight.AddDate(0, 0, -365), midnight, interval)
	corrected, late := year[0], year[len(year)/2]
	year = slices.Delete(year, len(year)/2, len(year)/2+1)
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(year), func(i, j int) { year[i], year[j] = year[j], year[i] })
	for range 2 {
		f.addReadings(interval, year...)
		f.expectHours(365*24 - 1)
	}
	corrected.KWh += 2
	f.addReadings(interval, late, corrected)
	f.expectHours(365*24, 3)
}

func TestHourWithEverySecondShortIntervalIsMissing(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	f.addReadings(2*time.Minute, slices.DeleteFunc(listReadings(midnight.Add(-6*time.Hour), midnight, 2*time.Minute), func(r spool.Reading) bool {
		return r.Start.Hour() == 19 && r.Start.Minute() == 0 || r.Start.Hour() == 21 && r.Start.Minute()%4 == 2
	})...)
	f.expectHours(4)
}

func TestHoursThatAClockChangeShortensAreMissing(t *testing.T) {
	t.Parallel()
	for name, hourCount := range map[string]int{"Australia/Lord_Howe": 47, "Pacific/Chatham": 46, "Europe/Berlin": 47} {
		zone, err := time.LoadLocation(name)
		requireNoError(t, err)
		_, change := time.Date(2025, time.July, 1, 0, 0, 0, 0, zone).ZoneBounds()
		if name == "Europe/Berlin" {
			_, change = time.Date(2026, time.January, 1, 0, 0, 0, 0, zone).ZoneBounds()
		}
		f, start := newSpoolFixture(t, readings.Options{TimeZone: zone}), time.Date(change.Year(), change.Month(), change.Day()-1, 0, 0, 0, 0, zone)
		f.addReadings(15*time.Minute, listReadings(start, start.AddDate(0, 0, 2), 15*time.Minute)...)
		f.expectHours(hourCount)
	}
}

func TestFutureReadingsDisplaceNoneAndAFullSpoolRefusesMore(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	f.spool.LogSize, f.spool.Capacity = 1000, 300<<10
	f.addReadings(time.Hour, listReadings(midnight.AddDate(0, 0, -2), midnight, time.Hour)...)
	f.addReadings(time.Hour, listReadings(midnight.AddDate(1, 0, 0), midnight.AddDate(3, 0, 0), time.Hour)...)
	batch := spool.Batch{Readings: listReadings(midnight.AddDate(3, 0, 0), midnight.AddDate(5, 0, 0), time.Hour), Interval: time.Hour, Now: f.now, FindFirstStart: func() time.Time { return time.Time{} }}
	if err := f.spool.AddReadings(t.Context(), batch); !errors.Is(err, spool.ErrFull) {
		t.Errorf("the error is %v, expected %v", err, spool.ErrFull)
	}
	f.expectHours(48)
	f.now = midnight.AddDate(3, 0, 0) // Now the table may drop all but the last 400 days.
	f.addReadings(time.Hour, batch.Readings[:200*24]...)
	f.expectHours(400 * 24)
}

func TestDamagedPageCostsOnlyItsIntervalsAndNoStoredHour(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	f.spool.LogSize = 1000
	f.addReadings(15*time.Minute, listReadings(midnight.AddDate(0, 0, -30), midnight, 15*time.Minute)...)
	f.expectHours(30 * 24)
	path := filepath.Join(f.spool.Directory, "intervals")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	content[5000] ^= 1
	requireNoError(t, os.WriteFile(path, content, 0o600))
	f.restartWorker()
	if f.expectHours(30 * 24); !strings.Contains(fmt.Sprint(f.report.ReadingsWarnings), "checksum") {
		t.Errorf("the warnings are %q, expected one about the checksum", f.report.ReadingsWarnings)
	}
	requireNoError(t, os.Remove(filepath.Join(f.StateDirectory, historyName)))
	f.restartWorker()
	f.expectHours(30*24 - 340/4)
}

func formatQuarterHour(start time.Time) string { return formatRow(start, 0.25) }

func TestLongStreamReachesTheHistoryBeforeItLeavesTheSpool(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location(), Unit: "kW"})
	f.streamRows("timestamp,value\n", listRows(120, time.Minute, func(start time.Time) string { return fmt.Sprintf("%d,1\n", start.Unix()) }))
	requireNoError(t, os.MkdirAll(filepath.Join(f.StateDirectory, historyName, "blocked"), 0o700))
	if err := f.updateHistory(t.Context(), f.now); err == nil || len(f.listSegments(".csv")) != 2 {
		t.Fatalf("the segments are %q after the error %v, expected two and an error", f.listSegments(".csv"), err)
	}
	requireNoError(t, os.RemoveAll(filepath.Join(f.StateDirectory, historyName)))
	if f.expectHours(120 * 24); len(f.listSegments(".csv")) != 1 {
		t.Errorf("the segments are %q, expected one", f.listSegments(".csv"))
	}
}

func TestShuffledStreamLosesNoStoredHour(t *testing.T) {
	t.Parallel()
	f, rows := newSpoolFixture(t, readings.Options{}), listRows(10, 15*time.Minute, formatQuarterHour)
	f.spool.LogSize = 4096
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	f.streamRows(readingsHeader, rows)
	f.expectHours(240)
	f.now = f.now.Add(time.Hour)
	f.streamRows(readingsHeader, []string{formatQuarterHour(midnight)})
	f.expectHours(240)
}

func TestUnreadRowsOfOtherSettingsAreReadWithThoseAndCanBeAdopted(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{Unit: "kWh"})
	f.streamRows("timestamp,value\n", listRows(3, 15*time.Minute, formatQuarterHour)[:2*96])
	firstID := ComputeSettingsID(f.Readings)
	f.Readings.Unit = "Wh"
	f.restartWorker()
	f.expectHours(0)
	f.streamRows("timestamp,value\n", listRows(1, 15*time.Minute, func(start time.Time) string { return formatRow(start, 250) }))
	if f.expectHours(24); !strings.Contains(fmt.Sprint(f.report.HistoryWarnings), firstID) || len(f.listSegments(".merged")) != 1 {
		t.Errorf("the warnings are %q and the kept files %q, expected an offer to adopt and one file", f.report.HistoryWarnings, f.listSegments(".merged"))
	}
	f.AdoptedSettingsID = firstID
	f.restartWorker()
	f.expectHours(72)
}

func TestRowsThatTheirSettingsCannotReadWaitForTheCorrection(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{})
	f.spool.LogSize, f.spool.Capacity = 2048, 8192
	var err error
	rows := listRows(10, 15*time.Minute, func(start time.Time) string { return start.Format(time.DateTime) + ",0.25\n" })
	hourCount := 0
	for ; err == nil; hourCount++ {
		err = f.appendToStream(readingsHeader, strings.Join(rows[4*hourCount:][:4], ""))
	}
	if f.expectHours(0); !errors.Is(err, spool.ErrFull) || !strings.Contains(f.report.ReadingsError, "--time-zone") || !strings.Contains(f.report.ReadingsError, "limit") {
		t.Fatalf("the append fails with %v and the report is %+v, expected a full spool and its cause", err, f.report)
	}
	f.Readings.TimeZone = midnight.Location()
	f.restartWorker()
	f.spool.LogSize, f.spool.Capacity = 2048, 8192
	f.expectHours(hourCount - 1)
	requireNoError(t, f.appendToStream(readingsHeader, strings.Join(rows[4*(hourCount-1):], "")))
	f.expectHours(240)
}

func TestStreamKeepsItsRowsWhileTheClockIsBehind(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{})
	f.spool.LogSize, f.now = 2048, midnight.AddDate(0, 0, -9).Add(-time.Hour)
	f.streamRows(readingsHeader, listRows(10, 15*time.Minute, formatQuarterHour))
	f.expectHours(24)
	f.now = midnight
	f.expectHours(240)
}

func TestStreamKeepsTheDateOrderThatItHasShown(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	rows := listRows(20, 15*time.Minute, func(start time.Time) string { return start.Format("01/02/2006 15:04") + ",0.25\n" })
	for dayIndex := range 20 {
		f.spool.LogSize = 2048
		f.streamRows(readingsHeader, rows[96*dayIndex:][:96])
		f.expectHours(24 * (dayIndex + 1))
		f.restartWorker()
	}
}

func TestFaultyValueInAStreamRemovesItsHour(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{})
	f.streamRows(readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
	f.expectHours(24)
	f.streamRows(readingsHeader, []string{formatRow(midnight.Add(-5*time.Hour), 65535)})
	f.expectHours(23)
}

func TestLateRowOfAStreamChangesItsHour(t *testing.T) {
	t.Parallel()
	f, first := newSpoolFixture(t, readings.Options{ImportChannels: []string{"car", "house"}, SparseChannels: []string{"car"}}), midnight.AddDate(0, 0, -10)
	f.spool.LogSize = 4096
	f.streamRows(channelRowsHeader, listRows(10, 15*time.Minute, func(start time.Time) string {
		if start.Equal(first.AddDate(0, 0, 2).Add(45 * time.Minute)) {
			return ""
		}
		return formatChannelRow(start, "car", 0.125) + formatChannelRow(start, "house", 0.125)
	}))
	f.expectHours(239)
	f.streamRows(channelRowsHeader, []string{
		formatChannelRow(first.Add(time.Hour), "house", 2.125), formatChannelRow(first.AddDate(0, 0, 2).Add(45*time.Minute), "house", 0.25),
	})
	for range 2 {
		f.expectHours(240, 3)
		f.restartWorker()
	}
}

func TestMergedSegmentsLeaveWithTheirHoursOrWhenThereIsNoRoom(t *testing.T) {
	t.Parallel()
	for capacity, maxSize := range map[int64]int64{1 << 20: 460 * 24 * 31, 100 << 10: 120 << 10} {
		f := newSpoolFixture(t, readings.Options{})
		f.spool.LogSize, f.spool.Capacity = 16<<10, capacity
		for rows := range slices.Chunk(listRows(600, time.Hour, func(start time.Time) string { return formatRow(start, 1) }), 1000) {
			f.streamRows(readingsHeader, rows)
			requireNoError(t, f.updateHistory(t.Context(), f.now))
		}
		f.expectHours(400 * 24)
		if size := int64(len(f.listSegments(".merged"))) * f.spool.LogSize; size > maxSize || size < maxSize/2 {
			t.Errorf("the merged segments have about %d bytes, expected at most %d and at least half of that", size, maxSize)
		}
	}
}

func TestReadingsFromBeforeAnErasureAreNotStoredAgain(t *testing.T) {
	t.Parallel()
	f, day := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()}), listReadings(midnight.AddDate(0, 0, -1), midnight, time.Hour)
	f.addReadings(time.Hour, day...)
	f.expectHours(24)
	requireNoError(t, f.spool.EraseRows(t.Context(), func() error { return EraseHistory(f.StateDirectory, midnight.Add(-90*time.Minute), time.Time{}) }))
	if _, err := f.spool.OpenView(t.Context()); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the spool opens with error %v, expected none to exist", err)
	}
	f.addReadings(time.Hour, day...)
	content, err := os.ReadFile(f.ReadingsPath)
	if f.expectHours(1); strings.Count(string(content), "Z,") != 1 {
		t.Errorf("the log is %q with error %v, expected one row", content, err)
	}
}
