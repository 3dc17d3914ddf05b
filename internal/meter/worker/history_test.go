package worker

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/readings"
)

func (f *homeFixture) restartWorker() { f.home = newHome(f.Options) }

// rotateFile advances the clock by a day, and replaces the file by that day's readings.
func (f *homeFixture) rotateFile() {
	f.now = f.now.AddDate(0, 0, 1)
	requireNoError(f.t, os.Rename(f.ReadingsPath, f.ReadingsPath+f.now.Format(time.DateOnly)))
	writeReadings(f.t, f.StateDirectory, f.now.Truncate(time.Hour), 1)
}

// expectDays refreshes the home, and compares the history's length in its forecast.
func (f *homeFixture) expectDays(expected int, problems ...string) *Report {
	f.t.Helper()
	report := f.expectProblems(problems...)
	content, err := os.ReadFile(f.ForecastPath)
	if requireNoError(f.t, err); report.HistoryDayCount != expected || !strings.HasSuffix(string(content), fmt.Sprintf(",%d,untrained\n", expected)) {
		f.t.Fatalf("the history has %d days, expected %d; the forecast:\n%.300s", report.HistoryDayCount, expected, content)
	}
	return report
}

// getKWh returns the value that a training would use for the hour at start.
func (f *homeFixture) getKWh(start time.Time) float64 {
	hourly := f.waitForReadings(f.t.Context())
	return float64(hourly.KWh[start.Sub(hourly.Start)/time.Hour])
}

func (f *homeFixture) countStoredHours() (count int) {
	var stored history
	_, err := store.Load(store.Directory(f.StateDirectory), historyName, &stored)
	requireNoError(f.t, err)
	for _, s := range stored.series {
		count += len(s.hours)
	}
	return count
}

func TestRotationAndRestartDoNotChangeTheForecast(t *testing.T) {
	t.Parallel()
	rotated, growing := newHomeFixture(t), newHomeFixture(t)
	rotated.expectDays(30)
	for day := range 3 {
		rotated.rotateFile()
		rotated.expectDays(31 + day)
		rotated.restartWorker()
		content, err := os.ReadFile(rotated.ReadingsPath)
		requireNoError(t, err)
		growing.appendRows(strings.TrimPrefix(string(content), readingsHeader))
	}
	requireNoError(t, errors.Join(os.Remove(rotated.ReadingsPath), os.Remove(rotated.ForecastPath)))
	rotated.expectDays(33, "readings_unreadable")
	growing.now = rotated.now
	growing.expectDays(33)
	today := midnight.AddDate(0, 0, 3)
	if actual, expected := fmt.Sprint(rotated.expectForecast(today, 48)), fmt.Sprint(growing.expectForecast(today, 48)); actual != expected {
		t.Errorf("the forecast is %.200s, expected %.200s", actual, expected)
	}
}

func TestCorrectionsReplaceOnlyTheirOwnHours(t *testing.T) {
	t.Parallel()
	f, corrected := newHomeFixture(t), midnight.AddDate(0, 0, -20)
	f.expectDays(30)
	f.rotateFile()
	f.appendRows(formatRow(corrected, 9), formatRow(corrected.Add(time.Hour), 9), formatRow(corrected.Add(10*time.Hour), 9), formatRow(corrected.Add(11*time.Hour), 9))
	for range 2 {
		if f.expectDays(31); f.getKWh(corrected) != 9 || f.countStoredHours() != 31*24 {
			t.Errorf("the hour has %v kWh and %d are stored, expected 9 and %d", f.getKWh(corrected), f.countStoredHours(), 31*24)
		}
		f.restartWorker()
	}
}

func TestHourThatTheFileVoidsLeavesTheHistory(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.now = f.now.Add(5 * time.Hour)
	f.appendRows(formatRow(midnight, 50))
	f.expectDays(30)
	writeReadings(t, f.StateDirectory, midnight, 29)
	f.expectDays(30)
	f.appendRows(formatRow(midnight.Add(2*time.Hour), 1), formatRow(midnight.Add(3*time.Hour), 1))
	if f.expectDays(30); !math.IsNaN(f.getKWh(midnight)) {
		t.Errorf("the hour has %v kWh, expected no value", f.getKWh(midnight))
	}
}

func TestHoursOfOtherSettingsAreKeptButNotUsed(t *testing.T) {
	t.Parallel()
	for _, changed := range []readings.Options{{TimeZone: time.FixedZone("", -6*3600)}, {Timestamps: readings.IntervalEnd}} {
		f := newHomeFixture(t)
		f.expectDays(30)
		f.rotateFile()
		firstID := ComputeSettingsID(f.Readings)
		for _, step := range []struct {
			options   readings.Options
			adoptedID string
			dayCount  int
		}{{changed, "", 1}, {readings.Options{}, "", 31}, {changed, firstID, 31}, {changed, "", 31}} {
			f.Readings, f.AdoptedSettingsID = step.options, step.adoptedID
			f.restartWorker()
			f.loadReadings(t.Context(), f.now)
			if isWarned := strings.Contains(fmt.Sprint(f.report.HistoryWarnings), "--adopt-history "+firstID); f.report.HistoryDayCount != step.dayCount || isWarned != (step.dayCount == 1) {
				t.Errorf("the report is %+v, expected %d days", f.report, step.dayCount)
			}
		}
	}
}

