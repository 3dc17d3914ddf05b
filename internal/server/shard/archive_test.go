package shard

import (
	"testing"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

func TestRoundWithoutReceiptsDoesNotEvictALargeRound(t *testing.T) {
	const largeRound = 5
	s := newUploadingState(largeRound+1, []identity.MeterID{1})
	s.sum, s.firstEvidenceRound = new(lattice.Sum), 1
	s.archive = archive{firstRound: 1, rounds: []archivedRound{{round: largeRound, receipts: make([]archivedReceipt, maxArchivedReceiptCount+1)}}}
	s.archive.addRound(s, largeRound+2)
	if comparison := s.compareCheckpoint(largeRound, new(control.Checkpoint)); comparison.LastSealedRound != largeRound {
		t.Errorf("LastSealedRound is %v, expected %d; the coordinator would record a loss of state", comparison.LastSealedRound, largeRound)
	}
	s.archive.addRound(newUploadingState(largeRound+2, []identity.MeterID{1}, 1), largeRound+3)
	if s.archive.findRound(largeRound) != nil {
		t.Error("the large round is still archived after a later round with a receipt")
	}
}
