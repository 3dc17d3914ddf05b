package shard_test

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/control"
	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/wire"
)

// presentReceipt sends a poll with receipt, and reports whether the shard then tells the coordinator of a loss.
func (r *uploadRound) presentReceipt(receipt *protocol.Receipt) (isRoundLost bool) {
	_, err := r.SendRequest(1, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{r.round.ID + 1, protocol.PhaseIdle}, Receipt: receipt})
	r.check(err)
	body, err := r.SendRequest(2, client.Request{Route: control.RouteCheckpoint, Arguments: []any{r.round.ID}, Body: [][]byte{wire.Marshal(new(control.Checkpoint))}})
	r.check(err)
	var comparison control.Comparison
	r.check(wire.Unmarshal(body, &comparison))
	return comparison.IsRoundLost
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
		if r.RebootReplicas(); !r.presentReceipt(nil) {
			r.t.Error("a reboot has erased the loss")
		}
		if r.openRound(r.round.ID + 1); r.presentReceipt(nil) {
			r.t.Error("the loss affects the next round")
		}
	})
}

// The other meter holds a receipt that the rebooted shard has lost, and stays away for the whole window.
func TestKnownIssueLostReceiptOfAnAbsentMeterGoesUnnoticed(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		lost := r.signReceipt(r.round.ID)
		r.RebootReplicas()
		time.Sleep(61 * time.Second) // virtual
		r.expectSealedSum(r.meter)
		if r.presentReceipt(nil) || !r.presentReceipt(lost) {
			r.t.Error("expected that only the absent meter's receipt shows the loss")
		}
	})
}

func (r *uploadRound) expectWithheld(route protocol.Route) {
	r.t.Helper()
	r.expectRefusal(client.Request{Route: route, Arguments: []any{r.round.ID}}, protocol.Unavailable, "present their receipts")
}

// A meter that tries during the interruption returns only after a whole interval.
func TestInterruptionRestartsThePresentationWindow(t *testing.T) {
	for name, interrupt := range map[string]func(*uploadRound){
		"restart": func(r *uploadRound) { r.RestartProcesses() },
		"reboot":  func(r *uploadRound) { r.RebootReplicas() },
		"election": func(r *uploadRound) {
			r.SetServing(false)
			time.Sleep(time.Second) // virtual, like the others
			r.SetServing(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				r.uploadTo(0)
				r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
				r.RebootReplicas()
				time.Sleep(50 * time.Second)
				interrupt(r)
				time.Sleep(58 * time.Second)
				r.expectWithheld(control.RouteSum)
				time.Sleep(3 * time.Second)
				r.RestartProcesses()
				r.expectSealedSum(r.meter)
			})
		})
	}
}

func TestRebootedShardWithholdsOnlyASumThatMayLackReceipts(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		r.RebootReplicas()
		time.Sleep(58 * time.Second) // virtual
		r.expectWithheld(control.RouteSum)

		// The disks may be from before the round of the lost receipts.
		r.openRound(r.round.ID + 1)
		time.Sleep(time.Second)
		r.expectWithheld(control.RouteRoster)
		time.Sleep(2 * time.Second)
		r.uploadTo(0)
		r.expectSealedSum(r.meter)

		r.openRound(r.round.ID + 1)
		r.RebootReplicas()
		synctest.Wait()
		r.uploadTo(0)
		r.check(r.startUpload(r.other, 0)())
		r.expectSealedSum(r.meter, r.other)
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

func TestKnownIssueSealedShardDoesNotReportALaterReceipt(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		if r.presentReceipt(r.signReceipt(r.round.ID + 1)) {
			r.t.Error("IsRoundLost is true, expected the known omission")
		}
	})
}

// startNextTask opens the uploads of the next task's first round.
func (r *uploadRound) startNextTask(signingTime time.Time) {
	task := *r.round.Task
	task.Policy.Sequence, task.Policy.SigningUnixNano = task.Policy.Sequence+1, signingTime.UnixNano()
	var err error
	r.round, err = protocol.NewRound(protocol.NewRoundID(task.Policy.Sequence, 1), &task, r.authority.PublicKey())
	r.check(err)
	r.openRound(r.round.ID)
}

