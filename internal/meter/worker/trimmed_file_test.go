package worker

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

const channelRowsHeader = "timestamp,channel,kwh\n"

func (f *homeFixture) replaceRows(header string, rows []string) {
	content := []byte(header + strings.Join(rows, ""))
	requireNoError(f.t, errors.Join(os.WriteFile(f.ReadingsPath+".new", content, 0o600), os.Rename(f.ReadingsPath+".new", f.ReadingsPath)))
	requireNoError(f.t, f.updateHistory(f.t.Context(), f.now))
}

func formatChannelRow(start time.Time, name string, kWh float64) string {
	return fmt.Sprintf("%s,%s,%.3f\n", start.Format(time.RFC3339), name, kWh)
}

func TestSlidingFileOfSparseRegistersLosesNoStoredHour(t *testing.T) {
	t.Parallel()
	f, registers := newHomeFixture(t), map[string]float64{"import": 1000, "export": 500}
	f.Readings = readings.Options{Values: readings.Cumulative, SparseChannels: []string{"all"}}
	f.restartWorker()
	rows := listRows(5, 5*time.Minute, func(start time.Time) string {
		name := "import"
		if minute := 60*start.Hour() + start.Minute(); minute >= 560 && minute < 980 {
			name = "export"
		}
		registers[name] += 0.1
		return formatChannelRow(start, name, registers[name])
	})
	var earlier []storedHour
	for end := 2 * 288; end <= len(rows); end += 72 {
		f.replaceRows(channelRowsHeader, rows[end-2*288:end])
		hours := f.loadSeries(f.Readings).hours
		for _, stored := range earlier {
			if _, isFound := findHour(hours, stored.hour); !isFound {
				t.Errorf("the file that ends at row %d has removed the hour of %v", end, stored.hour.getStart(midnight.Location()))
			}
		}
		earlier = hours
	}
}

func TestRowWithoutItsTrimmedSparseNeighborReplacesNoHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings = readings.Options{ImportChannels: []string{"car", "house"}, SparseChannels: []string{"car"}, IntervalMinutes: 60}
	f.restartWorker()
	var rows []string
	for _, r := range listReadings(midnight.AddDate(0, 0, -2), midnight, time.Hour) {
		rows = append(rows, formatChannelRow(r.Start, "car", 0.75), formatChannelRow(r.Start, "house", 0.25))
	}
	for index := range 20 {
		f.replaceRows(channelRowsHeader, rows[index:])
		f.expectHours(48)
	}
	f.replaceRows(channelRowsHeader, slices.Concat(rows[20:], rows[3:4]))
	f.expectHours(48)
}

func TestLateRowInARotatedFileRemovesNoHour(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(4, 15*time.Minute, formatQuarterHour)
	f.replaceRows(readingsHeader, rows[:2*96])
	f.replaceRows(readingsHeader, slices.Concat(rows[2*96:], rows[8:10], rows[50:51]))
	f.expectHours(4 * 24)
}

func TestRegularCorrectionsInARotatedFileReplaceNoHour(t *testing.T) {
	t.Parallel()
	rows, start := listRows(4, 15*time.Minute, formatQuarterHour), midnight.AddDate(0, 0, -4)
	var corrections []string
	for _, r := range listReadings(start.Add(time.Hour), start.Add(12*time.Hour), time.Hour) {
		corrections = append(corrections, formatRow(r.Start, 0.3))
	}
	for _, files := range [][][]string{{slices.Concat(rows[192:], corrections)}, {slices.Concat(corrections, rows[192:])}, {corrections, slices.Concat(corrections, rows[192:])}} {
		f := newHomeFixture(t)
		f.replaceRows(readingsHeader, rows[:192])
		f.restartWorker()
		for _, file := range files {
			f.replaceRows(readingsHeader, file)
		}
		if f.expectHours(96); !strings.Contains(fmt.Sprint(f.report.ReadingsWarnings), "is kept") {
			t.Errorf("the warnings are %q, expected one about the kept hours", f.report.ReadingsWarnings)
		}
	}
}

func TestHourlyRowsReplaceTheirOwnHoursAndThoseOfAWholeExport(t *testing.T) {
	t.Parallel()
	f, hourly := newHomeFixture(t), listRows(2, time.Hour, func(start time.Time) string { return formatRow(start, 1) })
	quarters := listRows(1, 15*time.Minute, formatQuarterHour)
	f.replaceRows(readingsHeader, slices.Concat(hourly[:24], quarters))
	hourly[5], hourly[30] = formatRow(midnight.Add(-43*time.Hour), 3), formatRow(midnight.Add(-18*time.Hour), 4)
	f.replaceRows(readingsHeader, slices.Concat(hourly[:24], quarters))
	f.expectHours(48, 3)
	f.replaceRows(readingsHeader, hourly)
	f.expectHours(48, 3, 4)
}

func TestLateSparseReadingInARotatedFileReplacesNoHour(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listSparseRows(4)
	f.Readings = sparseOptions
	f.restartWorker()
	f.replaceRows(channelRowsHeader, rows[:3*96])
	f.replaceRows(channelRowsHeader, slices.Concat(rows[2*96+44:], rows[2*96+20:][:1]))
	f.expectHours(4*24 - 2)
}

func TestChannelsFromBeforeAnErasureAreForgotten(t *testing.T) {
	t.Parallel()
	f, moveTime := newHomeFixture(t), midnight.AddDate(0, 0, -2)
	f.Readings = readings.Options{ImportChannels: []string{"house", "wallbox"}}
	f.restartWorker()
	rows := listRows(4, time.Hour, func(start time.Time) string {
		if start.Before(moveTime) {
			return formatChannelRow(start, "house", 0.5) + formatChannelRow(start, "wallbox", float64(start.Hour()%5))
		}
		return formatChannelRow(start, "house", 1)
	})
	requireNoError(t, EraseHistory(f.StateDirectory, f.now, moveTime))
	for _, step := range []struct{ startIndex, endIndex, hourCount int }{{0, 48, 0}, {0, 72, 24}, {48, 96, 48}} {
		f.replaceRows(channelRowsHeader, rows[step.startIndex:step.endIndex])
		if f.expectHours(step.hourCount); strings.Contains(fmt.Sprint(f.loadSeries(f.Readings).channels), "wallbox") {
			t.Errorf("the rows %v have stored the erased channel", step)
		}
	}
}
