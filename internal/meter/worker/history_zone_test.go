package worker

import (
	"regexp"
	"strings"
	"testing"
	"time"
)

// selectZone restarts the worker in the zone with name.
func (f *homeFixture) selectZone(name string) {
	zone, err := time.LoadLocation(name)
	requireNoError(f.t, err)
	f.Readings.TimeZone = zone
	f.restartWorker()
}

func TestLastRowsOfAnotherZoneAreNotJoined(t *testing.T) {
	t.Parallel()
	f, start := newHomeFixture(t), time.Date(2022, time.June, 1, 0, 0, 0, 0, time.UTC)
	for index, name := range []string{"America/Mexico_City", "America/Regina"} {
		f.selectZone(name)
		var rows []string
		for _, r := range listReadings(start.AddDate(0, 0, index), start.AddDate(0, 0, index+1), time.Hour) {
			rows = append(rows, formatRow(r.Start, 1))
		}
		f.replaceRows(readingsHeader, rows)
		f.expectHours(24)
	}
}

func TestZoneChangeAtTheUpgradeUsesTheLastOffset(t *testing.T) {
	t.Parallel()
	f := upgradeToRegina(t, time.Date(2022, time.June, 1, 0, 0, 0, 0, time.UTC))
	for _, step := range []struct {
		name      string
		hourCount int
	}{{"America/Regina", 0}, {"America/Regina", 0}, {"America/Mexico_City", 48}, {"America/Regina", 0}} {
		f.selectZone(step.name)
		f.expectHours(step.hourCount)
	}
}

// The last reading of format 1 may end after a clock change that follows the last stored hour.
func TestUpgradeInTheSameZoneKeepsEveryHour(t *testing.T) {
	zone, err := time.LoadLocation("Europe/Berlin")
	requireNoError(t, err)
	change := time.Date(2026, time.October, 25, 1, 0, 0, 0, time.UTC)
	for hourCount := -72; hourCount <= 2; hourCount++ {
		lastStart := change.Add(time.Duration(hourCount) * time.Hour).In(zone)
		for _, end := range []time.Time{lastStart.Add(time.Hour), change.Add(3 * time.Hour).In(zone)} {
			_, seconds := end.Zone()
			s := series{offsetSeconds: int32(seconds), hours: []storedHour{{hour: getClockHour(lastStart)}}}
			if _, shifted := s.splitByZone(zone, end); len(shifted) > 0 {
				t.Errorf("the hour of %v counts as shifted if the last reading ends at %v", lastStart, end)
			}
		}
	}
}

// Mexico City had daylight saving time until 30 October 2022, and Regina had none.
func TestHoursOfAZoneWithOtherOffsetsAreKeptButNotUsed(t *testing.T) {
	t.Parallel()
	f, change := newHomeFixture(t), time.Date(2022, time.October, 30, 7, 0, 0, 0, time.UTC)
	writeRows := func(start, end time.Time) {
		var rows []string
		for _, r := range listReadings(start, end, time.Hour) {
			rows = append(rows, formatRow(r.Start, 1))
		}
		f.replaceRows(readingsHeader, rows)
	}
	f.selectZone("America/Mexico_City")
	writeRows(change.AddDate(0, 0, -3), change.AddDate(0, 0, 1))
	writeRows(change.AddDate(0, 0, 1), change.AddDate(0, 0, 2))
	for _, step := range []struct {
		name      string
		hourCount int
	}{{"America/Regina", 47}, {"Mexico/General", 119}, {"America/Regina", 47}, {"America/Regina", 47}} {
		f.selectZone(step.name)
		f.expectHours(step.hourCount)
	}
	f.AdoptedSettingsID = regexp.MustCompile(`\S+$`).FindString(strings.Join(f.report.HistoryWarnings, ""))
	for range 2 {
		f.restartWorker()
		f.expectHours(119)
		f.AdoptedSettingsID = ""
	}
}
