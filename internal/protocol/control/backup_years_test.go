package control

import (
	"testing"

	"blindcohort/internal/learning/measurement"
)

func TestBackupMustHaveEveryMeasuredYearThatFits(t *testing.T) {
	var years []measurement.Record
	for year := range int64(measurement.MaxYearCount + 1) {
		years = append(years, measurement.Record{StartUnix: year * 365 * 86400, Rounds: []measurement.Round{{Slots: []measurement.Slot{{Size: 300, Mean: []float32{1}}}}}})
	}
	earlier := &Backup{Measurements: years[:2]}
	if (&Backup{Measurements: years[1:2]}).HasMeasurementsOf(earlier) {
		t.Error("a cluster that has lost the first year may replace its backup")
	}
	if !(&Backup{Measurements: years[:3]}).HasMeasurementsOf(earlier) || !(&Backup{Measurements: years[1:]}).HasMeasurementsOf(earlier) {
		t.Error("a cluster that has measured further years may not replace its backup")
	}
}
