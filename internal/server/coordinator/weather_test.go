package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/forecasting/weather"
)

func encodeWeatherDays(firstDay, dayCount int) []byte {
	return weather.NewSeriesFromHourly(time.Date(2026, 1, firstDay, 0, 0, 0, 0, time.UTC), make([]float32, 24*dayCount), nil).Encode()
}

func TestWeatherMergesWithPublishedAndQueuedDays(t *testing.T) {
	t.Parallel()
	f, _ := newTrainedFixture(t)
	publishAndExpectDays := func(dayCount, missingDayCount int) {
		t.Helper()
		f.publishChanges()
		if days := f.getStatus().Weather; days.DayCount != dayCount || days.MissingDayCount != missingDayCount {
			t.Errorf("the weather is %+v, expected %d days and %d missing ones", days, dayCount, missingDayCount)
		}
	}
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(1, 30)))
	publishAndExpectDays(30, 0)
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(30, 2)))
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(33, 2)))
	publishAndExpectDays(33, 1)
	requireNoError(f.MergeWeather(t.Context(), encodeWeatherDays(33, 2)))
	if changes := f.getStatus().QueuedChanges; len(changes) > 0 {
		t.Errorf("unchanged days have queued %q, expected no change", changes)
	}
	expectConflict(t, f.MergeWeather(t.Context(), encodeWeatherDays(-500, 2)), "--replace")
	requireNoError(f.SetWeather(t.Context(), encodeWeatherDays(2, 2)))
	publishAndExpectDays(2, 0)
}
