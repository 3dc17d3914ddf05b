package shard_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
)

func TestCheckInsOfOneBatchHaveTheirOwnVerdicts(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.openCheckIn(r.round.ID + 1)
		var messages []protocol.CheckIn
		for _, id := range []identity.MeterID{1, 2, 3, 4, 4} {
			_, message := r.newCheckIn(id)
			messages = append(messages, message)
		}
		messages[1].Signature[0] ^= 1
		messages[2].Ticket = &protocol.Ticket{Vote: protocol.Vote{Credential: messages[2].Credential}}
		messages = append(messages, messages[0])
		entryCount, codes := len(r.GetEntries()), make([]protocol.Code, len(messages))
		var senders sync.WaitGroup
		for index := range messages {
			senders.Go(func() { codes[index] = protocol.GetCode(r.sendCheckIn(&messages[index])) })
			synctest.Wait()
		}
		senders.Wait()
		if expected := []protocol.Code{0, protocol.Unauthorized, protocol.Unauthorized, 0, protocol.Conflict, 0}; !slices.Equal(codes, expected) {
			r.t.Errorf("the codes are %v, expected %v", codes, expected)
		}
		if addedCount, rosterCount := len(r.GetEntries())-entryCount, r.GetStatus(1).RosterCount; addedCount != 1 || rosterCount != 2 {
			r.t.Errorf("%d entries added %d meters, expected 1 and 2", addedCount, rosterCount)
		}
	})
}

func TestUncommittedCheckInIsNotAcknowledged(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.openCheckIn(r.round.ID + 1)
		r.InterceptEntries(func([]byte) error { return replica.ErrUnavailable })
		_, err := r.checkIn(1)
		r.expectError(err, protocol.Unavailable, "")
	})
}

func TestCheckInThatWaitsForStorageCountsAsDeferred(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.openCheckIn(r.round.ID + 1)
		service := r.GetService(0)
		r.InterceptEntries(func([]byte) error {
			time.Sleep(10 * time.Second)
			return replica.ErrUnavailable
		})
		_, message := r.newCheckIn(1)
		go func() { _ = r.sendCheckIn(&message) }()
		start := time.Now()
		for _, step := range []struct {
			elapsed       time.Duration
			expectedCount int
		}{{500 * time.Millisecond, 0}, {2 * time.Second, 1}, {12 * time.Second, 1}, {15 * time.Second, 0}} {
			time.Sleep(step.elapsed - time.Since(start))
			var status control.ReplicaStatus
			if service.FillStatus(&status); status.DeferredCount != step.expectedCount {
				r.t.Errorf("DeferredCount is %d after %v, expected %d", status.DeferredCount, step.elapsed, step.expectedCount)
			}
		}
	})
}

func TestRepeatedOrForgedCheckInsAddNoDeferrals(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		r.openCheckIn(r.round.ID + 1)
		r.InterceptEntries(func([]byte) error { return replica.ErrUnavailable })
		_, message := r.newCheckIn(1)
		_, forged := r.newCheckIn(2)
		forged.Signature[0] ^= 1
		r.expectError(r.sendCheckIn(&forged), protocol.Unauthorized, "")
		for range 3 {
			r.expectError(r.sendCheckIn(&message), protocol.Unavailable, "")
		}
		time.Sleep(2 * time.Second)
		if count := r.GetStatus(0).DeferredCount; count != 1 {
			r.t.Errorf("DeferredCount is %d, expected 1", count)
		}
	})
}
