package worker

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/store"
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
	const hourCount = 31 * 24 // Two of the new rows precede a gap, so their length is unknown, and their stored hours stay.
	for range 2 {
		if f.expectDays(31); f.getKWh(corrected) != 9 || f.countStoredHours() != hourCount {
			t.Errorf("the hour has %v kWh and %d are stored, expected 9 and %d", f.getKWh(corrected), f.countStoredHours(), hourCount)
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
			var tail storedTail
			if _, err := store.Load(store.Directory(f.StateDirectory), tailName, &tail); err != nil || !reflect.ValueOf(tail.rows).IsZero() {
				t.Fatalf("the stored rows are %+v with error %v, expected none", tail.rows, err)
			}
			if _, err := os.Stat(f.ForecastPath); err == nil || f.countStoredHours() > 0 || f.waitForReadings(t.Context()) != nil {
				t.Fatalf("%d hours are stored and the forecast's error is %v, expected no hours, forecast or training data", f.countStoredHours(), err)
			}
		}
		requireNoError(t, EraseHistory(f.StateDirectory, f.now, time.Time{}))
		checkErased()
		f.history.isUnsaved, f.history.tailFile = true, tailFile{} // the worker was stopped before these writes
		for _, err := range []error{f.history.saveHistory(f.Options), f.updateForecast(f.message.publication, f.now), f.reporter.publishReport(f.report, f.now, f.checkOutput)} {
			if checkErased(); !errors.Is(err, errErased) {
				t.Errorf("a write after the erasure has the error %v, expected %v", err, errErased)
			}
		}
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
	requireNoError(t, store.Directory(f.StateDirectory).Save(historyName, []byte{3}))
	f.restartWorker()
	f.expectDays(30, "history_failed")
	if content, err := store.Directory(f.StateDirectory).Load(historyName); len(content) != 1 {
		t.Errorf("the history has %d bytes with error %v, expected no change", len(content), err)
	}
}

func TestModelStateFollowsTheWeightsAndTheStep(t *testing.T) {
	t.Parallel()
	r, err := models.NewRecipe(8, 10, 0)
	requireNoError(t, err)
	set, err := models.Decode(r, modelstest.EncodeUntrainedModels(r))
	requireNoError(t, err)
	for _, expected := range []string{"untrained untrained untrained", "training training trained"} {
		if states := classifyModels(r, set, 1) + " " + classifyModels(r, set, 10) + " " + classifyModels(r, set, 11); states != expected {
			t.Errorf("the states at steps 1, 10 and 11 are %q, expected %q", states, expected)
		}
		set.Models[0].Linear[len(set.Models[0].Linear)-1] = 1e-4
	}
}

// writeTable replaces the file by one row for each hour from midnight+firstHour to midnight+lastHour.
func (f *homeFixture) writeTable(columns string, firstHour, lastHour int, formatCells func(hour int) string) {
	content := []byte("timestamp," + columns + "\n")
	for hour := firstHour; hour <= lastHour; hour++ {
		content = fmt.Appendf(content, "%s,%s\n", midnight.Add(time.Duration(hour)*time.Hour).Format(time.RFC3339), formatCells(hour))
	}
	requireNoError(f.t, errors.Join(os.WriteFile(f.ReadingsPath+".new", content, 0o600), os.Rename(f.ReadingsPath+".new", f.ReadingsPath)))
	f.loadReadings(f.t.Context(), f.now)
}

func (f *homeFixture) expectStoredHourCount(expected int) {
	f.t.Helper()
	if count := f.countStoredHours(); count != expected {
		f.t.Errorf("%d hours are stored, expected %d; the report is %+v", count, expected, f.report)
	}
}

func TestDaysThatLaterRowsProveWrongLeaveTheHistory(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings.Values = readings.Cumulative
	formatCells := func(hour int) string {
		if hour < -24 { // The logger has not reached the meter yet.
			return "0"
		}
		return fmt.Sprint(5000 + hour)
	}
	f.writeTable("kwh", -96, -25, formatCells)
	f.expectStoredHourCount(71)
	f.writeTable("kwh", -96, 0, formatCells)
	f.expectStoredHourCount(24)
}

func TestDaysThatAreMarkedAsFaultyLeaveTheHistory(t *testing.T) {
	t.Parallel()
	for _, firstFault := range []int{-240, -150, -72} {
		f := newHomeFixture(t)
		f.expectDays(30)
		f.writeTable("kwh", -240, -1, func(hour int) string {
			if hour >= firstFault && hour < firstFault+72 {
				return "NaN"
			}
			return "1"
		})
		f.expectStoredHourCount(27 * 24)
	}
}

