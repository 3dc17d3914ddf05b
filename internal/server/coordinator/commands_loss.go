package coordinator

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// This file holds the commands that keep a round from being published after a group has lost committed
// state. loss.go proposes them.

// lossLedger is what the coordinator knows of lost state. Losses are rare, so it forgets none.
type lossLedger struct {
	records []control.LossRecord
	// reported holds the losses that groups have found in themselves and that have been acted on.
	reported []replica.StateLoss
	// own holds the coordinator's losses that the driver has not acted on yet.
	own []replica.StateLoss
	// publishedReceiptCounts holds, by shard, the receipts of publishedRound, the last endorsed round.
	// A count is 0 once a loss of its shard is recorded.
	publishedRound         protocol.RoundID
	publishedReceiptCounts []int
	// firstKnownRound is the version after the last loss of the coordinator. It is coded by [State.Code].
	firstKnownRound protocol.RoundID
}

// Code implements [wire.Message].
func (l *lossLedger) Code(c *wire.Codec) {
	wire.List(c, &l.records)
	wire.List(c, &l.reported)
	wire.List(c, &l.own)
	l.publishedRound.Code(c)
	wire.ListFunc(c, &l.publishedReceiptCounts, (*wire.Codec).Int)
}

// recordPublication keeps the counts and digests of an endorsed round's receipts, which the shards must confirm from now on.
func (s *State) recordPublication(round protocol.RoundID) {
	var counts []int
	publication := control.Publication{Round: round}
	for _, checkpoint := range s.round.checkpoints {
		counts = append(counts, checkpoint.CountReceipts())
		publication.CheckpointDigests = append(publication.CheckpointDigests, checkpoint.ComputeDigest())
	}
	if s.losses.publishedRound, s.losses.publishedReceiptCounts = round, counts; s.hasVersion4Rules {
		s.publication = publication
	}
}

// recordFinalCheckpoints keeps the checkpoints of the round that ends now, unless [State.recordPublication] follows.
// Only a round with receipts proves that every shard has been sent the previous ones.
func (s *State) recordFinalCheckpoints() {
	hasReceipts := func(checkpoint control.Checkpoint) bool { return checkpoint.CountReceipts() > 0 }
	if !s.hasVersion4Rules || s.round.countReceipts() == 0 && slices.ContainsFunc(s.publication.FinalCheckpoints, hasReceipts) {
		return
	}
	s.publication.UnpublishedRound, s.publication.FinalCheckpoints = s.bundle.Version, nil
	for index := range s.round.checkpoints {
		s.publication.FinalCheckpoints = append(s.publication.FinalCheckpoints, *s.round.getStoredCheckpoint(index).SelectAcknowledged())
	}
}

// contradictsPublication reports whether a shard lacks the last endorsed round, or has other receipts in it.
func (l *lossLedger) contradictsPublication(shardIndex int, comparison *control.Comparison) bool {
	if shardIndex >= len(l.publishedReceiptCounts) || l.publishedReceiptCounts[shardIndex] == 0 {
		return false
	}
	return comparison.LastSealedRound < l.publishedRound ||
		comparison.LastSealedRound == l.publishedRound &&
			(comparison.IsLastSealedRoundLost || comparison.LastSealedReceiptCount != l.publishedReceiptCounts[shardIndex])
}

func (l *lossLedger) isReported(loss *replica.StateLoss) bool {
	return slices.ContainsFunc(l.reported, loss.IsSameEvent)
}

// shardCheckpoint is the latest checkpoint of one shard in the open round.
type shardCheckpoint struct {
	control.Checkpoint
	Sequence uint64 // the number of checkpoints that preceded it, the empty one included
}

// Code implements [wire.Message].
func (p *shardCheckpoint) Code(c *wire.Codec) {
	p.Checkpoint.Code(c)
	wire.Uint64(c, &p.Sequence)
}

func (r *roundState) getCheckpoint(shardIndex int) shardCheckpoint {
	if shardIndex < len(r.checkpoints) {
		return r.checkpoints[shardIndex]
	}
	return shardCheckpoint{}
}

// countReceipts returns the number of uploads whose receipts may be issued.
func (r *roundState) countReceipts() (count int) {
	for index := range r.checkpoints {
		count += r.checkpoints[index].CountReceipts()
	}
	return count - r.countUnacknowledgedUploads()
}

// advanceCheckpoint replaces a shard's checkpoint with one that was verified to include it. That of a
// sealed shard is final. The driver proposes it as an [extendCheckpoint].
type advanceCheckpoint struct {
	inRound
	ShardIndex int
	Next       shardCheckpoint
}

func (a *advanceCheckpoint) Code(c *wire.Codec) {
	a.inRound.Code(c)
	c.Int(&a.ShardIndex)
	a.Next.Code(c)
}

func (a *advanceCheckpoint) Apply(s *State, _ []byte) error {
	r := &s.round
	previous := r.getCheckpoint(a.ShardIndex)
	if a.Round != s.bundle.Version || a.ShardIndex >= r.shardCount || a.Next.Sequence != previous.Sequence+1 || previous.Phase == protocol.PhaseSeal {
		return protocol.Errorf(protocol.Conflict, "checkpoint %d of %s in round %v is outdated", a.Next.Sequence, control.FormatShardGroup(a.ShardIndex), a.Round)
	}
	checkpoints := make([]shardCheckpoint, r.shardCount)
	copy(checkpoints, r.checkpoints)
	checkpoints[a.ShardIndex] = a.Next
	r.checkpoints = checkpoints
	return nil
}

// extendCheckpoint is an [advanceCheckpoint] that lists only the new receipts. With the whole bitmap in every
// entry, a round's log would grow with the square of its roster.
type extendCheckpoint struct {
	advanceCheckpoint       // without the bitmap
	AddedIndexes      []int // in the shard's roster
}