// A changed ID, as after the renaming of a field, would hide every meter's history.
func TestSettingsIDIsStable(t *testing.T) {
	t.Parallel()
	names := []string{"b", "a"}
	for _, name := range []string{"Europe/Zurich", "Europe/Berlin"} {
		zone, err := time.LoadLocation(name)
		requireNoError(t, err)
		id := ComputeSettingsID(readings.Options{
			TimeZone: zone, MeterID: "m", RecentDayCount: 9, ImportChannels: names, ExportChannels: names, IgnoredChannels: names, SparseChannels: names,
			MeterColumn: "m", DateColumn: "d", TimeColumn: "t", ChannelColumn: "c", ImportColumns: names, ExportColumns: names, IgnoredColumns: names,
			SkippedRows: names, Unit: "Wh", Values: "interval", Timestamps: "end", DateOrder: "dmy", DecimalMark: "comma", IntervalMinutes: 15,
		})
		if expected := "04b3b67ffb4c"; id != expected {
			t.Errorf("the ID in %s is %s, expected %s", name, id, expected)
		}
	}
}

func TestHistoryIsBoundedAndSurvivesAWrongYear(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	writeReadings(t, f.StateDirectory, midnight, 400)
	f.expectDays(400)
	f.now = f.now.AddDate(10, 0, 0)
	f.rotateFile()
	f.expectDays(1)
	f.now = midnight
	f.rotateFile()
	if f.expectDays(399); f.countStoredHours() != 400*24 {
		t.Errorf("%d hours are stored, expected %d", f.countStoredHours(), 400*24)
	}
}

func TestErasureOutlastsTheReadingsFileAndARunningWorker(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		f := newHomeFixture(t)
		f.ForecastPath = filepath.Join(t.TempDir(), "other.csv")
		f.expectDays(30)
		checkErased := func() {
			t.Helper()
			if _, err := os.Stat(f.ForecastPath); err == nil || f.countStoredHours() > 0 || f.waitForReadings(t.Context()) != nil {
				t.Fatalf("%d hours are stored and the forecast's error is %v, expected no hours, forecast or training data", f.countStoredHours(), err)
			}
		}
		requireNoError(t, EraseHistory(f.StateDirectory, f.now, time.Time{}))
		checkErased()
		f.history.isUnsaved = true // the worker was stopped before these writes
		requireNoError(t, errors.Join(f.history.saveHistory(f.Options), f.updateForecast(f.message.publication, f.now)))
		if isRestarted {
			f.restartWorker()
		}
		f.expectProblems("forecast_failed")
		checkErased()
		f.now = f.now.AddDate(0, 0, 2)
		writeReadings(t, f.StateDirectory, midnight.AddDate(0, 0, 2), 32)
		f.expectDays(2)
		requireNoError(t, EraseHistory(f.StateDirectory, f.now, midnight.AddDate(0, 0, -5)))
		f.expectDays(7)
	}
}

func TestDamagedHistoryIsReplacedAndALaterFormatIsKept(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	requireNoError(t, os.WriteFile(filepath.Join(f.StateDirectory, historyName), []byte("damaged"), 0o600))
	if report := f.expectDays(30); len(report.HistoryWarnings) != 1 || f.countStoredHours() != 30*24 {
		t.Errorf("the warnings are %q, expected one and a new history", report.HistoryWarnings)
	}
	requireNoError(t, store.Directory(f.StateDirectory).Save(historyName, []byte{2}))
	f.restartWorker()
	f.expectDays(30, "history_failed")
	if content, err := store.Directory(f.StateDirectory).Load(historyName); len(content) != 1 {
		t.Errorf("the history has %d bytes with error %v, expected no change", len(content), err)
	}
}

func TestModelStateFollowsTheWeightsAndTheStep(t *testing.T) {
	t.Parallel()
	r, err := recipe.New(8, 10, 0)
	requireNoError(t, err)
	set, err := models.Decode(r, optimizer.NewState(r, [32]byte{}).EncodeModels())
	requireNoError(t, err)
	for _, expected := range []string{"untrained untrained untrained", "training training trained"} {
		if states := classifyModels(set, 1) + " " + classifyModels(set, 10) + " " + classifyModels(set, 11); states != expected {
			t.Errorf("the states at steps 1, 10 and 11 are %q, expected %q", states, expected)
		}
		set.Models[0].Linear[len(set.Models[0].Linear)-1] = 1e-4
	}
}
