package shard

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

// checkRollback restores the old disk beside a coordinator that has forgotten as much, and that continues with a new version.
// Exactly the receipts that the shard has lost must then prove a loss.
func (s *simulation) checkRollback() {
	if s.oldDisk == nil {
		return
	}
	restored, last := newState(0, identity.PublicKey{}), s.directives[len(s.directives)-1]
	requireNoError(wire.Unmarshal(s.oldDisk, restored))
	oldCursor := restored.getCursor()
	requireNoError(new(followDirective).Apply(restored, wire.Marshal(wire.Func(last.CodeStored))))
	for r, isAccepted := range s.isAccepted {
		if !r.isUpload || !isAccepted {
			continue
		}
		receipt := new(r.newRecord()).NewReceipt(r.round)
		require(!s.group.GetLeaderState().lacksReceipt(receipt), "%+v proves a loss of an intact shard", r)
		isStored, err := restored.checkUpload(receipt)
		require(r.round <= oldCursor.Round || protocol.GetCode(err) == protocol.NotFound, "the answer to the forgotten %+v is %v", r, err)
		if r.round >= restored.firstEvidenceRound {
			require(restored.lacksReceipt(receipt) != isStored, "whether %+v proves a loss is %t after the rollback to %v", r, isStored, oldCursor)
			if !isStored {
				s.coverage["lost receipts"]++
			}
		}
	}
}

// The meter's receipt is from the shard to which it belonged before the third was added.
func TestReceiptFromBeforeAnAddedShardProvesNoLoss(t *testing.T) {
	s, receipt := newState(0, identity.PublicKey{}), &protocol.Receipt{Round: protocol.NewRoundID(1, 8)}
	for protocol.AssignPartition(receipt.MeterID, 2) == 0 || protocol.AssignPartition(receipt.MeterID, 3) != 0 {
		receipt.MeterID++
	}
	directive := &control.Directive{Task: wire.Marshal(protocoltest.NewTask(1))}
	directive.Announcement.Directory = protocol.Directory{Coordinator: []string{"c"}, Shards: [][]string{{"s"}}}
	for _, round := range []protocol.RoundID{receipt.Round, receipt.Round + 8} {
		directive.Announcement.Round, directive.Announcement.Directory.Shards = round, append(directive.Announcement.Directory.Shards, []string{"s"})
		requireNoError(new(followDirective).Apply(s, wire.Marshal(wire.Func(directive.CodeStored))))
	}
	if s.lacksReceipt(receipt) {
		t.Error("lacksReceipt is true, expected false")
	}
}

// The cluster has forgotten the whole of task 2, and an operator has published its file again.
func TestReceiptFromBeforeTheFirstVersionOfATaskProvesALoss(t *testing.T) {
	for name, test := range map[string]struct {
		shardIndex int
		sequences  []uint32
		expected   bool
	}{
		"the disks are from task 1": {1, []uint32{1, 2}, true},
		"the cluster is rebuilt":    {0, []uint32{2}, true},
		"the shard may be added":    {1, []uint32{2}, false},
	} {
		s, receipt := newState(test.shardIndex, identity.PublicKey{}), &protocol.Receipt{Round: protocol.NewRoundID(2, 8)}
		for protocol.AssignPartition(receipt.MeterID, 2) != test.shardIndex {
			receipt.MeterID++
		}
		for _, sequence := range test.sequences {
			directive := &control.Directive{Task: wire.Marshal(protocoltest.NewTask(sequence))}
			directive.Announcement.Round = protocol.NewRoundID(sequence, 800)
			directive.Announcement.Directory = protocol.Directory{Coordinator: []string{"c"}, Shards: [][]string{{"s"}, {"s"}}}
			requireNoError(new(followDirective).Apply(s, wire.Marshal(wire.Func(directive.CodeStored))))
		}
		if s.lacksReceipt(receipt) != test.expected {
			t.Errorf("%s: lacksReceipt is %t, expected %t", name, !test.expected, test.expected)
		}
	}
}

// A shard with a closed roster may have missed the directive that opened the uploads.
func TestRoundMayHaveHadUploadsOnceItsRosterIsClosed(t *testing.T) {
	for phase, expectedCount := range map[protocol.Phase]int{protocol.PhaseIdle: 0, protocol.PhaseCheckIn: 0, protocol.PhaseRoster: 1, protocol.PhaseUpload: 1} {
		s, round := newState(0, identity.PublicKey{}), protocol.NewRoundID(1, 8)
		s.directive = &control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: round, Phase: phase}}}
		if rounds := s.listUploadRounds(round); len(rounds) != expectedCount {
			t.Errorf("the upload rounds are %v in phase %v, expected %d", rounds, phase, expectedCount)
		}
	}
}
