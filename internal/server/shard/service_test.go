package shard

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/machine"
)

type watermarkCounter struct {
	machine.Log
	count int
}

func (w *watermarkCounter) AdvanceWatermark() { w.count++ }
func (w *watermarkCounter) RequestSnapshot()  {}

func TestOnlyANewPhaseAdvancesTheWatermark(t *testing.T) {
	service, log := NewService(0, identity.PublicKey{}, nil, 0, t.TempDir(), nil), new(watermarkCounter)
	service.Attach(log)
	for index, step := range []struct {
		cursor        protocol.Cursor
		expectedCount int
	}{
		{protocol.Cursor{Round: 1, Phase: protocol.PhaseCheckIn}, 1},
		{protocol.Cursor{Round: 1, Phase: protocol.PhaseUpload}, 2},
		{protocol.Cursor{Round: 1, Phase: protocol.PhaseUpload}, 2},
		{protocol.Cursor{Round: 2, Phase: protocol.PhaseIdle}, 3},
	} {
		service.publishState(&State{directive: &control.Directive{Announcement: protocol.Announcement{Cursor: step.cursor}}})
		if log.count != step.expectedCount {
			t.Errorf("step %d: the watermark has advanced %d times, expected %d", index, log.count, step.expectedCount)
		}
	}
}
