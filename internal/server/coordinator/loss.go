package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
	"blindcohort/internal/wire"
)

// A loss of committed state has three kinds of evidence. A group reports that a majority of its
// replicas knew of their loss; a shard contradicts the coordinator's checkpoint or its last endorsed
// round; or a shard has a directive that the coordinator has forgotten. The driver looks for all three
// continuously, and once more before it opens a round, fixes its roster, fixes its sum and publishes it.

// checkpointInterval is the least time between two checkpoints of a shard in the upload phase. Receipts
// wait for them.
const checkpointInterval = 10 * time.Millisecond

// versionShardIndex is the shard that must store a bundle version before the coordinator opens its round or
// publishes the next one. Its round therefore bounds the versions that a coordinator has forgotten.
const versionShardIndex = 0

// errLossRecorded ends a step whose state a loss has made obsolete.
var errLossRecorded = errors.New("it has lost committed state")

// compareShard returns a shard's comparison with its checkpoint in state.
func (d *driver) compareShard(ctx context.Context, state *State, shardIndex int) (*control.Comparison, error) {
	return d.compareCheckpoint(ctx, shardIndex, state.bundle.Version, new(state.round.getCheckpoint(shardIndex).Checkpoint))
}

func (d *driver) compareCheckpoint(ctx context.Context, shardIndex int, round protocol.RoundID, checkpoint *control.Checkpoint) (*control.Comparison, error) {
	group := d.monitor.getGroup(control.FormatShardGroup(shardIndex))
	leader := findLeader(&group)
	if leader == nil {
		return nil, errors.New("it has no leader")
	}
	return callReplica(ctx, d.monitor, group.Name, leader.PeerAddress, func(ctx context.Context, path control.Group) (*control.Comparison, error) {
		return path.CompareCheckpoint(ctx, round, checkpoint)
	})
}

// addLaterCheckpoint sets comparison.Current and comparison.IsRoundLost if the shard is in a later round than state.
func (d *driver) addLaterCheckpoint(ctx context.Context, state *State, shardIndex int, comparison *control.Comparison) error {
	if comparison.Round <= state.bundle.Version {
		return nil
	}
	later, err := d.compareCheckpoint(ctx, shardIndex, comparison.Round, new(control.Checkpoint))
	if err != nil {
		return err
	}
	if later.Round != comparison.Round {
		return errors.New("the round has advanced meanwhile")
	}
	comparison.Current, comparison.IsRoundLost = later.Current, later.IsRoundLost
	return nil
}

// verifyShard returns nil if the shard has lost nothing, and the coordinator has stored its checkpoint.
func (d *driver) verifyShard(ctx context.Context, shardIndex int) error {
	state := d.getState()
	comparison, err := d.compareShard(ctx, state, shardIndex)
	if err != nil {
		return err
	}
	// The coordinator's loss is recorded first, because that needs to know of a simultaneous loss of the shard.
	if state.isBehind(comparison) {
		// Usually the state has advanced during the request. The barrier excludes that of a deposed leader.
		if err := d.getLog().Barrier(ctx); err != nil {
			return err
		}
		if !d.getState().isBehind(comparison) {
			return errors.New("the round has advanced meanwhile")
		}
		return d.recordOwnLoss(ctx)
	}
	if loss := state.findShardLoss(shardIndex, comparison); loss != nil {
		return errors.Join(errLossRecorded, d.commitLoss(ctx, loss))
	}
	d.hasComparedShard.Store(true)
	if shardIndex == versionShardIndex {
		d.storedVersion.Store(uint64(comparison.Round))
	}
	previous := state.round.getCheckpoint(shardIndex)
	if shardIndex >= state.round.shardCount || slices.Equal(wire.Marshal(&previous.Checkpoint), wire.Marshal(&comparison.Current)) {
		return nil
	}
	err = d.propose(ctx, state.newExtension(shardIndex, comparison.Current), nil)
	if err == nil && comparison.Current.Phase == protocol.PhaseSeal {
		return d.verifyShard(ctx, shardIndex) // tells the shard that its last receipts are in a stored checkpoint
	}
	return err
}

// forEachShard calls visit for the active shards at the same time, and returns the first error.
func forEachShard(state *State, visit func(shardIndex int) error) error {
	var tasks errgroup.Group
	for index := range state.listActiveShards() {
		tasks.Go(func() error {
			if err := visit(index); err != nil {
				return fmt.Errorf("%s: %w", control.FormatShardGroup(index), err)
			}
			return nil
		})
	}
	return tasks.Wait()
}

