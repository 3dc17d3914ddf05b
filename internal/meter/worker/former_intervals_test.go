package worker

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestUnreadIntervalsCountAfterAChangeOfTheSource(t *testing.T) {
	t.Parallel()
	for _, isFile := range []bool{false, true} {
		for _, futureDuration := range []time.Duration{0, time.Hour} {
			f, start, future := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()}), midnight.AddDate(0, 0, -2), midnight.AddDate(1, 0, 0)
			f.spool.LogSize = 1024
			f.addReadings(time.Hour, append(listReadings(start, start.AddDate(0, 0, 1), time.Hour), listReadings(future, future.Add(futureDuration), time.Hour)...)...)
			writeRows := f.streamRows
			if isFile {
				f.ReadingsPath, writeRows = filepath.Join(f.StateDirectory, "home.csv"), f.replaceRows
				f.restartWorker()
			}
			writeRows(readingsHeader, []string{formatRow(start.Add(22*time.Hour), 3), formatRow(start.Add(23*time.Hour), 1)})
			f.expectHours(24, 3)
			writeRows("Second logger\n"+readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
			for range 2 { // The correction has left its source, and stays.
				f.expectHours(48, 3)
				f.restartWorker()
			}
		}
	}
}

func TestFormerIntervalsWaitForATimeZone(t *testing.T) {
	t.Parallel()
	f := newSpoolFixture(t, readings.Options{TimeZone: midnight.Location()})
	f.addReadings(time.Hour, listReadings(midnight.AddDate(0, 0, -2), midnight.AddDate(0, 0, -1), time.Hour)...)
	for _, step := range []struct {
		zone      *time.Location
		hourCount int
	}{{nil, 24}, {midnight.Location(), 48}} {
		f.Readings.TimeZone = step.zone
		f.restartWorker()
		f.streamRows(readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
		if f.expectHours(step.hourCount); strings.Contains(fmt.Sprint(f.report.HistoryWarnings), "--time-zone") != (step.zone == nil) {
			t.Errorf("the warnings in the zone %v are %q", step.zone, f.report.HistoryWarnings)
		}
	}
}
