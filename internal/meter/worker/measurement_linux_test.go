package worker

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/protocol/wire"
)

func TestWorkerUploadsALoadProfileInAMeasurementRound(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	writeReadings(t, directory, now.Truncate(time.Hour), 40)
	record, err := profiles.Parameters{LastDay: weather.DateOf(now) - 1, DayCount: 30, MeanLoadKW: 1, HomeCount: 1}.NewRecord(now)
	requireNoError(t, err)
	publication := newPublication(t, nil)
	publication.Bundle.Measurement = wire.Marshal(&record)
	trained, err := startProcess(t, directory, "serve").Train(t.Context(), publication)
	requireNoError(t, err)
	if trained.Values[0] <= 0 || slices.ContainsFunc(trained.Values[profiles.ValueCount:], func(value float32) bool { return value != 0 }) {
		t.Errorf("the update starts with %v, expected a positive mean load, and zeros after %d values", trained.Values[0], profiles.ValueCount)
	}
}