// The disks are from before the task, so the shard has ignored its receipts until the task was published again.
func TestTaskSignedBeforeTheStartGetsAWholePresentationWindow(t *testing.T) {
	for name, steps := range map[string]struct{ before, after func(*uploadRound) }{
		"published during the window": {before: func(*uploadRound) { time.Sleep(50 * time.Second) }}, // virtual, like the others
		"published after the window":  {before: func(*uploadRound) { time.Sleep(time.Hour) }},
		"published after a restart":   {before: func(r *uploadRound) { time.Sleep(time.Hour); r.RestartProcesses(); synctest.Wait() }},
		"published before a restart":  {before: func(*uploadRound) { time.Sleep(time.Hour) }, after: func(r *uploadRound) { r.RestartProcesses() }},
	} {
		t.Run(name, func(t *testing.T) {
			runUploadRound(t, func(r *uploadRound) {
				signingTime := time.Now().Add(-time.Minute)
				r.RebootReplicas()
				steps.before(r)
				r.startNextTask(signingTime)
				r.uploadTo(0)
				if r.EnterPhase(r.round, protocol.PhaseSeal, &r.key); steps.after != nil {
					steps.after(r)
				}
				time.Sleep(58 * time.Second)
				r.expectWithheld(control.RouteRoster)
				r.expectWithheld(control.RouteSum)
				time.Sleep(3 * time.Second)
				r.expectSealedSum(r.meter)
			})
		})
	}
}

// The replicas apply the task before they first serve, so no process sees the task change.
func TestTaskThatArrivesDuringARestartGetsAPresentationWindow(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.RebootReplicas()
		time.Sleep(time.Hour) // virtual
		r.SetServing(false)
		r.RestartProcesses()
		r.startNextTask(time.Time{})
		r.SetServing(true)
		r.expectWholeWindow()
	})
}

func TestSigningTimeInTheFutureDoesNotEndThePresentationWindow(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.RebootReplicas()
		time.Sleep(time.Second) // virtual
		r.startNextTask(time.Now().Add(time.Hour))
		r.expectWholeWindow()
	})
}

func TestEveryTaskAfterARebootGetsAPresentationWindow(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.RebootReplicas()
		for range 2 {
			time.Sleep(time.Hour) // virtual
			r.startNextTask(time.Now())
		}
		r.expectWholeWindow()
	})
}

func TestKnownIssueFrequentElectionsProlongTheWaitForReceipts(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.RebootReplicas()
		time.Sleep(time.Hour) // virtual, like the others
		r.startNextTask(time.Now())
		r.uploadTo(0)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		for range 20 {
			r.SetServing(false)
			time.Sleep(100 * time.Millisecond)
			r.SetServing(true)
			time.Sleep(30 * time.Second)
		}
		r.expectWithheld(control.RouteSum)
	})
}

// expectWholeWindow seals the open round with one upload, and expects its sum only after 60 s of virtual time.
func (r *uploadRound) expectWholeWindow() {
	r.t.Helper()
	r.uploadTo(0)
	r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
	time.Sleep(58 * time.Second)
	r.expectWithheld(control.RouteSum)
	time.Sleep(3 * time.Second)
	r.expectSealedSum(r.meter)
}

func TestShardThatHasNeverRebootedDoesNotWaitInANewTask(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.RestartProcesses()
		time.Sleep(time.Second) // virtual, like the next
		r.startNextTask(time.Now().Add(-time.Hour))
		time.Sleep(time.Second)
		r.uploadTo(0)
		r.expectSealedSum(r.meter)
	})
}

// A receipt key belongs to a task, so a shard needs another key only once it has the task.
func TestReceiptUnderARotatedKeyProvesALossOnceItsTaskIsPublished(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		signer, task := identity.NewSigner([32]byte{2}), *r.round.Task
		task.Policy.Sequence, task.Policy.ReceiptKey = 2, signer.PublicKey()
		receipt := &protocol.Receipt{Round: protocol.NewRoundID(2, 1), MeterID: r.other.id}
		receipt.Signature = signer.Sign(receipt.Digest())
		r.RebootReplicas()
		time.Sleep(time.Hour) // virtual, like the next
		if r.presentReceipt(receipt) {
			r.t.Error("the receipt proves a loss in the earlier task")
		}
		var err error
		r.round, err = protocol.NewRound(receipt.Round, &task, r.authority.PublicKey())
		r.check(err)
		r.openCheckIn(r.round.ID)
		r.EnterPhase(r.round, protocol.PhaseRoster, &r.key)
		time.Sleep(58 * time.Second)
		r.expectWithheld(control.RouteRoster)
		if r.presentReceipt(r.signReceipt(r.round.ID)) || !r.presentReceipt(receipt) {
			r.t.Error("expected that only the receipt under the task's key proves a loss")
		}
	})
}