func (d *driver) verifyShards(ctx context.Context, state *State) error {
	return forEachShard(state, func(index int) error { return d.verifyShard(ctx, index) })
}

// watchShard verifies a shard until ctx is done. It pauses in the phases in which the driver does so.
func (d *driver) watchShard(ctx context.Context, shardIndex int) {
	for ctx.Err() == nil {
		directive, superseded := d.board.GetDirective()
		state, startTime, delay := d.getState(), time.Now(), getPollInterval(directive)
		if phase := state.round.phase; phase != protocol.PhaseRoster && phase != protocol.PhaseSeal && len(state.losses.own) == 0 {
			// The status shows an unavailable shard.
			if err := d.verifyShard(ctx, shardIndex); err == nil && phase == protocol.PhaseUpload {
				delay = checkpointInterval - time.Since(startTime)
			}
		}
		waitForChange(ctx, superseded, delay)
	}
}

// findShardLoss returns the command that records what comparison proves of a shard, or nil.
func (s *State) findShardLoss(shardIndex int, comparison *control.Comparison) *recordLoss {
	loss := &recordLoss{Revision: s.revision, Group: control.FormatShardGroup(shardIndex)}
	loss.Reported = slices.DeleteFunc(slices.Clone(comparison.Losses), func(loss replica.StateLoss) bool { return s.losses.isReported(&loss) })
	reasons := describeReportedLosses(loss.Reported)
	if comparison.LacksCheckIns {
		reasons = append(reasons, fmt.Sprintf("its roster no longer starts with the %d check-ins that it had", s.round.getCheckpoint(shardIndex).RosterCount))
	}
	if comparison.MissingReceiptCount > 0 {
		reasons = append(reasons, fmt.Sprintf("it lacks %d receipted updates", comparison.MissingReceiptCount))
	}
	if comparison.IsReopened {
		reasons = append(reasons, fmt.Sprintf("it has been in an earlier phase since it reached phase %v", s.round.getCheckpoint(shardIndex).Phase))
	}
	if s.losses.contradictsPublication(shardIndex, comparison) {
		reasons = append(reasons, fmt.Sprintf("its receipts of round %v are no longer the %d that were endorsed",
			s.losses.publishedRound, s.losses.publishedReceiptCounts[shardIndex]))
	}
	if comparison.IsRoundLost && len(reasons) == 0 && (shardIndex < s.round.shardCount || s.isBehind(comparison) || s.isFirstIdleLoss(comparison)) {
		reasons = append(reasons, presentedReceiptReason)
	}
	if comparison.IsRoundLost && len(loss.Reported) == 0 && shardIndex < s.round.shardCount && s.round.phase < protocol.PhaseUpload {
		reasons = []string{presentedReceiptReason} // the coordinator has forgotten the uploads too
	}
	if loss.Reason = strings.Join(reasons, "; "); loss.Reason == "" {
		return nil
	}
	return loss
}

// isFirstIdleLoss reports whether both groups are between rounds, and no presented receipt of the current task is recorded yet.
// Such a loss refuses no round, so the shard goes on reporting it.
func (s *State) isFirstIdleLoss(comparison *control.Comparison) bool {
	return s.round.phase == protocol.PhaseIdle && comparison.Current.Phase == protocol.PhaseIdle &&
		!slices.ContainsFunc(s.losses.records, func(record control.LossRecord) bool {
			return record.Reason == presentedReceiptReason && record.Round.Sequence() == getTaskSequence(s.task)
		})
}

func describeReportedLosses(losses []replica.StateLoss) (reasons []string) {
	for _, loss := range losses {
		reasons = append(reasons, fmt.Sprintf("replicas %v, a majority, had empty, outdated or damaged disks at the same time", loss.MemberIDs))
	}
	return reasons
}

// isBehind reports whether a shard follows a later directive than the state has produced. The loss of the
// tasks below minTaskSequence is already recorded.
func (s *State) isBehind(comparison *control.Comparison) bool {
	return comparison.Round != 0 && comparison.Round.Sequence() >= s.minTaskSequence &&
		(comparison.Round > s.bundle.Version || comparison.Round == s.bundle.Version && comparison.Revision > s.revision)
}

