package meter

import (
	"io"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/meter/spool"
	"blindcohort/internal/meter/worker"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newMeter(t *testing.T) *Meter {
	config := Config{
		StateDirectory: t.TempDir(), TrustPath: "missing.pem", ServerAddresses: []string{"127.0.0.1:1"},
		TimeZone: "Asia/Kolkata", ReadingInterval: time.Hour, Log: io.Discard,
	}
	if _, err := New(config); err == nil || !strings.Contains(err.Error(), "CreateKeys") {
		t.Errorf("error is %v, expected one about the keys", err)
	}
	_, err := CreateKeys(config.StateDirectory, 17, false)
	requireNoError(t, err)
	m, err := New(config)
	requireNoError(t, err)
	return m
}

func TestRunNamesTheCauseOfAFailedStart(t *testing.T) {
	if err := newMeter(t).Run(t.Context()); err == nil || !strings.Contains(err.Error(), "missing.pem") {
		t.Errorf("error is %v, expected one about the trust file", err)
	}
}

func TestReadingsReachTheHistory(t *testing.T) {
	m := newMeter(t)
	start := time.Date(2026, 1, 1, 0, 0, 0, 0, m.zone)
	newReading := func(hour int, kWh float64) Reading {
		return Reading{start.Add(time.Duration(hour) * time.Hour).UTC(), kWh}
	}
	for _, invalid := range []Reading{{}, newReading(0, math.Inf(1)), newReading(0, math.NaN()), {start.Add(30 * time.Minute), 1}, {start.Add(1), 1}, {start.AddDate(-56, 0, 1), 1}, {start.AddDate(80, 0, 0), 1}} {
		if m.AddReadings(t.Context(), newReading(100, 9), invalid) == nil {
			t.Errorf("%v was accepted", invalid)
		}
	}
	for _, value := range []float64{5, 2} { // the second pass corrects every hour
		for hour := 47; hour >= 2; hour-- {
			requireNoError(t, m.AddReadings(t.Context(), newReading(hour, value)))
		}
	}
	requireNoError(t, m.AddReadings(t.Context(), newReading(0, -2), newReading(2, 0.25)))
	path := spool.GetPath(m.config.StateDirectory)
	home, err := worker.LoadSnapshot(t.Context(), path, readings.Options{TimeZone: m.zone, Values: readings.PerInterval, KeepLastDuplicate: true}, time.Now())
	requireNoError(t, err)
	if kWh := home.KWh; len(kWh) != 48 || kWh[0] != -2 || !math.IsNaN(float64(kWh[1])) || kWh[2] != 0.25 || kWh[10] != 2 {
		t.Errorf("the hours are %v, expected -2, NaN, 0.25 and then 2", kWh)
	}
	requireNoError(t, m.EraseHistory(t.Context()))
	if _, err := os.Stat(path); err == nil {
		t.Error("the readings remain after the erasure")
	}
}
