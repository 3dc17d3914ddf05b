package worker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
)

func TestFileWithoutAHeaderContinuesUnderTheLastOne(t *testing.T) {
	t.Parallel()
	rows := listRows(3, 15*time.Minute, func(start time.Time) string { return start.UTC().Format(wallClockLayout) + ";250,0\n" })
	for _, prefix := range []string{"", strings.Repeat("\x00", 2<<20), "5;250,0\n"} {
		f := newHomeFixture(t)
		f.selectZone("America/Phoenix")
		f.replaceRows("All times are in UTC\r\ntimestamp;import_wh\r\n", rows[:97])
		f.replaceRows("", nil)
		f.replaceRows(prefix, rows[97:200])
		f.restartWorker()
		f.replaceRows(prefix, rows[200:])
		f.expectHours(72)
		if last := f.history.series[0].hours[71].hour; last != getClockHour(midnight)-1 {
			t.Errorf("the last hour is %v, expected the one before midnight", last.getStart(time.UTC))
		}
		if warnings := strings.Join(f.report.ReadingsWarnings, "\n"); strings.Contains(warnings, "line 1: the row is skipped") != strings.HasPrefix(prefix, "5") {
			t.Errorf("the warnings are %q, expected one for line 1 only if that is torn", warnings)
		}
	}
}

func TestTornFirstLineCostsOnlyItsOwnHour(t *testing.T) {
	t.Parallel()
	for header, layout := range map[string]string{
		readingsHeader: "02.01.2006 15:04", "channel,timestamp,kwh\n": "import," + wallClockLayout, "meter_id,timestamp,kwh\n": "home," + wallClockLayout,
	} {
		var rows []string
		for _, r := range listReadings(time.Date(2022, time.May, 1, 0, 0, 0, 0, time.UTC), time.Date(2022, time.May, 27, 0, 0, 0, 0, time.UTC), time.Hour) {
			rows = append(rows, r.Start.Format(layout)+",1\n")
		}
		for _, tornSize := range []int{0, 1, 3, 9} {
			f := newHomeFixture(t)
			f.selectZone("UTC")
			f.replaceRows(header, rows[:590])
			f.replaceRows(rows[590][tornSize:], rows[591:])
			f.expectHours(len(rows) - min(tornSize, 1))
		}
	}
}

func TestLastRowOfTheNinthIsNotTorn(t *testing.T) {
	t.Parallel()
	var rows []string
	for _, r := range listReadings(time.Date(2022, time.May, 1, 0, 0, 0, 0, time.UTC), time.Date(2022, time.May, 27, 0, 0, 0, 0, time.UTC), time.Hour) {
		rows = append(rows, r.Start.Format("2.1.2006 15:04")+",1\n")
	}
	for day, tornSize := range map[int]int{9: 0, 19: 1} {
		f, index := newHomeFixture(t), day*24-1
		f.selectZone("UTC")
		f.replaceRows(readingsHeader, rows[:index])
		f.replaceRows(rows[index][tornSize:], rows[index+1:])
		f.expectHours(len(rows) - tornSize)
	}
}

func TestMessageBetweenRowsIsNoHeader(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(3, 15*time.Minute, formatQuarterHour)
	f.replaceRows(readingsHeader, rows[:96])
	f.replaceRows("", slices.Insert(slices.Clone(rows[96:144]), 8, "connection lost, retrying\n"))
	f.replaceRows("connection lost; retrying\n", rows[144:192])
	f.replaceRows("", rows[192:])
	f.expectHours(72)
}

func TestRowsAboveARepeatedHeaderAreNoTitles(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(3, 15*time.Minute, formatQuarterHour)
	f.replaceRows(readingsHeader, rows[:96])
	f.replaceRows(strings.Join(rows[96:104], "")+readingsHeader, rows[104:192])
	f.replaceRows(strings.Join(rows[192:200], "")+readingsHeader, rows[200:])
	f.expectHours(72)
}

