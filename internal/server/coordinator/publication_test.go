package coordinator

import (
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func TestPublishedReceiptsAreComparedByDigest(t *testing.T) {
	s, sealed := newOpenState(), control.Checkpoint{Phase: protocol.PhaseSeal, RosterCount: 3, ReceiptBitmap: []byte{0b11}}
	round := s.bundle.Version
	s.hasVersion4Rules, s.round.checkpoints = true, []shardCheckpoint{{sealed, 1}}
	expectVerdict(t, s, s.newFinish(control.Published, ""), 0)
	if sent := s.newDirective().Publication; sent.Round != round || !slices.Equal(sent.CheckpointDigests, []wire.Digest{sealed.ComputeDigest()}) {
		t.Errorf("the directive has %+v, expected the digest of round %v", sent, round)
	}
	if s.findShardLoss(0, &control.Comparison{LastSealedRound: round, LastSealedReceiptCount: 2, IsLastSealedRoundLost: true}) == nil {
		t.Error("an equal number of other receipts is no loss")
	}
}

func TestPresentedReceiptRefusesOnlyAnOpenRound(t *testing.T) {
	s, comparison := newOpenState(), &control.Comparison{IsRoundLost: true}
	loss := s.findShardLoss(0, comparison)
	if loss == nil {
		t.Fatal("a missing receipt is no loss")
	}
	if expectVerdict(t, s, loss, 0); s.history[0].Outcome != control.Refused || s.findShardLoss(0, comparison) != nil {
		t.Errorf("the history is %+v, expected a refusal and no further loss", s.history)
	}
}

func TestDirectiveHasTheLastCheckpointsOfARoundWithoutAResult(t *testing.T) {
	for outcome, expectedCount := range map[control.Outcome]int{control.Abandoned: 1, control.Refused: 1, control.Published: 0} {
		s := newOpenState()
		round := s.bundle.Version
		s.hasVersion4Rules, s.round.checkpoints = true, []shardCheckpoint{{control.Checkpoint{RosterCount: 3, ReceiptBitmap: []byte{0b11}}, 1}}
		s.round.context = new(protocol.Round)
		expectVerdict(t, s, s.newFinish(outcome, ""), 0)
		sent := s.newDirective().Publication
		if len(sent.FinalCheckpoints) != expectedCount ||
			expectedCount > 0 && (sent.UnpublishedRound != round || sent.FinalCheckpoints[0].CountReceipts() != s.history[0].ReceiptCount) {
			t.Errorf("the directive after a round that is %s has %+v", outcome, sent)
		}
	}
}

func TestShardMustKeepTheReceiptsOfAnEndorsedRoundWithoutAResult(t *testing.T) {
	for _, outcome := range []control.Outcome{control.Refused, control.Abandoned} {
		s, sealed := newOpenState(), control.Checkpoint{Phase: protocol.PhaseSeal, RosterCount: 3, ReceiptBitmap: []byte{0b11}}
		round := s.bundle.Version
		s.hasVersion4Rules, s.round.checkpoints = true, []shardCheckpoint{{sealed, 1}}
		s.round.phase, s.round.tally, s.round.key = protocol.PhaseDecrypt, new(protocol.Tally), new(protocol.RoundKey)
		s.round.context = new(protocol.Round)
		expectVerdict(t, s, s.newFinish(outcome, ""), 0)
		if sent := s.newDirective().Publication; sent.Round != round || !slices.Equal(sent.CheckpointDigests, []wire.Digest{sealed.ComputeDigest()}) {
			t.Errorf("%s: the directive has %+v, expected the digest of round %v", outcome, sent, round)
		}
		if loss := s.findShardLoss(0, &control.Comparison{LastSealedRound: round, LastSealedReceiptCount: 2}); loss != nil {
			t.Errorf("%s: an intact shard has the loss %+v", outcome, loss)
		}
		if loss := s.findShardLoss(0, &control.Comparison{LastSealedRound: round - 1}); loss == nil || !strings.HasSuffix(loss.Reason, "that were endorsed") {
			t.Errorf("%s: a shard without round %v has the loss %+v, expected one of endorsed receipts", outcome, round, loss)
		}
	}
}

// A round can open and end while a shard other than the first misses every directive.
func TestRoundWithoutReceiptsKeepsTheLastCheckpointsOfItsPredecessor(t *testing.T) {
	s, roster := newOpenState(), control.Checkpoint{RosterCount: 3}
	receipted := control.Checkpoint{RosterCount: 3, ReceiptBitmap: []byte{0b11}}
	s.hasVersion4Rules = true
	var expectedRound protocol.RoundID
	for _, checkpoints := range [][]shardCheckpoint{{{receipted, 1}}, nil, {{roster, 1}}, {{receipted, 1}}} {
		if s.round = (roundState{phase: protocol.PhaseUpload, checkpoints: checkpoints}); s.round.countReceipts() > 0 {
			expectedRound = s.bundle.Version
		}
		expectVerdict(t, s, s.newFinish(control.Abandoned, ""), 0)
		sent := s.newDirective().Publication
		if sent.UnpublishedRound != expectedRound || len(sent.FinalCheckpoints) != 1 || sent.FinalCheckpoints[0].CountReceipts() != 2 {
			t.Errorf("the directive of round %v has %+v, expected the 2 receipts of round %v", s.bundle.Version, sent, expectedRound)
		}
	}
}
