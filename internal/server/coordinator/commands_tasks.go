package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// previousPolicyRemedy undoes a task that does not fit the models.
const previousPolicyRemedy = "sign the previous policy file again with `blindcohort authority task`, which includes all revocations"

// queueTask holds a verified task until no round is open.
type queueTask struct{ control.TaskChange }

func (q *queueTask) Apply(s *State, _ []byte) error {
	if s.hasVersion4Rules {
		if err := cmp.Or(s.checkTaskReplacement(&q.Task), s.checkTaskChange(&q.TaskChange)); err != nil {
			return err
		}
	}
	if s.pending.task != nil {
		if err := protocol.CheckTaskSuccession(&s.pending.task.Task, &q.Task); err != nil {
			return protocol.Errorf(protocol.Conflict, "%v, which is queued", err)
		}
	}
	if s.task != nil && s.task.ComputeDigest() == q.Task.ComputeDigest() {
		return nil
	}
	change := q.TaskChange
	// A revocation or a lease for the queued task must not change the models with which that task starts.
	if queued := s.pending.task; queued != nil && !change.ReplacesModels() && (!s.hasVersion4Rules || queued.Task.Policy.Sequence == change.Task.Policy.Sequence) {
		change.Backup, change.DiscardModels = queued.Backup, queued.DiscardModels
		change.TrainsFurther, change.DiscardsCentroids = change.TrainsFurther || queued.TrainsFurther, change.DiscardsCentroids || queued.DiscardsCentroids
		if queued.InitialWeights != nil {
			change.InitialWeights = queued.InitialWeights
		}
	}
	if s.lacksModelsFor(&change) {
		return protocol.Errorf(protocol.Conflict, "task %d is refused: %s", change.Task.Policy.Sequence, control.LostModelsRemedy)
	}
	if queued := s.pending.task; queued != nil && slices.Equal(wire.Marshal(queued), wire.Marshal(&change)) {
		return nil
	}
	if _, err := s.prepareOptimizer(&change); err != nil {
		return protocol.Errorf(protocol.Conflict, "%v", err)
	}
	// A revocation or a lease for an accepted task is never refused because of what rounds have done since.
	if s.hasVersion6Rules && (q.ReplacesModels() || q.Task.Policy.Sequence != getTaskSequence(s.getNewestTask())) {
		if err := s.checkTaskStart(&change); err != nil {
			return protocol.Errorf(protocol.Conflict, "task %d is refused: %v", change.Task.Policy.Sequence, err)
		}
		s.pauseAfterCompleteTraining(&change)
	}
	if q.Backup != nil {
		s.restoreWeather(q.Backup.PublicData)
	}
	s.pending.task = &change
	s.pending.revision++
	return nil
}

// checkTaskStart refuses a new task under which no round could open, or that would lose training without a flag for that.
func (s *State) checkTaskStart(change *control.TaskChange) error {
	next := &change.Task.Policy
	if limit := next.GetRangeLimit(); len(s.shards) > limit {
		return fmt.Errorf("it draws verifiers for at most %d shards, and the cluster has %d; plan it for a larger fleet, or %s", limit, len(s.shards), previousPolicyRemedy)
	}
	if source := s.findModelsFor(change); source != nil {
		return checkTrainingKept(&source.Optimizer, next.Recipe, change.DiscardsCentroids)
	}
	return nil
}

// checkTrainingKept returns an error if models would lose a part of their training under next. The round that is open when a task
// is queued can change the answer. The task is then published anyway, because it may revoke meters; see [State.setOptimizer].
func checkTrainingKept(models *optimizer.State, next recipe.Recipe, discardsCentroids bool) error {
	if err := models.CheckWeightsKept(next); err != nil {
		return fmt.Errorf("%w; raise weight_limit, or %s", err, previousPolicyRemedy)
	}
	if err := models.CheckCentroidsKept(next); err != nil && !discardsCentroids {
		return fmt.Errorf("%w; to keep the groups, %s; to form them again, pass --discard-centroids", err, previousPolicyRemedy)
	}
	return nil
}

