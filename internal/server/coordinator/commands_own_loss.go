package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// lossHaltReason is the halt reason after [recordForgottenRounds].
const lossHaltReason = "training halted because the coordinator has lost committed state; its models, task, revocation list " +
	"and schedule may be older than those that it had published, so check them and restore what is outdated"

// recordForgottenRounds records the coordinator's own loss, ends the open round and halts training.
type recordForgottenRounds struct {
	recordLoss
	// Rounds may have been published by the lost commands, so their outcome is unknown. They are ascending.
	Rounds []protocol.RoundID
	// MayLackRounds means that the shards have lost state too, so that Rounds may be incomplete.
	MayLackRounds bool
	// LastOpenedRound has the highest draw that the lost commands may have used.
	LastOpenedRound protocol.RoundID
	// MinTaskSequence is 0 if the current task can continue. Otherwise the coordinator serves no bundle until it has such a task.
	MinTaskSequence uint32
	UnixNano        int64 // the time of the record
}

func (r *recordForgottenRounds) Code(c *wire.Codec) {
	r.recordLoss.Code(c)
	wire.List(c, &r.Rounds)
	c.Bool(&r.MayLackRounds)
	r.LastOpenedRound.Code(c)
	wire.Uint32(c, &r.MinTaskSequence)
	wire.Uint64(c, &r.UnixNano)
}

func (r *recordForgottenRounds) Apply(s *State, _ []byte) error {
	if err := r.checkRevision(s); err != nil {
		return err
	}
	record := control.LossRecord{Group: r.Group, Reason: r.Reason, Round: s.bundle.Version}
	switch {
	case s.round.phase == protocol.PhaseIdle:
	case slices.Contains(r.Rounds, s.bundle.Version):
		r.endForgottenRound(s)
	default: // it has opened since the loss, and trains outdated models
		s.newFinish(control.Refused, r.describe()).endRound(s)
	}
	for _, round := range r.Rounds {
		record.Round = min(record.Round, round)
		s.recordUnknownOutcome(round, r.describeUnknownOutcome())
	}
	s.haltReason = lossHaltReason
	r.addRecord(s, record)
	s.lastOpenedRound, s.losses.firstKnownRound, s.lossUnixNano = r.LastOpenedRound, s.bundle.Version, r.UnixNano
	if s.minTaskSequence = max(s.minTaskSequence, r.MinTaskSequence); r.MayLackRounds || r.MinTaskSequence > 0 {
		s.recordUnknownSpending()
	}
	return nil
}

func (r *recordLoss) describeUnknownOutcome() string {
	return "it may have been published before the " + r.describe()
}

func (r *recordLoss) endForgottenRound(s *State) {
	finish := s.newFinish(control.Unknown, r.describeUnknownOutcome())
	finish.ByOperator = true
	finish.endRound(s)
}

// recordUnknownOutcome adds a round that is not open to the history, or replaces its summary.
func (s *State) recordUnknownOutcome(round protocol.RoundID, reason string) {
	index, isListed := s.searchHistory(round)
	if s.task == nil || isListed && s.history[index].Outcome == control.Unknown {
		return
	}
	summary, later := s.newFinish(control.Unknown, reason).Summary, s.history[index:]
	if summary.Round = round; isListed {
		later = later[1:]
	}
	history := slices.Concat(s.history[:index], []control.RoundSummary{summary}, later)
	if s.history = history[max(len(history)-maxHistoryCount, 0):]; len(later) == 0 {
		s.totals = nil
	}
	s.recordRoundSpending(control.Unknown)
}

func (s *State) searchHistory(round protocol.RoundID) (index int, isListed bool) {
	return slices.BinarySearchFunc(s.history, round, func(summary control.RoundSummary, id protocol.RoundID) int { return cmp.Compare(summary.Round, id) })
}

// getTaskSequence returns 0 for a nil task.
func getTaskSequence(task *policy.Task) uint32 {
	if task == nil {
		return 0
	}
	return task.Policy.Sequence
}

// mayPublishTask reports whether the versions of task would be above those that the coordinator has forgotten.
func (s *State) mayPublishTask(task *policy.Task) bool {
	return getTaskSequence(task) >= s.minTaskSequence && !s.mayHaveForgottenTask(task)
}

// mayHaveForgottenTask applies to released tasks, whose versions start at 1 whenever they are published.
func (s *State) mayHaveForgottenTask(task *policy.Task) bool {
	return getTaskSequence(task) > getTaskSequence(s.task) && !task.Policy.HasClockNumbers() && task.Policy.SigningUnixNano < s.lossUnixNano
}

// formatLostVersionsRemedy explains why the task of change may not be published, or the current task if change is nil.
func (s *State) formatLostVersionsRemedy(change *control.TaskChange) string {
	task := s.task
	if change != nil {
		task = &change.Task
	}
	publication := "publish it with `blindcohort operator task`, and add --restore if a backup is newer than the remaining models, or after a breach"
	switch {
	case change != nil && change.Backup != nil:
		publication = "publish it with `blindcohort operator task --restore` and the same backup"
	case change != nil && change.DiscardModels:
		publication = "publish it with `blindcohort operator task`, and pass --discard-models again"
	case s.task == nil:
		publication = control.LostModelsRemedy
	}
	return fmt.Sprintf("the coordinator has lost state, and meters may have later versions than this task can publish; "+
		"sign a later task than %d now with `blindcohort authority task`; %s", max(s.minTaskSequence, getTaskSequence(task)+1)-1, publication)
}

// lacksModelsFor reports whether change would replace lost models with untrained ones without DiscardModels.
func (s *State) lacksModelsFor(change *control.TaskChange) bool {
	return s.task == nil && s.minTaskSequence > 0 && change != nil && !change.ReplacesModels()
}
