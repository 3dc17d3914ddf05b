package shard

import (
	"context"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
)

// If majorities of a shard and of the coordinator return with disks from before a round, only the meters know of its receipts. Each
// presents its last one. A shard that lacks it commits [recordMissingReceipt], and the coordinator records the loss.

// recordMissingReceipt records a receipt that the state lacks. Its signature is verified. The shard accepts no further
// upload in the rounds up to the receipt's.
type recordMissingReceipt struct{ protocol.Receipt }

func (r *recordMissingReceipt) Apply(s *State, _ []byte) error {
	if !s.lacksReceipt(&r.Receipt) {
		return nil
	}
	if s.firstEvidenceRound != 0 {
		s.missingReceiptRound = max(s.missingReceiptRound, r.Round)
	}
	if cursor := s.getCursor(); r.Round >= cursor.Round {
		gap := roundGap{cursor.Round, r.Round + 1}
		if cursor.Phase == protocol.PhaseSeal && cursor.Round < r.Round {
			gap.first++ // that round is complete
		}
		s.archive.gaps = append(s.archive.gaps, gap)
	}
	return nil
}

// lacksReceipt reports whether a valid receipt would prove a loss that is not recorded yet. Only receipts of the
// current task count, so that a new task ends the effect of a stolen receipt key.
func (s *State) lacksReceipt(receipt *protocol.Receipt) bool {
	switch round := s.getCursor().Round; {
	case round == 0 || receipt.Round.GetSequence() != round.GetSequence() ||
		protocol.AssignPartition(receipt.MeterID, len(s.directive.Announcement.Directory.Shards)) != s.index:
		return false
	case receipt.Round < round:
		isNewEvidence := s.firstEvidenceRound != 0 && receipt.Round >= max(s.firstEvidenceRound, s.archive.firstRound, s.missingReceiptRound+1)
		return isNewEvidence && !s.archive.findRound(receipt.Round).hasReceipt(receipt)
	case s.isRoundLost(receipt.Round, receipt.Round == round && s.roundParameters.round != nil):
		return false
	}
	isCommitted, _ := s.checkUpload(receipt)
	return !isCommitted
}

// updateFirstEvidenceRound must follow each change of the directive, whose announcement was previous.
func (s *State) updateFirstEvidenceRound(previous *protocol.Announcement) {
	current := &s.directive.Announcement
	if current.Round.GetSequence() == previous.Round.GetSequence() && len(current.Directory.Shards) == len(previous.Directory.Shards) {
		return
	}
	if taskPolicy := s.getPolicy(); taskPolicy == nil || !taskPolicy.HasClockNumbers() {
		return
	}
	// A cluster may have forgotten an earlier run of the task, so its receipts count unless a meter may have moved from another shard.
	switch firstRound := protocol.NewRoundID(current.Round.GetSequence(), 1); {
	case previous.Round == 0 && s.index == 0: // no task is published without shard 0
		s.firstEvidenceRound, s.archive.firstRound = firstRound, firstRound
	case previous.Round != 0 && previous.Round < firstRound:
		s.firstEvidenceRound = firstRound
	default:
		s.firstEvidenceRound = current.Round
	}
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
	taskPolicy := new(policy.Policy)
	if _, err := wire.UnmarshalPrefix(s.directive.Task, taskPolicy); err != nil {
		return nil
	}
	return taskPolicy
}

// checkPresentedReceipt returns nil once the shard has the receipt or has recorded its loss, or if it is irrelevant or invalid.
func (s *Service) checkPresentedReceipt(ctx context.Context, receipt *protocol.Receipt) error {
	getRoundParametersIfMissing := func(state *State) *policy.Policy {
		if !state.lacksReceipt(receipt) {
			return nil
		}
		return state.getPolicy()
	}
	if taskPolicy := machine.Query(s.machine, getRoundParametersIfMissing); taskPolicy == nil || !taskPolicy.ReceiptKey.Verify(receipt.ComputeDigest(), receipt.Signature) {
		return nil
	}
	// Usually this replica only lags behind the one that issued the receipt, which needs no log entry.
	if err := (*s.log.Load()).Barrier(ctx); err != nil || machine.Query(s.machine, getRoundParametersIfMissing) == nil {
		return machine.ConvertLogError(err)
	}
	return s.propose(ctx, &recordMissingReceipt{*receipt}, nil)
}
