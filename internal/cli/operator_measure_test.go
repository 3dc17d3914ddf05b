package cli

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/overview"
)

func TestMeasurementProgressOmitsTheUploadsOfATrainingRound(t *testing.T) {
	for _, isMeasurementRound := range []bool{false, true} {
		text := describeMeasurementProgress(&overview.Report{Status: &control.Status{
			Phase: protocol.PhaseUpload.String(), IsMeasurementRound: isMeasurementRound, ReceiptCount: 240,
			Measurement: &control.MeasurementStatus{PlannedRoundCount: 4},
		}})
		if strings.Contains(text, "240 have uploaded") != isMeasurementRound {
			t.Errorf("with IsMeasurementRound %t, the progress is %q", isMeasurementRound, text)
		}
	}
}
