package shard

import (
	"context"
	"slices"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// A meter takes part in a round by signing a record for it, and in at most MaxParticipations rounds of a
// task. That bounds both the uploads of a stolen key and its attempts at the proof. A correct meter charges
// its budget before it signs and stops at the same count, so no fault brings it to the limit earlier.

// participation counts the rounds of the current task in which a meter has signed a record.
type participation struct {
	count     int
	lastRound protocol.RoundID
}

type participationTable map[identity.MeterID]participation

// Code implements [wire.Message]. The table must not be nil.
func (t participationTable) Code(c *wire.Codec) {
	codeMeterMap(c, t, func(c *wire.Codec, entry *participation) {
		c.Int(&entry.count)
		entry.lastRound.Code(c)
	})
}

// addRound counts round unless it, or a later one, is already counted.
func (t participationTable) addRound(meterID identity.MeterID, round protocol.RoundID) {
	if entry := t[meterID]; entry.lastRound < round {
		t[meterID] = participation{entry.count + 1, round}
	}
}

// countParticipations counts a round for meters that sent their records and committed no upload.
type countParticipations struct{ meterList }

func (p *countParticipations) Apply(s *State, _ []byte) error {
	if p.Round.GetSequence() == s.getCursor().Round.GetSequence() {
		for _, meterID := range p.MeterIDs {
			s.participations.addRound(meterID, p.Round)
		}
	}
	return nil
}

// maxQueuedReportCount is the number of rounds whose counts a replica keeps while it cannot commit them.
const maxQueuedReportCount = 16

// queueParticipations queues the meters whose records this replica has verified in an upload phase that
// has ended, except those that state already counts. A restart loses them, like their attempts.
func (s *Service) queueParticipations(state *State, started meterList) {
	started.MeterIDs = slices.DeleteFunc(started.MeterIDs, func(meterID identity.MeterID) bool {
		return state.participations[meterID].lastRound >= started.Round
	})
	if len(started.MeterIDs) > 0 {
		select {
		case s.participationReports <- &countParticipations{started}:
		default:
		}
	}
}

// Run commits the queued participations and batches, and runs the replica's timers until ctx is done. Otherwise a shard acts
// only on requests.
func (s *Service) Run(ctx context.Context) {
	var timers sync.WaitGroup
	timers.Go(func() { s.publisher.WatchCoordinator(ctx) })
	timers.Go(func() { s.proposeRetainedBatches(ctx) })
	for {
		select {
		case <-ctx.Done():
			timers.Wait() // not deferred, because a panic would wait too
			return
		case report := <-s.participationReports:
			_ = control.Retry(ctx, func() error { return s.propose(ctx, report, nil) }) // fails only when ctx is done
		}
	}
}
