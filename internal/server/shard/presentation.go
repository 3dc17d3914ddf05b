package shard

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/ctxtime"
	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/wire"
)

// If majorities of a shard and of the coordinator reboot onto old disks, only the meters know of the lost receipts.
//
//  1. A meter presents its receipt until the round ends; see [protocol.ComputePresentationInterval].
//  2. A shard that lacks a presented receipt commits [recordMissingReceipt], and the coordinator refuses the round.
//  3. A rebooted replica withholds rosters and sums until it has served for [protocol.ComputePresentationWindow] without
//     interruption. The coordinator needs both from a majority, so the reboot of a minority delays nothing.
//  4. Every later task gets a window of its own on that replica. The disks may be from before an earlier run of that task,
//     whose receipts the shard ignores until it has the task. Only a clock could tell a new task from such a one.
const (
	servingPollInterval = 20 * time.Millisecond
	// maxServingPollGap is the time between two polls above which the process counts as having been paused.
	maxServingPollGap = 3 * time.Second
)

// recordMissingReceipt marks the rounds up to that of a receipt as lost, if the state lacks the receipt. Its signature is verified.
type recordMissingReceipt struct{ protocol.Receipt }

func (r *recordMissingReceipt) Apply(s *State, _ []byte) error {
	if cursor := s.getCursor(); s.lacksReceipt(&r.Receipt) {
		gap := roundGap{cursor.Round, r.Round + 1}
		if cursor.Phase == protocol.PhaseSeal && cursor.Round < r.Round {
			gap.first++ // that round is complete
		}
		s.archive.gaps = append(s.archive.gaps, gap)
	}
	return nil
}

// lacksReceipt reports whether a valid receipt would prove a loss that is not recorded yet. The shard may have fallen back to
// before the receipt's round, which it would then run again. A receipt of a later task does not count, so that a new task ends
// the effect of a stolen receipt key.
func (s *State) lacksReceipt(receipt *protocol.Receipt) bool {
	round := s.getCursor().Round
	if round == 0 || receipt.Round < round || receipt.Round.Sequence() != round.Sequence() ||
		protocol.AssignPartition(receipt.MeterID, len(s.directive.Announcement.Directory.Shards)) != s.index {
		return false
	}
	if s.isRoundLost(receipt.Round, receipt.Round == round && s.terms.round != nil) {
		return false
	}
	isCommitted, _ := s.checkUpload(receipt)
	return !isCommitted
}

// isRoundLost reports whether a gap records a loss in round. An open gap ends when the next round opens, so it records
// only a round that is already open.
func (s *State) isRoundLost(round protocol.RoundID, isRoundOpen bool) bool {
	return slices.ContainsFunc(s.archive.gaps, func(gap roundGap) bool {
		return gap.first <= round && round < gap.end && (isRoundOpen || gap.end != openGapEnd)
	})
}

// getPolicy returns the policy of the directive, or nil if there is none.
func (s *State) getPolicy() *policy.Policy {
	terms := new(policy.Policy)
	if _, err := wire.UnmarshalPrefix(s.directive.Task, terms); err != nil {
		return nil
	}
	return terms
}

// checkPresentedReceipt returns nil once the shard has the receipt or has recorded its loss, or if it is irrelevant or invalid.
func (s *Service) checkPresentedReceipt(ctx context.Context, receipt *protocol.Receipt) error {
	findPolicyIfMissing := func(state *State) *policy.Policy {
		if !state.lacksReceipt(receipt) {
			return nil
		}
		return state.getPolicy()
	}
	if terms := machine.Query(s.machine, findPolicyIfMissing); terms == nil || !terms.ReceiptKey.Verify(receipt.Digest(), receipt.Signature) {
		return nil
	}
	// Usually this replica only lags behind the one that issued the receipt, which needs no log entry.
	if err := (*s.log.Load()).Barrier(ctx); err != nil {
		return machine.ConvertLogError(err)
	}
	if machine.Query(s.machine, findPolicyIfMissing) == nil {
		return nil
	}
	return s.propose(ctx, &recordMissingReceipt{*receipt}, nil)
}

// awaitPresentations acknowledges the replica's reboot for each task, once it has served that task for the window.
func (s *Service) awaitPresentations(ctx context.Context) {
	log := *s.log.Load()
	var (
		windowSequence            uint32 // of the task that the replica has served since windowStart, or 0
		windowStart, lastPollTime time.Time
	)
	for ctx.Err() == nil {
		_, superseded := s.board.GetDirective()
		status, terms := log.Status(), machine.Query(s.machine, (*State).getPolicy)
		switch {
		case !status.Serving:
			windowSequence = 0
		case terms == nil || terms.Sequence <= status.AcknowledgedSequence:
			windowSequence = 0
			select {
			case <-ctx.Done():
			case <-superseded:
			}
			continue
		case terms.Sequence != windowSequence || time.Since(lastPollTime) > maxServingPollGap:
			windowSequence, windowStart = terms.Sequence, time.Now()
		case time.Since(windowStart) >= protocol.ComputePresentationWindow(terms):
			if err := log.AcknowledgeReboot(terms.Sequence); err != nil {
				s.logger.Warn("the next start will wait for the meters' receipts again", "error", err)
			}
		}
		lastPollTime = time.Now()
		_ = ctxtime.Sleep(ctx, servingPollInterval) // fails only when ctx is done
	}
}

// checkPresentationWindow returns an error until [Service.awaitPresentations] has acknowledged the last reboot for the state's task.
func (s *Service) checkPresentationWindow(state *State) error {
	if terms := state.getPolicy(); terms != nil && terms.Sequence > (*s.log.Load()).Status().AcknowledgedSequence {
		return protocol.Errorf(protocol.Unavailable, "the replica may have rebooted onto an old disk, and gives the meters %v to present their receipts",
			protocol.ComputePresentationWindow(terms))
	}
	return nil
}

// summarizeRoster is [State.summarizeRoster] after the window. A roster that closes after the reboot may lack the holders of lost receipts.
func (s *Service) summarizeRoster(state *State, round protocol.RoundID) (*control.Roster, error) {
	if err := s.checkPresentationWindow(state); err != nil {
		return nil, err
	}
	return state.summarizeRoster(round)
}

// summarizeSum is [State.summarizeSum] after the window. A roster that has all its uploads needs none, since it closed before the reboot.
func (s *Service) summarizeSum(state *State, round protocol.RoundID) (*control.Sum, error) {
	if err := s.checkPresentationWindow(state); err != nil && state.receiptCount < len(state.roster) {
		return nil, err
	}
	return state.summarizeSum(round)
}
