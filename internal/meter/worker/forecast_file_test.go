package worker

import (
	"os"
	"testing"
)

func TestForecastReplacesOnlyAForecast(t *testing.T) {
	f := newHomeFixture(t)
	requireNoError(t, os.WriteFile(f.ForecastPath, []byte("a key"), 0o600))
	f.expectProblems("forecast_failed")
	if content, err := os.ReadFile(f.ForecastPath); err != nil || string(content) != "a key" {
		t.Errorf("the file has %.40q with error %v, expected no change", content, err)
	}
	const firstReleaseHeader = "timestamp,expected_kwh,p10_kwh,p50_kwh,p90_kwh\n"
	requireNoError(t, os.WriteFile(f.ForecastPath, []byte(firstReleaseHeader), 0o600))
	f.expectProblems()
	f.expectForecast(midnight, 48)
}