func TestTitleWithATimestampIsNoRow(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(2, time.Hour, func(start time.Time) string { return formatRow(start, 1) })
	f.replaceRows(formatRow(midnight.Add(-49*time.Hour), 24)+readingsHeader, rows[:24])
	f.replaceRows(formatRow(midnight.Add(-25*time.Hour), 24)+readingsHeader, rows[24:])
	f.expectHours(48)
}

func TestOutdatedHeaderIsNotUsed(t *testing.T) {
	t.Parallel()
	rows := listRows(3, 15*time.Minute, formatQuarterHour)
	for name, change := range map[string]func(*homeFixture){
		"unreadable header":   func(f *homeFixture) { f.replaceRows("first,second\n", rows[96:192]) },
		"header without rows": func(f *homeFixture) { f.replaceRows("timestamp,value\n", nil) },
		"second header":       func(f *homeFixture) { f.replaceRows(strings.Join(rows[:96], "")+"timestamp,kw\n", rows[96:192]) },
		"other path": func(f *homeFixture) {
			f.ReadingsPath += "2"
			f.restartWorker()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newHomeFixture(t)
			f.replaceRows(readingsHeader, rows[:96])
			change(f)
			f.replaceRows("", rows[192:])
			f.restartWorker()
			if f.expectHours(24); f.report.ReadingsError == "" {
				t.Error("the report has no error")
			}
		})
	}
}

func TestHeaderOfTimestampsIsNotReused(t *testing.T) {
	t.Parallel()
	f, header := newHomeFixture(t), "channel"
	for _, r := range listReadings(midnight.AddDate(0, 0, -1), midnight, time.Hour) {
		header += "," + r.Start.Format(time.RFC3339)
	}
	f.Readings = readings.Options{Unit: "kWh"}
	f.restartWorker()
	f.replaceRows(header+"\n", []string{"import" + strings.Repeat(",1", 24) + "\n"})
	f.replaceRows("", []string{"import" + strings.Repeat(",2", 24) + "\n"})
	f.expectHours(24)
}

func TestFileWithoutAHeaderIsReadAfterAnErasure(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f, rows := newHomeFixture(t), listRows(3, 15*time.Minute, formatQuarterHour)
		f.replaceRows(readingsHeader, rows[:96])
		f.replaceRows("", rows[96:192])
		if requireNoError(t, EraseHistory(f.StateDirectory, f.now, midnight.AddDate(0, 0, -1))); isRestarted {
			f.restartWorker()
		}
		f.replaceRows("", rows[96:240])
		f.restartWorker()
		f.replaceRows("", rows[96:])
		f.expectHours(24)
	}
}

// The right result is the 24 hours of the last day.
func TestKnownIssueErasureForgetsAHeaderWithTitles(t *testing.T) {
	t.Parallel()
	f, rows := newHomeFixture(t), listRows(3, 15*time.Minute, formatQuarterHour)
	f.replaceRows("Customer: Occupant\n"+readingsHeader, rows[:96])
	f.replaceRows("", rows[96:])
	f.expectHours(72)
	requireNoError(t, EraseHistory(f.StateDirectory, f.now, midnight.AddDate(0, 0, -1)))
	if f.replaceRows("", rows[96:]); !strings.Contains(f.report.ReadingsError, "no header row") {
		t.Errorf("the error is %q, expected the known lack of a header", f.report.ReadingsError)
	}
	f.replaceRows(readingsHeader, rows[96:])
	f.expectHours(24)
}

func TestErasureRemovesTheStoredHeader(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.replaceRows("Customer: Occupant\n"+readingsHeader, listRows(1, 15*time.Minute, formatQuarterHour))
	f.replaceRows("", nil)
	hasTitle := func() bool {
		content, _ := os.ReadFile(filepath.Join(f.StateDirectory, "history-header"))
		return strings.Contains(string(content), "Occupant")
	}
	if !hasTitle() {
		t.Fatal("the title is not stored")
	}
	if requireNoError(t, EraseHistory(f.StateDirectory, f.now, time.Time{})); hasTitle() {
		t.Error("the erasure has left the title")
	}
	if f.replaceRows("", nil); hasTitle() {
		t.Error("the worker has stored the title again")
	}
}
