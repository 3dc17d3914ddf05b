package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// isBehind reports whether comparison proves a loss of the coordinator that is not recorded yet.
func (s *State) isBehind(comparison *control.Comparison) bool {
	return s.hasForgottenDirective(comparison) || s.hasForgottenReceipt(comparison)
}

// hasForgottenDirective reports whether a shard follows a later directive than the state has produced. The loss of the
// tasks below minTaskSequence is already recorded.
func (s *State) hasForgottenDirective(comparison *control.Comparison) bool {
	return comparison.Round != 0 && comparison.Round.GetSequence() >= s.minTaskSequence &&
		(comparison.Round > s.bundle.Version || comparison.Round == s.bundle.Version && comparison.Revision > s.revision)
}

// hasForgottenReceipt reports whether a meter has presented a receipt that the state lacks, such as one of a round
// whose number it has skipped.
func (s *State) hasForgottenReceipt(comparison *control.Comparison) bool {
	round := comparison.MissingReceiptRound
	if round == 0 || round < s.losses.firstKnownRound || round.GetSequence() < s.minTaskSequence {
		return false
	}
	// A receipt is issued only after its checkpoint is stored. If the shard has the whole checkpoint, that lacks the receipt too.
	if round == s.bundle.Version && comparison.MissingReceiptCount == 0 && !comparison.LacksCheckIns && !comparison.IsReopened {
		return true
	}
	if round >= s.bundle.Version {
		return s.getCursor().IsBefore(protocol.Cursor{Round: round, Phase: protocol.PhaseUpload})
	}
	index, isListed := s.searchHistory(round)
	if isListed {
		return s.history[index].ReceiptCount == 0 && !s.history[index].ReportsLostState()
	}
	return index > 0 || len(s.history) < maxHistoryCount
}

// recordOwnLoss records a loss of the coordinator. It always returns an error, which says what the round is waiting for.
func (d *driver) recordOwnLoss(ctx context.Context) error {
	state := d.getState()
	comparisons := make([]*control.Comparison, len(state.listActiveShards()))
	err := forEachShard(state, func(index int) (err error) {
		comparisons[index], err = d.compareShard(ctx, state, index)
		return err
	})
	if err != nil {
		return err
	}
	loss, err := state.newOwnLoss(comparisons, *d.observeCoordinator(state))
	if err != nil {
		return err
	}
	return d.commitLoss(ctx, loss)
}

// newOwnLoss returns the command that records a loss of the coordinator, given all shards' comparisons.
func (s *State) newOwnLoss(comparisons []*control.Comparison, observed observations) (lossCommand, error) {
	lastVersion, receiptRound, shardCount := s.bundle.Version, protocol.RoundID(0), 0
	for _, comparison := range comparisons {
		if lastVersion, shardCount = max(lastVersion, comparison.Round), max(shardCount, comparison.ShardCount); s.hasForgottenReceipt(comparison) {
			receiptRound = max(receiptRound, comparison.MissingReceiptRound)
		}
	}
	reasons := describeReportedLosses(s.losses.own)
	if slices.ContainsFunc(comparisons, s.hasForgottenDirective) {
		reasons = append(reasons, fmt.Sprintf("the shards had reached round %v by steps that it has no record of", lastVersion))
	}
	if receiptRound != 0 {
		reasons = append(reasons, fmt.Sprintf("a meter has presented a receipt of round %v, whose uploads it has no record of", receiptRound))
	}
	if s.round.chain.isLossProved() {
		reasons = append(reasons, fmt.Sprintf("key holders have stored a checkpoint of round %v, whose uploads it has no record of", s.bundle.Version))
	}
	if len(reasons) == 0 {
		return nil, errors.New("the shards no longer show a loss")
	}
	for index := len(s.shards); index < shardCount; index++ {
		reasons = append(reasons, fmt.Sprintf("it forgot %s, which required `blindcohort operator add-shard` again", control.FormatShardGroup(index)))
	}
	loss := &recordForgottenRounds{
		recordLoss: recordLoss{Revision: s.revision, Group: control.CoordinatorGroup, Reported: s.losses.own},
		Rounds:     s.listForgottenRounds(comparisons, &observed),
		UnixNano:   observed.getMajorityTime().UnixNano(),
	}
	for index, comparison := range comparisons {
		loss.MayLackRounds = loss.MayLackRounds || receiptRound != 0 || comparison.Round == 0 || s.findShardLoss(index, comparison) != nil
	}
	switch {
	case lastVersion == 0:
		return &dismissLosses{loss.recordLoss}, nil
	case s.canContinueTask(lastVersion, receiptRound, &observed):
		var err error
		loss.LastOpenedRound, observed.hasComparedShard = s.findHighestDraw(loss, observed.getMajorityTime()), true
		if loss.MinVersion, err = chooseVersion(&s.task.Policy, max(lastVersion, receiptRound), loss.LastOpenedRound, &observed); err != nil {
			return nil, fmt.Errorf("the record of the coordinator's loss waits for %w", err)
		}
	default:
		loss.MinTaskSequence = lastVersion.GetSequence() + 1
		reasons = append(reasons, fmt.Sprintf("this required `blindcohort operator task` with a later task than %d", lastVersion.GetSequence()))
	}
	loss.Reason = strings.Join(reasons, "; ")
	return loss, nil
}

// canContinueTask reports whether the clock will soon give the current task a version above lastVersion and receiptRound.
// A receipt from the far future is forged, or the clocks were restored with the disks.
func (s *State) canContinueTask(lastVersion, receiptRound protocol.RoundID, observed *observations) bool {
	if lastVersion.GetSequence() != getTaskSequence(s.task) || !s.task.Policy.HasClockNumbers() || !s.mayPublishTask(s.task) {
		return false
	}
	return receiptRound <= lastVersion || !observed.isFarFuture(&s.task.Policy, receiptRound)
}

// listForgottenRounds returns the rounds, up to the current task's, that may have had uploads which the state lacks.
func (s *State) listForgottenRounds(comparisons []*control.Comparison, observed *observations) (rounds []protocol.RoundID) {
	isVersionInDoubt := observed.mayHaveForgottenSteps || len(s.losses.own) > 0 || s.round.chain.isLossProved() ||
		slices.ContainsFunc(comparisons, s.hasForgottenDirective)
	if isVersionInDoubt && s.round.phase != protocol.PhaseIdle {
		rounds = append(rounds, s.bundle.Version)
	}
	for _, comparison := range comparisons {
		if isVersionInDoubt {
			rounds = append(rounds, comparison.UploadRounds...)
		}
		if s.hasForgottenReceipt(comparison) {
			rounds = append(rounds, comparison.MissingReceiptRound)
		}
	}
	slices.Sort(rounds)
	return slices.DeleteFunc(slices.Compact(rounds), func(round protocol.RoundID) bool { return round.GetSequence() > getTaskSequence(s.task) })
}

// findHighestDraw returns a round with the highest draw of the current task that meters may have used by now.
func (s *State) findHighestDraw(loss *recordForgottenRounds, now time.Time) protocol.RoundID {
	rounds := append([]protocol.RoundID{s.lastOpenedRound}, loss.Rounds...)
	if number, err := s.task.Policy.ComputeNumber(now, policy.DrawIndexCount-1); err == nil && loss.MayLackRounds {
		rounds = append(rounds, protocol.NewRoundID(s.task.Policy.Sequence, number))
	}
	return slices.MaxFunc(rounds, func(a, b protocol.RoundID) int {
		return cmp.Compare(getMinDraw(&s.task.Policy, a), getMinDraw(&s.task.Policy, b))
	})
}
