package shard

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func TestShardThatFellBackDeniesNoPublishedUpload(t *testing.T) {
	const round = 5
	newStateIn := func(cursor protocol.Cursor, unconfirmed meterSet, receiptedIDs ...identity.MeterID) *State {
		s := newUploadingState(round, []identity.MeterID{1, 2, 3, 4}, receiptedIDs...)
		s.directive.Announcement.Cursor, s.unconfirmed, s.archive.firstRound = cursor, unconfirmed, 1
		return s
	}
	sealed := protocol.Cursor{Round: round, Phase: protocol.PhaseSeal}
	published := control.Publication{Round: round, CheckpointDigests: []wire.Digest{new(newStateIn(sealed, nil, 1, 2).newCheckpoint()).ComputeDigest()}}
	directive := &control.Directive{Announcement: protocol.Announcement{
		Cursor: protocol.Cursor{Round: round + 1}, Directory: protocol.Directory{Coordinator: []string{"a.invalid:1"}, Shards: [][]string{{"b.invalid:1"}}},
	}}
	for name, test := range map[string]struct {
		state  *State
		isLost bool
	}{
		"unchanged":                        {newStateIn(sealed, nil, 1, 2), false},
		"as many other receipts":           {newStateIn(sealed, nil, 1, 3), true},
		"before the confirmation":          {newStateIn(sealed, meterSet{2: true}, 1, 2), false},
		"before the seal":                  {newStateIn(protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}, nil, 1), true},
		"at the seal of a preceding round": {newStateIn(protocol.Cursor{Round: round - 1, Phase: protocol.PhaseSeal}, nil, 1, 2), true},
	} {
		for range 2 {
			requireNoError((&followCheckedPublication{followPublication: followPublication{published}}).Apply(test.state, wire.Marshal(wire.Func(directive.CodeStored))))
		}
		_, countedErr := test.state.checkUpload(&protocol.Receipt{Round: round, MeterID: 2})
		_, absentErr := test.state.checkUpload(&protocol.Receipt{Round: round, MeterID: 4})
		expected := [2]protocol.Code{0, protocol.Closed}
		if test.isLost {
			expected = [2]protocol.Code{protocol.NotFound, protocol.NotFound}
		}
		if expected != [2]protocol.Code{protocol.GetCode(countedErr), protocol.GetCode(absentErr)} || len(test.state.archive.gaps) > 1 {
			t.Errorf("%s: the errors are %v and %v with the gaps %v, expected the codes %v", name, countedErr, absentErr, test.state.archive.gaps, expected)
		}
		comparison := test.state.compareCheckpoint(round+1, new(control.Checkpoint))
		if comparison.IsLastSealedRoundLost != (test.isLost && comparison.LastSealedRound == round) {
			t.Errorf("%s: IsLastSealedRoundLost is wrong in %+v", name, comparison)
		}
	}
}
