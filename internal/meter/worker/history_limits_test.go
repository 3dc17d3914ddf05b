package worker

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/meter/store"
)

func TestKnownIssueCorrectionsWithoutFinerRowsCountAsLongerIntervals(t *testing.T) {
	t.Parallel()
	f, start := newHomeFixture(t), midnight.AddDate(0, 0, -1)
	f.replaceRows(readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
	f.replaceRows(readingsHeader, listRows(1, time.Hour, func(rowStart time.Time) string { return formatRow(rowStart, 0.5) })[12:])
	if kWh := f.getKWh(start.Add(18 * time.Hour)); kWh != 0.5 {
		t.Errorf("the hour has %v kWh, expected the 0.5 of its first quarter", kWh)
	}
}

// upgradeToRegina stores two days from start on in Mexico City, without the offsets that format 1 lacks, and restarts in Regina.
// Mexico City had daylight saving time until 30 October 2022, and Regina had none.
func upgradeToRegina(t *testing.T, start time.Time) *homeFixture {
	f := newHomeFixture(t)
	var rows []string
	for _, r := range listReadings(start, start.AddDate(0, 0, 2), time.Hour) {
		rows = append(rows, formatRow(r.Start, 1))
	}
	f.selectZone("America/Mexico_City")
	f.replaceRows(readingsHeader, rows)
	f.history.series[0].offsets = nil
	requireNoError(t, store.Save(store.Directory(f.StateDirectory), historyName, &f.history.history))
	f.selectZone("America/Regina")
	f.replaceRows(readingsHeader, nil)
	return f
}

func TestKnownIssueZoneChangeAtTheUpgradeKeepsEarlierOffsets(t *testing.T) {
	t.Parallel()
	upgradeToRegina(t, time.Date(2022, time.October, 29, 0, 0, 0, 0, time.UTC)).expectHours(47)
}

// The owner deletes two days of wrong rows. The file equals an old copy that the logger has continued.
func TestKnownIssueDaysOfDeletedRowsStayInTheHistory(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(5, time.Hour, func(rowStart time.Time) string { return formatRow(rowStart, 1) })
	f.Readings.IntervalMinutes = 60
	f.restartWorker()
	f.replaceRows(readingsHeader, rows)
	f.expectHours(len(rows))
	f.replaceRows(readingsHeader, slices.Concat(rows[:24], rows[72:]))
	f.expectHours(len(rows))
}
