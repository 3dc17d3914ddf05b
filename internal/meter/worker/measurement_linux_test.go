package worker

import (
	"math"
	"testing"
	"time"

	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol/wire"
)

func TestWorkerUploadsALoadProfileInAMeasurementRound(t *testing.T) {
	directory, now := t.TempDir(), time.Now()
	writeReadings(t, directory, now.Truncate(time.Hour), 40)
	record, err := profiles.Parameters{LastDay: weather.ConvertToDate(now) - 1, DayCount: 30, MeanLoadKW: 1, HomeCount: 1}.NewRecord(now)
	requireNoError(t, err)
	publication := newPublication(t, nil)
	publication.Bundle.Measurement = wire.Marshal(&record)
	trained, err := startProcess(t, directory, "serve").Train(t.Context(), publication)
	requireNoError(t, err)
	record.Rounds = []measurement.Round{{ReceiptCount: 1, NoiseSigma: 1e-6, Slots: []measurement.Slot{{Size: 1, Mean: trained.Values[:profiles.ValueCount]}}}}
	estimate, err := profiles.NewEstimate(&record)
	requireNoError(t, err)
	const expectedKWh = 24 * 0.8 // the mean of the readings
	if actual := estimate.DescribeGroups()[0].DailyKWh; math.Abs(actual-expectedKWh) > 0.5 {
		t.Errorf("the profile has %.1f kWh a day, expected %.1f", actual, expectedKWh)
	}
}
