package shard_test

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice/validity/validitytest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/uploadtest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/shard/shardtest"
)

// commitWithoutReceipt uploads to replica 0 while the coordinator is stopped.
func (r *uploadRound) commitWithoutReceipt(m *testMeter) *uploadtest.Attempt {
	r.t.Helper()
	a := r.newAttempt(m, 0, validitytest.Strategy{KeepsTrueF: true})
	err := a.RunSteps(uploadtest.RecordStep, uploadtest.CiphertextStep)
	r.restartUnlessMaskFits(a)
	r.expectError(err, protocol.Overloaded, "checkpoint")
	return a
}

func (r *uploadRound) expectReceiptFromEveryReplica(m *testMeter) {
	r.t.Helper()
	for index := range shardtest.ReplicaCount {
		a := r.newAttempt(m, index, validitytest.Strategy{})
		if r.check(a.SendRecord()); a.Status.Receipt == nil {
			r.t.Fatalf("replica %d has no receipt for meter %d", index, m.id)
		}
	}
}

func TestReceiptWaitsForAStoredCheckpoint(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.StopCoordinator()
		first := r.commitWithoutReceipt(r.meter)
		r.expectActiveCount(0, "after the commit, which the coordinator counts as a receipt")
		r.ExchangeCheckpoint(1) // the coordinator learns of the upload, but has not stored it yet
		r.expectError(first.SendRecord(), protocol.Overloaded, "checkpoint")
		second := r.commitWithoutReceipt(r.other)

		r.ExchangeCheckpoint(2)
		r.RestartReplica(0)
		r.expectReceiptFromEveryReplica(r.meter)
		r.expectError(second.SendRecord(), protocol.Overloaded, "checkpoint")

		time.Sleep(time.Minute) // virtual
		result := make(chan error)
		go func() { result <- second.SendRecord() }()
		time.Sleep(time.Millisecond) // virtual; the request is held
		start := time.Now()
		r.ExchangeCheckpoint(1)
		if r.check(<-result); second.Status.Receipt == nil || time.Since(start) > time.Second {
			r.t.Errorf("the held request got %+v after %v, expected a receipt at once", second.Status, time.Since(start))
		}
		r.expectActiveCount(0, "after the receipt")
	})
}

func TestOneCheckpointConfirmsAllUploadsBeforeTheSeal(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.StopCoordinator()
		r.commitWithoutReceipt(r.meter)
		r.commitWithoutReceipt(r.other)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		entryCount := len(r.GetEntries())
		for range 3 {
			r.ExchangeCheckpoint(2)
		}
		if addedCount := len(r.GetEntries()) - entryCount; addedCount != 1 {
			r.t.Errorf("the checkpoint took %d log entries, expected 1", addedCount)
		}
		r.expectReceiptFromEveryReplica(r.meter)
		r.EnterPhase(&protocol.Round{ID: r.round.ID + 1, Task: r.round.Task}, protocol.PhaseIdle, &r.key)
		r.expectReceiptFromEveryReplica(r.other)
	})
}

// The round was abandoned, or the shard has fallen back into it after its publication.
func TestUnconfirmedUploadGetsNoReceiptAfterItsRound(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.uploadTo(0)
		r.StopCoordinator()
		a := r.commitWithoutReceipt(r.other)
		result := make(chan error)
		go func() { result <- a.SendRecord() }()
		time.Sleep(time.Second) // virtual
		r.EnterPhase(&protocol.Round{ID: r.round.ID + 1, Task: r.round.Task}, protocol.PhaseIdle, &r.key)
		r.expectError(<-result, protocol.Closed, "ended")
		r.expectReceiptFromEveryReplica(r.meter)
	})
}

// The coordinator has stored a checkpoint, and abandons the round before it sends that back.
func TestUploadThatAnAbandonedRoundCountsGetsItsReceipt(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.StopCoordinator()
		r.commitWithoutReceipt(r.meter)
		body, err := r.SendRequest(1, client.Request{Route: control.RouteCheckpoint, Arguments: []any{r.round.ID}, Body: [][]byte{wire.Marshal(new(control.StoredCheckpoint))}})
		r.check(err)
		var comparison control.Comparison
		r.check(wire.Unmarshal(body, &comparison))
		uncounted := r.commitWithoutReceipt(r.other)
		r.Publication = control.Publication{UnpublishedRound: r.round.ID, FinalCheckpoints: []control.Checkpoint{comparison.Current}}
		r.EnterPhase(&protocol.Round{ID: r.round.ID + 1, Task: r.round.Task}, protocol.PhaseIdle, &r.key)
		r.expectReceiptFromEveryReplica(r.meter)
		r.expectError(uncounted.SendRecord(), protocol.Closed, "ended")
	})
}
