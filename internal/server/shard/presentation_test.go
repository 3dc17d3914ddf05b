package shard_test

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
)

func (r *uploadRound) sendReceipt(replicaIndex int, receipt *protocol.Receipt) error {
	_, err := r.SendRequest(replicaIndex, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{r.round.ID + 1, protocol.PhaseIdle}, Receipt: receipt})
	return err
}

func (r *uploadRound) compareEmptyCheckpoint(round protocol.RoundID) (comparison control.Comparison) {
	body, err := r.SendRequest(2, client.Request{Route: control.RouteCheckpoint, Arguments: []any{round}, Body: [][]byte{wire.Marshal(new(control.StoredCheckpoint))}})
	r.check(err)
	r.check(wire.Unmarshal(body, &comparison))
	return comparison
}

// presentReceipt sends a poll with receipt, and reports whether the shard then tells the coordinator of a loss in the current round.
func (r *uploadRound) presentReceipt(receipt *protocol.Receipt) (isRoundLost bool) {
	r.check(r.sendReceipt(1, receipt))
	return r.compareEmptyCheckpoint(r.round.ID).IsRoundLost
}

func (r *uploadRound) expectMissingReceiptRound(expected protocol.RoundID) {
	r.t.Helper()
	if actual := r.compareEmptyCheckpoint(r.round.ID).MissingReceiptRound; actual != expected {
		r.t.Errorf("MissingReceiptRound is %v, expected %v", actual, expected)
	}
}

// signReceipt returns a receipt that the shard has signed and has no record of.
func (r *uploadRound) signReceipt(round protocol.RoundID) *protocol.Receipt {
	receipt := &protocol.Receipt{Round: round, MeterID: r.other.id}
	receipt.Signature = identity.NewSigner([32]byte{1}).Sign(receipt.ComputeDigest())
	return receipt
}

func TestOnlyAMissingReceiptOfTheOpenRoundProvesALoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		for name, receipt := range map[string]*protocol.Receipt{
			"a stored": r.startAttempt(uploadtest.RecordStep).Status.Receipt, "a forged": {Round: r.round.ID, MeterID: r.other.id}, "an earlier": r.signReceipt(r.round.ID - 1),
		} {
			if r.presentReceipt(receipt) {
				r.t.Errorf("%s receipt proves a loss", name)
			}
		}
		if !r.presentReceipt(r.signReceipt(r.round.ID)) {
			r.t.Error("a missing receipt proves no loss")
		}
		if r.RestartProcesses(); !r.presentReceipt(nil) {
			r.t.Error("a reboot has erased the loss")
		}
		if r.openRound(r.round.ID + 1); r.presentReceipt(nil) {
			r.t.Error("the loss affects the next round")
		}
	})
}

// sealAndRestart seals the round without the other meter's upload, and restarts all replicas.
func (r *uploadRound) sealAndRestart() {
	r.uploadTo(0)
	r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
	r.RestartProcesses()
}

func TestReceiptPresentedAfterItsRoundProvesALoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		lost := r.signReceipt(r.round.ID)
		r.sealAndRestart()
		r.openRound(r.round.ID + 800)
		r.expectMissingReceiptRound(0)
		r.presentReceipt(lost)
		r.expectMissingReceiptRound(lost.Round)
	})
}

// The coordinator has skipped a round that both groups have forgotten.
func TestSkippedRoundIsUnknownAndItsReceiptProvesALoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		stored := r.startAttempt(uploadtest.RecordStep).Status.Receipt
		emptyRound, skippedRound := stored.Round+80, stored.Round+160
		r.openRound(emptyRound)
		r.openRound(skippedRound + 80)
		for round, expected := range map[protocol.RoundID]protocol.Code{emptyRound: protocol.Closed, skippedRound: protocol.NotFound} {
			if _, err := r.SendRequest(0, client.Request{Route: protocol.RouteInclusion, Body: [][]byte{wire.Marshal(r.signReceipt(round))}}); protocol.GetCode(err) != expected {
				r.t.Errorf("the error for round %v is %v, expected code %d", round, err, expected)
			}
		}
		if comparison := r.compareEmptyCheckpoint(emptyRound); !slices.Equal(comparison.UploadRounds, []protocol.RoundID{emptyRound, r.round.ID}) || comparison.LastSealedRound != stored.Round {
			r.t.Errorf("the comparison is %+v, expected the uploads of %v and %v after the receipts of %v", comparison, emptyRound, r.round.ID, stored.Round)
		}
		r.presentReceipt(stored)
		r.expectMissingReceiptRound(0)
		if r.presentReceipt(r.signReceipt(skippedRound)) {
			r.t.Error("the receipt of the skipped round proves a loss in the open one")
		}
		r.expectMissingReceiptRound(skippedRound)
	})
}

func TestReceiptOfARoundThatHasNotOpenedProvesItsLoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		r.presentReceipt(r.signReceipt(protocol.NewRoundID(r.round.ID.GetSequence()+1, 1)))
		if r.presentReceipt(r.signReceipt(r.round.ID + 2)) {
			r.t.Error("a later receipt proves a loss in the sealed round")
		}
		for _, expected := range []bool{true, true, false} {
			next, err := protocol.NewRound(r.round.ID+1, r.round.Task, identity.PublicKey{})
			r.check(err)
			r.round = next
			r.EnterPhase(next, protocol.PhaseIdle, &r.key)
			r.EnterPhase(next, protocol.PhaseCheckIn, &r.key)
			if isLost := r.presentReceipt(nil); isLost != expected {
				r.t.Errorf("IsRoundLost is %t in round %v, expected %t", isLost, next.ID, expected)
			}
		}
	})
}

func TestReceiptPresentedBetweenRoundsProvesALoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		var err error
		r.round, err = protocol.NewRound(r.round.ID+1, r.round.Task, identity.PublicKey{})
		r.check(err)
		r.EnterPhase(r.round, protocol.PhaseIdle, &r.key)
		if r.presentReceipt(nil) || !r.presentReceipt(r.signReceipt(r.round.ID+4)) {
			r.t.Error("expected IsRoundLost only after the receipt of a later round")
		}
	})
}

func TestSealedShardReportsALaterReceipt(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sealAndRestart()
		r.presentReceipt(r.signReceipt(r.round.ID + 80))
		r.expectMissingReceiptRound(r.round.ID + 80)
	})
}

// A receipt key belongs to a task, so a shard needs another key only once it has the task.
func TestReceiptUnderARotatedKeyProvesALossOnceItsTaskIsPublished(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		signer, task := identity.NewSigner([32]byte{2}), *r.round.Task
		task.Policy.Sequence, task.Policy.ReceiptKey = 2, signer.GetPublicKey()
		receipt := &protocol.Receipt{Round: protocol.NewRoundID(2, 1), MeterID: r.other.id}
		receipt.Signature = signer.Sign(receipt.ComputeDigest())
		if r.presentReceipt(receipt) {
			r.t.Error("the receipt proves a loss in the earlier task")
		}
		var err error
		r.round, err = protocol.NewRound(receipt.Round, &task, r.authority.GetPublicKey())
		r.check(err)
		r.openCheckIn(r.round.ID)
		r.EnterPhase(r.round, protocol.PhaseRoster, &r.key)
		if r.presentReceipt(r.signReceipt(r.round.ID)) || !r.presentReceipt(receipt) {
			r.t.Error("expected that only the receipt under the task's key proves a loss")
		}
	})
}