// The export register is unavailable at night, so the start of the file often lacks a value.
func TestFileOfTheLastDaysLosesNoStoredHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings.Values = readings.Cumulative
	for firstHour := -108; firstHour <= -60; firstHour++ {
		f.writeTable("import_kwh,export_kwh", firstHour, firstHour+48, func(hour int) string {
			if hour += 240; hour%24 < 8 || hour%24 > 17 {
				return fmt.Sprintf("%d,unavailable", 9000+hour)
			}
			return fmt.Sprintf("%d,%d", 9000+hour, 5000+hour/24*9+hour%24)
		})
	}
	f.expectStoredHourCount(96)
}

func TestDailyRotationOfARegisterKeepsTheLastHourOfEachDay(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings.Values = readings.Cumulative
	for lastHour := -72; lastHour <= 0; lastHour++ {
		f.writeTable("kwh", lastHour-(lastHour+72)%24, lastHour, func(hour int) string { return fmt.Sprint(5000 + hour) })
	}
	f.expectStoredHourCount(72)
}

// writeQuarterHours replaces the file by the rows from midnight+firstMinute to midnight+lastMinute, of 0.25 kWh each.
func (f *homeFixture) writeQuarterHours(firstMinute, lastMinute int) {
	content := []byte(readingsHeader)
	for minute := firstMinute; minute <= lastMinute; minute += 15 {
		kWh := 0.25
		if f.Readings.Values == readings.Cumulative {
			kWh = 5000 + float64(minute)/60
		}
		content = append(content, formatRow(midnight.Add(time.Duration(minute)*time.Minute), kWh)...)
	}
	requireNoError(f.t, errors.Join(os.WriteFile(f.ReadingsPath+".new", content, 0o600), os.Rename(f.ReadingsPath+".new", f.ReadingsPath)))
	f.loadReadings(f.t.Context(), f.now)
}

func TestHourThatARotationSplitsSurvivesARestart(t *testing.T) {
	t.Parallel()
	for _, options := range []readings.Options{{}, {Values: readings.Cumulative}} {
		f := newHomeFixture(t)
		f.Readings = options
		f.restartWorker()
		f.writeQuarterHours(-600, -225)
		f.restartWorker()
		f.writeQuarterHours(-210, -195)
		f.restartWorker()
		f.writeQuarterHours(-210, 0)
		if f.expectStoredHourCount(10); math.Abs(f.getKWh(midnight.Add(-4*time.Hour))-1) > 1e-3 {
			t.Errorf("with %+v, the split hour has %v kWh, expected 1", options, f.getKWh(midnight.Add(-4*time.Hour)))
		}
	}
}

// The meter refuses a forecast path only if [ListStateNames] has its name.
func TestStateNamesListEveryFileOfTheWorker(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.expectDays(30)
	entries, err := os.ReadDir(f.StateDirectory)
	requireNoError(t, err)
	expected := append(ListStateNames(), filepath.Base(f.ReadingsPath), filepath.Base(f.ForecastPath))
	for _, entry := range entries {
		if !slices.Contains(expected, entry.Name()) {
			t.Errorf("the worker has written %q, expected only %q", entry.Name(), expected)
		}
	}
}

func TestStoredRowsOfOtherSettingsCompleteNoHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.writeQuarterHours(-600, -225)
	f.Readings.IntervalMinutes = 15
	f.restartWorker()
	f.writeQuarterHours(-210, 0)
	if kWh := f.getKWh(midnight.Add(-4 * time.Hour)); !math.IsNaN(kWh) {
		t.Errorf("the split hour has %v kWh, expected no value", kWh)
	}
}

// callbackContext calls onCheck when a load derives its context.
type callbackContext struct {
	context.Context //nolint:containedctx // it is a derived context
	onCheck         func()
}

func (c callbackContext) Done() <-chan struct{} {
	c.onCheck()
	return c.Context.Done()
}

func TestErasureDuringALoadLeavesNoHour(t *testing.T) {
	t.Parallel()
	for _, isTraining := range []bool{false, true} {
		f := newHomeFixture(t)
		ctx := callbackContext{t.Context(), sync.OnceFunc(func() { requireNoError(t, EraseHistory(f.StateDirectory, f.now, time.Time{})) })}
		if isTraining {
			f.prepareTraining(ctx, f.now)
		} else {
			requireNoError(t, f.refresh(ctx, &f.message, f.now))
		}
		if _, err := os.Stat(f.ForecastPath); err == nil {
			t.Error("the forecast exists after the erasure")
		}
		f.expectStoredHourCount(0)
	}
}

func TestFileThatIsRestoredFromAnOldCopyLosesNoStoredHour(t *testing.T) {
	t.Parallel()
	f := newHomeFixture(t)
	f.Readings.IntervalMinutes = 60
	f.expectDays(30)
	f.writeTable("kwh", -720, -1, func(int) string { return "1" })
	f.writeTable("kwh", -720, -240, func(int) string { return "1" })
	f.appendRows(formatRow(midnight.Add(-4*time.Hour), 1), formatRow(midnight.Add(-3*time.Hour), 1), formatRow(midnight.Add(-2*time.Hour), 1), formatRow(midnight.Add(-time.Hour), 1))
	f.expectDays(30)
}
