package readings

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func writeFile(t testing.TB, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "readings.csv")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestSeriesContinuesInLastOffset(t *testing.T) {
	zone := loadZone(t, "America/Los_Angeles")
	for _, month := range []time.Month{time.January, time.August} {
		start := time.Date(2017, month, 1, 0, 0, 0, 0, zone)
		end := start.AddDate(0, 0, 150)
		getLocalHour := func(index int) float64 { return float64(start.Add(time.Duration(index) * time.Hour).Hour()) }
		home := readText(t, "time,kwh\n"+formatRows(start, time.Hour, int(end.Sub(start).Hours()), time.RFC3339, getLocalHour), Options{Values: PerInterval}).GetHourly()[0]
		if actual, expected := home.GetDate(home.GetDayCount()).Format(time.RFC3339), end.Format(time.RFC3339); actual != expected {
			t.Errorf("the next day starts at %s, expected %s", actual, expected)
		}
		for index, kWh := range home.KWh {
			if kWh != float32(index%HoursPerDay) && (index%HoursPerDay != 2 || !math.IsNaN(float64(kWh))) {
				t.Fatalf("hour %d of day %d = %v", index%HoursPerDay, index/HoursPerDay, kWh)
			}
		}
	}
}

func TestGrowingFileSurvivesAppendedRows(t *testing.T) {
	start := time.Date(2025, 1, 10, 0, 0, 0, 0, time.UTC)
	end := start.AddDate(0, 0, 3)
	base := "time,kwh\n" + formatRows(start, time.Hour, 72, time.DateTime, getOne)
	formatQuarters := func(from time.Time, count int) string {
		return formatRows(from, time.Hour/4, count, time.DateTime, getOne)
	}
	for name, test := range map[string]struct {
		appended    string
		now         time.Time
		kind        WarningKind
		expectedKWh float32
		expectedEnd time.Time
	}{
		"nothing":            {"", end, "", 72, end},
		"correction":         {"2025-01-10 05:00,4\n", end, WarningReplacedValue, 75, end},
		"tomorrow":           {"2025-01-14 05:00,4\n", end, WarningFutureRow, 72, end},
		"future day":         {formatQuarters(end.AddDate(40, 0, 0), 96), end, WarningFutureRow, 72, end},
		"isolated row":       {"2025-01-20 00:00,4\n", time.Time{}, WarningIsolatedRow, 72, end},
		"next day, old file": {"2025-01-14 05:00,4\n", end.AddDate(9, 0, 0), WarningIsolatedRow, 72, end},
		"isolated rows":      {"2052-01-20 00:00,4\n2030-01-20 00:00,4\n", time.Time{}, WarningIsolatedRow, 72, end},
		"end of an outage":   {formatRows(end.AddDate(0, 0, 9), time.Hour, 4, time.DateTime, getOne), time.Time{}, WarningIgnoredData, 75, end.Add(220 * time.Hour)},
		"two shorter rows":   {formatQuarters(end, 2), end.Add(time.Hour), WarningIgnoredData, 72, end.Add(time.Hour / 2)},
		"shorter interval":   {formatQuarters(end, 8), end.Add(2 * time.Hour), WarningIntervalChange, 80, end.Add(2 * time.Hour)},
		"off-grid row":       {"2025-01-12 23:07,4\n", end, WarningIgnoredData, 71, end.Add(-46 * time.Minute)},
		"one minute off":     {"2025-01-11 23:01,4\n", end, WarningIgnoredData, 71, end},
		"half a timestamp":   {"2025-01-1", end, WarningIncompleteLine, 72, end},
		"half a value":       {"2025-01-13 00:00,1", end, WarningIncompleteLine, 72, end},
		"half a quoted row":  {`2025-01-13 00:00,"1`, end, WarningIncompleteLine, 72, end},
		"row after a crash":  {"2025-01-12025-01-13 00:00,1\n2025-01-13 00:00,2\n", end.Add(2 * time.Hour), WarningUnreadableRow, 74, end.Add(time.Hour)},
	} {
		t.Run(name, func(t *testing.T) {
			path := writeFile(t, base+test.appended)
			if err := os.Chtimes(path, test.now, test.now); err != nil {
				t.Fatal(err)
			}
			home, err := LoadGrowingFile(t.Context(), path, Options{TimeZone: time.UTC}, test.now, Tail{})
			if err != nil {
				t.Fatal(err)
			}
			var totalKWh float32
			for _, kWh := range home.Hourly.KWh {
				if !math.IsNaN(float64(kWh)) {
					totalKWh += kWh
				}
			}
			if totalKWh != test.expectedKWh || !home.End.Equal(test.expectedEnd) {
				t.Errorf("%v kWh until %v, expected %v kWh until %v", totalKWh, home.End, test.expectedKWh, test.expectedEnd)
			}
			home.Warnings = omitConstantWarnings(home.Warnings)
			isExpected := func(w Warning) bool { return w.Kind == test.kind && (w.Line >= 74 || w.Kind == WarningIgnoredData) }
			if test.kind == "" && len(home.Warnings) > 0 || test.kind != "" && (len(home.Warnings) != 1 || !isExpected(home.Warnings[0])) {
				t.Errorf("warnings = %v, expected kind %q", home.Warnings, test.kind)
			}
		})
	}
}