// recordOwnLoss moves the coordinator past every bundle version that it may have forgotten. It always
// returns an error, which says what the round is waiting for.
func (d *driver) recordOwnLoss(ctx context.Context) error {
	state := d.getState()
	comparisons := make([]*control.Comparison, len(state.listActiveShards()))
	err := forEachShard(state, func(index int) (err error) {
		if comparisons[index], err = d.compareShard(ctx, state, index); err != nil {
			return err
		}
		return d.addLaterCheckpoint(ctx, state, index, comparisons[index])
	})
	if err != nil {
		return err
	}
	loss, err := state.newOwnLoss(comparisons)
	if err != nil {
		return err
	}
	loss.UnixNano = time.Now().UnixNano()
	return errors.Join(errLossRecorded, d.commitLoss(ctx, loss))
}

// newOwnLoss returns the command that records a loss of the coordinator, given all shards' comparisons.
func (s *State) newOwnLoss(comparisons []*control.Comparison) (*recordLossOfVersions, error) {
	lastRound, reasons := s.bundle.Version, describeReportedLosses(s.losses.own)
	var lastUploadRound protocol.RoundID
	shardCount := 0
	for _, comparison := range comparisons {
		shardCount = max(shardCount, comparison.ShardCount)
		lastRound, lastUploadRound = max(lastRound, comparison.Round), max(lastUploadRound, findLastUploadRound(comparison))
	}
	if slices.ContainsFunc(comparisons, s.isBehind) {
		reasons = append(reasons, fmt.Sprintf("the shards had reached round %v by steps that it has no record of", lastRound))
	}
	if len(reasons) == 0 {
		if !s.mayPublishTask(s.task) {
			return nil, errors.New(s.formatLostVersionsRemedy(nil))
		}
		return nil, errors.New("the shards no longer show a loss")
	}
	for index := len(s.shards); index < shardCount; index++ {
		reasons = append(reasons, fmt.Sprintf("it forgot %s, which required `blindcohort operator add-shard` again", control.FormatShardGroup(index)))
	}
	loss := new(recordLossOfVersions)
	loss.recordLoss = recordLoss{Revision: s.revision, Group: control.CoordinatorGroup, Reported: s.losses.own}
	if s.task != nil && lastRound.Sequence() == s.task.Policy.Sequence {
		loss.LastSealedRound = lastUploadRound
	}
	lastSequence := lastRound.Sequence()
	// A queued task may have been published, unless it was queued after a new bootstrap of the whole coordinator.
	if s.task != nil || len(s.losses.own) > 0 {
		lastSequence = max(lastSequence, getTaskSequence(s.getNewestTask()))
	}
	if s.task != nil && lastSequence == s.task.Policy.Sequence && s.hasVersionBound(comparisons) {
		// The coordinator may have served the version after lastRound without any shard learning of it.
		loss.MinVersion = lastRound + 2
	} else {
		loss.MinTaskSequence = lastSequence + 1
		reasons = append(reasons, fmt.Sprintf("this required `blindcohort operator task` with a later task than %d", lastSequence))
	}
	loss.Reason = strings.Join(reasons, "; ")
	return loss, nil
}

// findLastUploadRound returns the latest round that may have charged meters, judging by one shard. The coordinator needs only the
// shard's roster to open the uploads, and a shard keeps no trace of a round that ended without a receipt.
func findLastUploadRound(comparison *control.Comparison) protocol.RoundID {
	if comparison.Round == 0 || comparison.Current.Phase >= protocol.PhaseRoster {
		return comparison.Round
	}
	return comparison.Round - 1
}

// hasVersionBound reports whether the shard at [versionShardIndex] still has the last version that it stored.
// A shard whose replicas were all bootstrapped again reports no loss, but has no directive.
func (s *State) hasVersionBound(comparisons []*control.Comparison) bool {
	if len(comparisons) == 0 {
		return false
	}
	comparison := comparisons[versionShardIndex]
	return comparison.Round != 0 && s.findShardLoss(versionShardIndex, comparison) == nil
}

// lossCommand is [recordLoss] or [recordLossOfVersions].
type lossCommand interface {
	command
	describe() string
}

func (d *driver) commitLoss(ctx context.Context, loss lossCommand) error {
	cursor := d.getState().getCursor()
	if err := d.propose(ctx, loss, nil); err != nil {
		return err
	}
	d.logger.Error("a group has lost committed state", "reason", loss.describe(), "round", cursor.Round.String(), "phase", cursor.Phase.String())
	return nil
}