// checkTaskChange refuses a change that would not have the effect that its flags ask for, or would reuse versions.
func (s *State) checkTaskChange(change *control.TaskChange) error {
	sequence, queued := change.Task.Policy.Sequence, s.pending.task
	switch {
	case change.Backup != nil && change.DiscardModels:
		return protocol.Errorf(protocol.Malformed, "a task cannot both restore and discard the models")
	case !s.mayPublishTask(&change.Task):
		return protocol.Errorf(protocol.Conflict, "task %d is refused: %s", sequence, s.formatLostVersionsRemedy(change))
	case change.ReplacesModels() && s.task != nil && sequence == s.task.Policy.Sequence:
		return protocol.Errorf(protocol.Conflict, "the cluster already runs this task; to replace its models, sign a new one with `blindcohort authority task`")
	case change.TrainsFurther && s.task != nil && sequence == s.task.Policy.Sequence:
		return protocol.Errorf(protocol.Conflict, "the cluster already runs this task; to train further, sign a new one with `blindcohort authority task`")
	case change.ReplacesModels() || queued == nil || !queued.ReplacesModels():
		return nil
	case queued.Backup != nil && sequence > queued.Task.Policy.Sequence:
		return protocol.Errorf(protocol.Conflict, "task %d is queued with --restore; pass --restore for task %d too, unless the queued task can be published first",
			queued.Task.Policy.Sequence, sequence)
	case queued.Task.ComputeDigest() != change.Task.ComputeDigest():
		return nil
	case queued.Backup != nil:
		return protocol.Errorf(protocol.Conflict, "task %d is already queued with --restore; to start it from other models, repeat --restore with their backup", sequence)
	}
	return protocol.Errorf(protocol.Conflict, "task %d is already queued with --discard-models; to keep the models, sign a new task with "+
		"`blindcohort authority task` and publish it before the open round ends", sequence)
}

// describeQueuedChanges returns one phrase for each pending change.
func (s *State) describeQueuedChanges() (changes []string) {
	if queued := s.pending.task; queued != nil {
		effect := "keeps the models"
		if queued.DiscardModels {
			effect = "discards the models"
		} else if queued.Backup != nil {
			effect = "restores " + queued.Backup.DescribeModels()
		}
		if queued.TrainsFurther {
			effect += ", and trains further"
		}
		changes = append(changes, fmt.Sprintf("task %d with revocation list %d, which %s", queued.Task.Policy.Sequence, queued.Task.Revocations.Sequence, effect))
	}
	if s.pending.hasWeather {
		changes = append(changes, "new weather")
	}
	return changes
}

// prepareOptimizer returns the optimizer with which the changed task starts.
func (s *State) prepareOptimizer(change *control.TaskChange) (*optimizer.State, error) {
	next, source := &change.Task.Policy, s.optimizer
	if s.task != nil {
		if err := protocol.CheckTaskSuccession(s.task, &change.Task); err != nil {
			return nil, err
		}
		if next.Sequence == s.task.Policy.Sequence {
			if change.Backup != nil || change.DiscardModels {
				return nil, errors.New("replacing the models needs a new task from the authority, so that bundle versions keep rising")
			}
			return source, nil
		}
	}
	if backup := change.Backup; backup != nil {
		if next.Sequence <= backup.Version.GetSequence() {
			return nil, fmt.Errorf("the backup is of task %d; restoring it needs a later task than that, so that bundle versions keep rising", backup.Version.GetSequence())
		}
		source = &backup.Optimizer
	}
	if source == nil || change.DiscardModels {
		return newUntrainedOptimizer(change)
	}
	if s.findContinuedStep(change) > 0 {
		return source, nil
	}
	source = source.Clone()
	if err := source.StartTask(next.Recipe); err != nil {
		return nil, fmt.Errorf("the task cannot continue from the models (%w); to keep them, %s; "+
			"to change the slot count, pass their backup to --initial-models; to start over, pass --discard-models", err, previousPolicyRemedy)
	}
	return source, nil
}

// newUntrainedOptimizer returns the optimizer that starts from the initial weights of change.
func newUntrainedOptimizer(change *control.TaskChange) (*optimizer.State, error) {
	next := &change.Task.Policy
	if !next.IsModelFree() {
		return optimizer.NewVersion1State(next.Recipe, next.Seed), nil
	}
	if change.InitialWeights == nil {
		return nil, fmt.Errorf("task %d starts the model %q untrained, so it needs --initial-weights", next.Sequence, next.Recipe.Name)
	}
	if err := next.Recipe.CheckWeights(change.InitialWeights); err != nil {
		return nil, fmt.Errorf("initial weights: %w", err)
	}
	return optimizer.NewState(next.Recipe, next.Seed, change.InitialWeights), nil
}

// preparePublication returns the command that applies the pending changes.
func (s *State) preparePublication() (*publishChanges, error) {
	publication := &publishChanges{inRound: inRound{s.bundle.Version}, PendingRevision: s.pending.revision, Bundle: s.bundle}
	change := s.pending.task
	if change == nil {
		change = &control.TaskChange{Task: *s.task}
	}
	state, err := s.prepareOptimizer(change)
	if err != nil {
		return nil, err
	}
	publication.Task, publication.Optimizer = change.Task, *state
	bundle := &publication.Bundle
	bundle.Version++
	if sequence := change.Task.Policy.Sequence; s.task == nil || sequence != s.task.Policy.Sequence {
		bundle.Version, bundle.Step, bundle.Models = protocol.NewRoundID(sequence, 1), max(s.findContinuedStep(change), 1), state.EncodeModels()
	}
	if s.pending.hasWeather {
		bundle.PublicData = s.pending.weather
	}
	return publication, nil
}