func TestGrowingFileSurvivesOutdatedIntervalAndNegativeExport(t *testing.T) {
	const header = "time,import kWh,export kWh"
	text := formatHourly(header, ",2,1") + formatTable(header, monday.AddDate(0, 0, 1), time.Hour/2, 4, time.DateTime, ",2,1") + "2025-01-14 02:00,2,-1\n"
	home, err := LoadGrowingFile(t.Context(), writeFile(t, text), Options{TimeZone: time.UTC, IntervalMinutes: 60}, time.Time{}, Tail{})
	if err != nil || !slices.Equal(home.Hourly.KWh[23:26], []float32{1, 2, 2}) || len(omitConstantWarnings(home.Warnings)) != 2 {
		t.Errorf("home = %v, error %v", home, err)
	}
}

func TestGrowingFileErrors(t *testing.T) {
	options, now := Options{TimeZone: time.UTC}, time.Date(2025, 2, 1, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"", "time,kwh", "time,kwh\n", "time,kwh\n2025-01-1", "time,kwh\n2025-01-13 00:00,1\n", "time,kwh\n2026-01-13 00:00,1\n"} {
		if _, err := LoadGrowingFile(t.Context(), writeFile(t, text), options, now, Tail{}); !errors.Is(err, ErrNoReadings) {
			t.Errorf("%q: error = %v, expected ErrNoReadings", text, err)
		}
	}
	if _, err := LoadGrowingFile(t.Context(), filepath.Join(t.TempDir(), "absent"), options, now, Tail{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected fs.ErrNotExist", err)
	}
	for text, fragment := range map[string]string{
		plainTable + "b,2025-01-13 00:00,3\n":            "--select-meter",
		plainTable + editTable(",0.5", ",7", ",1", ",7"): "--channel-column",
		editTable("0.5", "x", ",1\n", ",y\n"):            `line 2: column "kwh"`,
	} {
		if _, err := LoadGrowingFile(t.Context(), writeFile(t, text), options, now, Tail{}); err == nil || errors.Is(err, ErrNoReadings) || !strings.Contains(err.Error(), fragment) {
			t.Errorf("error = %v, expected %q", err, fragment)
		}
	}
}

func TestGrowingFileLimitsItsHistory(t *testing.T) {
	start := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	path := writeFile(t, "time,kW\n"+formatRows(start, time.Minute, 150*minutesPerDay, time.RFC3339, getOne))
	home, err := LoadGrowingFile(t.Context(), path, Options{}, time.Time{}, Tail{})
	if err != nil {
		t.Fatal(err)
	}
	if dayCount := home.Hourly.GetDayCount(); dayCount != 79 || !home.End.Equal(start.AddDate(0, 0, 150)) || home.Warnings[0].Kind != WarningHistoryLimit {
		t.Errorf("%d days until %v, warnings %v", dayCount, home.End, home.Warnings)
	}
}

func formatLongHistory() string {
	start := time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)
	return "time,kwh\n" + formatRows(start, 5*time.Minute, homeDayCount*288, time.DateTime, getOne) + "2024-06-01 00:00,2\n"
}

// Whichever check first sees the cancellation, the load must fail with it.
func TestCancellationStopsEveryStage(t *testing.T) {
	path, checkCount, cancelAt := writeFile(t, formatLongHistory()), 0, math.MaxInt
	s := settings{Options: Options{TimeZone: time.UTC}, isGrowing: true, checkCanceled: func() error {
		if checkCount++; checkCount > cancelAt {
			return context.Canceled
		}
		return nil
	}}
	if _, err := loadFile(path, s); err != nil || checkCount < 500 {
		t.Fatalf("%d checks, error %v", checkCount, err)
	}
	for remainingCount, totalCount := 1, checkCount; remainingCount <= totalCount; remainingCount *= 2 {
		checkCount, cancelAt = 0, totalCount-remainingCount
		if _, err := loadFile(path, s); !errors.Is(err, context.Canceled) {
			t.Errorf("canceled at check %d of %d: error = %v", cancelAt, totalCount, err)
		}
	}
}

// BenchmarkCancellationLatency reports the longest time between two checks, as the median over loads.
func BenchmarkCancellationLatency(b *testing.B) {
	path := writeFile(b, formatLongHistory())
	var latencies []time.Duration
	for b.Loop() {
		last, longest := time.Now(), time.Duration(0)
		check := func() error {
			longest, last = max(longest, time.Since(last)), time.Now()
			return nil
		}
		options := Options{TimeZone: time.UTC, RecentDayCount: homeDayCount}
		if _, err := loadFile(path, settings{Options: options, isGrowing: true, checkCanceled: check}); err != nil {
			b.Fatal(err)
		}
		latencies = append(latencies, max(longest, time.Since(last)))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1e3, "ms-between-checks")
}