// newExtension returns the command that stores next, which must include the shard's checkpoint.
func (s *State) newExtension(shardIndex int, next control.Checkpoint) *extendCheckpoint {
	previous := s.round.getCheckpoint(shardIndex)
	addedIndexes := next.ListReceiptsAbsentFrom(&previous.Checkpoint)
	next.ReceiptBitmap = nil
	return &extendCheckpoint{advanceCheckpoint{inRound{s.bundle.Version}, shardIndex, shardCheckpoint{next, previous.Sequence + 1}}, addedIndexes}
}

func (e *extendCheckpoint) Code(c *wire.Codec) {
	e.advanceCheckpoint.Code(c)
	wire.ListFunc(c, &e.AddedIndexes, (*wire.Codec).Int)
}

func (e *extendCheckpoint) Apply(s *State, _ []byte) error {
	advance, bitmap := e.advanceCheckpoint, slices.Clone(s.round.getCheckpoint(e.ShardIndex).ReceiptBitmap)
	for _, index := range e.AddedIndexes {
		if s.task == nil || index >= s.task.Policy.MaxRosterSize {
			return protocol.Errorf(protocol.Conflict, "roster index %d of round %v exceeds the task's largest roster", index, e.Round)
		}
		bitmap = bitmap.Add(index)
	}
	advance.Next.ReceiptBitmap = bitmap
	err := advance.Apply(s, nil)
	if err == nil && len(e.AddedIndexes) > 0 && s.hasVersion5Rules { // earlier receipts did not wait for key holders
		s.round.chain.addLink(e)
	}
	return err
}

// noteOwnLoss is how the log reports a loss of the coordinator itself. The round cannot end here, since
// only the shards know which rounds the lost commands have run.
type noteOwnLoss struct{ replica.StateLoss }

func (n *noteOwnLoss) Apply(s *State, _ []byte) error {
	if !s.losses.isReported(&n.StateLoss) && !slices.ContainsFunc(s.losses.own, n.IsSameEvent) {
		s.losses.own = append(s.losses.own, n.StateLoss)
	}
	return nil
}

// presentedReceiptReason is the whole Reason of a [recordLoss] whose only evidence is a meter's receipt.
const presentedReceiptReason = "a meter has presented a receipt that it lacks"

// recordLoss refuses the open round, if there is one, and makes a shard's loss permanent in the status. Logs
// from before [recordCoordinatorLoss] have it for the coordinator's losses too.
type recordLoss struct {
	// Revision is that of the state in which the loss was found.
	Revision uint64
	Group    string
	Reason   string
	Reported []replica.StateLoss // empty if only the coordinator has noticed
	// MinVersion is the next bundle version, unless it is 0.
	MinVersion protocol.RoundID
}

func (r *recordLoss) Code(c *wire.Codec) {
	wire.Uint64(c, &r.Revision)
	c.String(&r.Group)
	c.String(&r.Reason)
	wire.List(c, &r.Reported)
	r.MinVersion.Code(c)
}

func (r *recordLoss) checkRevision(s *State) error {
	if r.Revision != s.revision {
		return protocol.Errorf(protocol.Conflict, "the loss was found at revision %d, but the state is at %d", r.Revision, s.revision)
	}
	return nil
}

func (r *recordLoss) describe() string {
	return fmt.Sprintf("%s lost committed state: %s", r.Group, r.Reason)
}

func (r *recordLoss) Apply(s *State, _ []byte) error { return r.applyWithOutcome(s, control.Refused) }

func (r *recordLoss) applyWithOutcome(s *State, outcome control.Outcome) error {
	if err := r.checkRevision(s); err != nil {
		return err
	}
	record := control.LossRecord{Group: r.Group, Reason: r.Reason, Round: s.bundle.Version, IsRoundRefused: s.round.phase != protocol.PhaseIdle}
	if record.IsRoundRefused {
		finish := s.newFinish(outcome, r.describe())
		if outcome == control.Unknown {
			finish.markUnknown()
		}
		finish.endRound(s)
	}
	if r.Reason == presentedReceiptReason {
		s.recordUnknownSpending() // later rounds than the receipt's may have run too
	}
	r.addRecord(s, record)
	return nil
}

func (r *recordLoss) addRecord(s *State, record control.LossRecord) {
	ledger := &s.losses
	ledger.records = append(ledger.records, record)
	ledger.markReported(r.Reported)
	ledger.publishedReceiptCounts = slices.Clone(ledger.publishedReceiptCounts)
	for index := range ledger.publishedReceiptCounts {
		if control.FormatShardGroup(index) == r.Group {
			ledger.publishedReceiptCounts[index] = 0
		}
	}
	s.bundle.Version = max(s.bundle.Version, r.MinVersion)
	s.revision++
}

func (l *lossLedger) markReported(losses []replica.StateLoss) {
	l.reported = append(l.reported, losses...)
	l.own = slices.DeleteFunc(slices.Clone(l.own), func(loss replica.StateLoss) bool { return l.isReported(&loss) })
}

// dismissLosses is [recordLoss] for a cluster without a trace of a task, as after a rebuild on machines that have kept
// their witnesses. It has no round to refuse and no models to check.
type dismissLosses struct{ recordLoss }

func (d *dismissLosses) Apply(s *State, _ []byte) error {
	if err := d.checkRevision(s); err != nil {
		return err
	}
	if s.losses.markReported(d.Reported); d.Group == control.CoordinatorGroup {
		s.minTaskSequence = max(s.minTaskSequence, 1) // see [State.lacksModelsFor]
	}
	s.revision++
	return nil
}
