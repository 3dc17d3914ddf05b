package shard_test

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

func TestVerifiedUploadsSurviveALongElection(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.InterceptEntries(func([]byte) error { return replica.ErrUnavailable })
		for _, waitForAnswer := range []func() error{r.startUpload(r.meter, 0), r.startUpload(r.other, 0)} {
			r.expectError(waitForAnswer(), protocol.Unavailable, "not committed")
		}
		time.Sleep(5 * time.Second) // virtual
		r.InterceptEntries(nil)
		time.Sleep(time.Second)
		r.expectReceiptFromEveryReplica(r.meter)
		r.expectReceiptFromEveryReplica(r.other)
		r.expectSealedSum(r.meter, r.other)
	})
}

func TestRetainedBatchIsDroppedOnceOneOfItsUploadsIsCommitted(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.GetService(0).Attach(leaderlessLog{r.GetLog()})
		for _, waitForAnswer := range []func() error{r.startUpload(r.meter, 0), r.startUpload(r.other, 0)} {
			r.expectError(waitForAnswer(), protocol.Unavailable, "not committed")
		}
		r.check(r.startUpload(r.meter, 1)())
		entryCount := len(r.GetEntries())
		r.GetService(0).Attach(r.GetLog())
		time.Sleep(time.Second) // virtual
		if count := r.countBatchEntries(entryCount); count != 0 {
			r.t.Errorf("%d further batches were proposed, expected none", count)
		}
		r.expectNoReceipt(r.other)
		r.expectSealedSum(r.meter)
	})
}

type leaderlessLog struct{ machine.Log }

func (leaderlessLog) Propose(context.Context, ...[]byte) error { return replica.ErrUnavailable }
