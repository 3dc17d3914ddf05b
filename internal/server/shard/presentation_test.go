package shard_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/shard/shardtest"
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
	receipt.Signature = identity.NewSigner([32]byte{1}).Sign(receipt.Digest())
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

// expectSumAfterPresentations expects that every replica serves that sum, or that all withhold it.
func (r *uploadRound) expectSumAfterPresentations(isServed bool) {
	r.t.Helper()
	for index := range shardtest.ReplicaCount {
		_, err := r.SendRequest(index, client.Request{Route: control.RouteSumAfterPresentations, Arguments: []any{r.round.ID}})
		if (err == nil) != isServed || err != nil && !strings.Contains(err.Error(), "present their receipts") {
			r.t.Errorf("the error of replica %d is %v, expected the sum: %t", index, err, isServed)
		}
	}
}

// sealAndRestart seals the round without the other meter's upload, and restarts all replicas.
func (r *uploadRound) sealAndRestart() {
	r.uploadTo(0)
	r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
	r.RestartProcesses()
}

// expectWholeWindow expects the sum only after 60 s of virtual time.
func (r *uploadRound) expectWholeWindow() {
	r.t.Helper()
	time.Sleep(58 * time.Second)
	r.expectSumAfterPresentations(false)
	time.Sleep(3 * time.Second)
	r.expectSumAfterPresentations(true)
}

func TestReceiptPresentedAfterItsRoundProvesALoss(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		lost := r.signReceipt(r.round.ID)
		r.sealAndRestart()
		r.expectWholeWindow()
		r.openRound(r.round.ID + 800)
		r.expectMissingReceiptRound(0)
		r.presentReceipt(lost)
		r.expectMissingReceiptRound(lost.Round)
	})
}

// A meter that tries during a restart, or before the shard has its task, returns only after a whole interval.
func TestRestartOrNewTaskRestartsThePresentationWindow(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sealAndRestart()
		time.Sleep(50 * time.Second) // virtual
		r.RestartProcesses()
		r.expectWholeWindow()

		task := *r.round.Task
		task.Policy.Sequence++
		r.round.Task = &task
		r.openRound(protocol.NewRoundID(task.Policy.Sequence, 1))
		r.uploadTo(0)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		r.expectWholeWindow()
	})
}

func TestElectionsDoNotProlongTheWaitForReceipts(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sealAndRestart()
		for range 20 {
			r.SetServing(false)
			time.Sleep(100 * time.Millisecond) // virtual, like the next
			r.SetServing(true)
			time.Sleep(3 * time.Second)
		}
		r.expectSumAfterPresentations(true)
	})
}

func TestReceiptPresentedDuringAnElectionIsRecordedBeforeTheSum(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sealAndRestart()
		r.SetServing(false)
		if r.sendReceipt(1, r.signReceipt(r.round.ID)) == nil {
			r.t.Error("a replica without a leader has answered, so the meter tries no other")
		}
		r.SetServing(true)
		r.expectWholeWindow()
		if !r.presentReceipt(nil) {
			r.t.Error("the sum is served without a record of the lost receipt")
		}
	})
}

func TestRestartedShardWithholdsOnlyASumThatMayLackReceipts(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.sealAndRestart()
		r.expectSumAfterPresentations(false)
		r.expectSealedSum(r.meter)
		_, err := r.SendRequest(0, client.Request{Route: control.RouteRoster, Arguments: []any{r.round.ID}})
		r.check(err)

		r.openRound(r.round.ID + 8)
		r.uploadTo(0)
		r.check(r.startUpload(r.other, 0)())
		r.expectSealedSum(r.meter, r.other)
		r.expectSumAfterPresentations(true)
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
		r.presentReceipt(r.signReceipt(protocol.NewRoundID(r.round.ID.Sequence()+1, 1)))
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
		task.Policy.Sequence, task.Policy.ReceiptKey = 2, signer.PublicKey()
		receipt := &protocol.Receipt{Round: protocol.NewRoundID(2, 1), MeterID: r.other.id}
		receipt.Signature = signer.Sign(receipt.Digest())
		if r.presentReceipt(receipt) {
			r.t.Error("the receipt proves a loss in the earlier task")
		}
		var err error
		r.round, err = protocol.NewRound(receipt.Round, &task, r.authority.PublicKey())
		r.check(err)
		r.openCheckIn(r.round.ID)
		r.EnterPhase(r.round, protocol.PhaseRoster, &r.key)
		if r.presentReceipt(r.signReceipt(r.round.ID)) || !r.presentReceipt(receipt) {
			r.t.Error("expected that only the receipt under the task's key proves a loss")
		}
	})
}
