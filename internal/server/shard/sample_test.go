package shard

import (
	"testing"

	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// TestSnapshotKeepsSampleProofsAndTurns covers a replica that catches up during a round, and then serves the verifiers.
func TestSnapshotKeepsSampleProofsAndTurns(t *testing.T) {
	task, round := protocoltest.NewTask(1), protocol.NewRoundID(1, 8)
	task.Policy.SampleFraction = 0.5
	s := newState(0, identity.PublicKey{})
	s.directive.Task = wire.Marshal(task)
	s.directive.Announcement.Cursor, s.directive.Announcement.Directory.Shards = protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn}, [][]string{{"a:1"}}
	var err error
	s.roundParameters, err = deriveRoundParameters(s.directive, s.authority)
	requireNoError(err)
	var command addCheckIns
	proof := vrf.Proof{1, 2, 3}
	requireNoError(wire.Unmarshal(wire.Marshal(&addCheckIns{round, []protocol.CheckIn{{Credential: identity.Credential{MeterID: 4}, SampleProof: &proof, TakesTurn: true}}}), &command))
	requireNoError(command.Apply(s, nil))

	restored := newState(0, identity.PublicKey{})
	requireNoError(wire.Unmarshal(wire.Marshal(s), restored))
	if entry := restored.findEntry(4); entry == nil || entry.SampleProof == nil || *entry.SampleProof != proof {
		t.Errorf("the restored entry is %+v, expected the proof %x", entry, proof)
	}
	hadTurn := restored.pendingTurns[4]
	if restored.addRecord(protocol.Record{MeterID: 4}); !hadTurn || len(restored.pendingTurns) > 0 {
		t.Errorf("the turn is pending before the upload: %t; and %d are pending after it", hadTurn, len(restored.pendingTurns))
	}
}
