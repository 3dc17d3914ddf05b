package shard_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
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
