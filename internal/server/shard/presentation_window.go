package shard

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// Within [protocol.ComputePresentationWindow], a running meter presents its receipt to one replica after the other,
// until one answers. A replica answers only if the shard has the receipt or has committed its loss, and retains it otherwise.
// A process that has listened for that long therefore knows of every lost receipt, whether or not the shard had a leader.
const (
	listeningPollInterval = 200 * time.Millisecond
	// maxListeningPollGap is the time between two polls above which the process counts as having been paused.
	maxListeningPollGap = 3 * time.Second
)

// presentationWindow is what a process has heard from the holders of receipts.
type presentationWindow struct {
	mutex               sync.Mutex
	firstEvidenceRound  protocol.RoundID // of the state since startTime
	startTime, pollTime time.Time
	retained            map[protocol.Receipt]bool // valid, absent from the local state, and not yet compared with the log
}

// measureDuration returns for how long the process has run without a pause, and with the task and shards of firstEvidenceRound.
func (w *presentationWindow) measureDuration(firstEvidenceRound protocol.RoundID) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	now := time.Now()
	if firstEvidenceRound != w.firstEvidenceRound || now.Sub(w.pollTime) > maxListeningPollGap {
		w.firstEvidenceRound, w.startTime = firstEvidenceRound, now
	}
	w.pollTime = now
	return now.Sub(w.startTime)
}

func (w *presentationWindow) retainReceipt(receipt *protocol.Receipt, maxCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.retained) < maxCount {
		w.retained[*receipt] = true
	} else if !w.retained[*receipt] {
		w.startTime = time.Now() // its holder must present it again
	}
}

func (w *presentationWindow) removeReceipt(receipt *protocol.Receipt) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.retained, *receipt)
}

func (w *presentationWindow) listReceipts() []protocol.Receipt {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Keys(w.retained))
}

func (s *Service) measureListeningTime() time.Duration {
	return machine.Query(s.machine, func(state *State) time.Duration { return s.window.measureDuration(state.firstEvidenceRound) })
}

// pollListeningTime runs until ctx is done.
func (s *Service) pollListeningTime(ctx context.Context) {
	for s.measureListeningTime(); ctxtime.Sleep(ctx, listeningPollInterval) == nil; {
		s.measureListeningTime()
	}
}

// checkPresentedReceipt returns nil once the shard has the receipt or has recorded its loss, or if it is irrelevant or invalid.
func (s *Service) checkPresentedReceipt(ctx context.Context, receipt *protocol.Receipt) error {
	terms := machine.Query(s.machine, func(state *State) *policy.Policy {
		if !state.lacksReceipt(receipt) {
			return nil
		}
		return state.getPolicy()
	})
	if terms == nil || !terms.ReceiptKey.Verify(receipt.Digest(), receipt.Signature) {
		return nil
	}
	s.window.retainReceipt(receipt, terms.MaxRosterSize)
	return s.recordMissingReceipts(ctx, *receipt)
}

// recordMissingReceipts compares retained receipts with the log.
func (s *Service) recordMissingReceipts(ctx context.Context, receipts ...protocol.Receipt) error {
	// Usually this replica only lags behind the one that issued a receipt, which needs no log entry.
	if err := (*s.log.Load()).Barrier(ctx); err != nil {
		return machine.ConvertLogError(err)
	}
	for _, receipt := range receipts {
		if machine.Query(s.machine, func(state *State) bool { return state.lacksReceipt(&receipt) }) {
			if err := s.propose(ctx, &recordMissingReceipt{receipt}, nil); err != nil {
				return err
			}
		}
		s.window.removeReceipt(&receipt)
	}
	return nil
}

// requirePresentations runs serveSum once the log has the loss of any receipt that a running meter holds.
// A roster that has all its uploads can have lost none.
func (s *Service) requirePresentations(serveSum httpapi.Handler) httpapi.Handler {
	return func(ctx context.Context, call *httpapi.Call) error {
		sealed := protocol.Cursor{Round: call.GetRound(), Phase: protocol.PhaseSeal}
		if call.Err() != nil {
			return call.Err()
		}
		current, err := s.getTerms(ctx, sealed)
		if err != nil {
			return err
		}
		remainingTime := protocol.ComputePresentationWindow(&current.round.Task.Policy) - s.measureListeningTime()
		if remainingTime > 0 && machine.Query(s.machine, func(state *State) bool { return state.receiptCount < len(state.roster) }) {
			return protocol.Errorf(protocol.Unavailable, "the servers may have restarted on old disks, so the meters have another %v to present their receipts",
				remainingTime.Round(time.Second))
		}
		if err := s.recordMissingReceipts(ctx, s.window.listReceipts()...); err != nil {
			return err
		}
		return serveSum(ctx, call)
	}
}
