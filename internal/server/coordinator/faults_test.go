package coordinator

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func TestFaultsSurviveASnapshotUntilTheirMeterIsRevoked(t *testing.T) {
	faults := control.MeterFaults{{MeterID: 1, Kind: control.FaultInvalidUpload, Round: 1}, {MeterID: 2, Kind: control.FaultUnclassified, Round: 1}}
	original, s := newState(identity.PublicKey{}), newState(identity.PublicKey{})
	requireNoError((&recordFaults{faults}).Apply(original, nil))
	requireNoError(wire.Unmarshal(wire.Marshal(original), s))
	if listed := s.listFaults(); !slices.Equal(listed, faults) {
		t.Errorf("the restored faults are %v, expected %v", listed, faults)
	}
	s.task = protocoltest.NewTask(1)
	s.task.Revocations.MeterIDs = []identity.MeterID{1}
	if _, isChanged := s.mergeFaults(faults...); isChanged || !slices.Equal(s.listFaults(), faults[1:]) {
		t.Errorf("faults are %v, and a repeated report changes them: %v; expected %v and false", s.listFaults(), isChanged, faults[1:])
	}
}
