package coordinator

import "blindcohort/internal/protocol/control"

// findModelsFor returns the models from which change continues, or nil if it starts untrained. change may be nil.
func (s *State) findModelsFor(change *control.TaskChange) *control.Backup {
	if change != nil && change.ReplacesModels() {
		return change.Backup
	}
	return s.newBackup()
}

// findContinuedStep returns the step at which the task of change continues the training schedule, or 0 if it starts its own.
// Homes have paid for the steps so far, so a schedule starts again only on request, even if it is complete.
func (s *State) findContinuedStep(change *control.TaskChange) uint32 {
	source := s.findModelsFor(change)
	if source == nil || source.Optimizer.GetRecipe() != change.Task.Policy.Recipe || change.TrainsFurther && source.IsComplete() {
		return 0
	}
	return uint32(source.CountUsedSteps()) + 1
}

// pauseAfterCompleteTraining keeps the rounds that were allowed for a schedule that is now complete from running another recipe,
// untrained models or the remaining steps of a backup. It applies when change is queued, so that it undoes no later `resume`.
func (s *State) pauseAfterCompleteTraining(change *control.TaskChange) {
	source, current := s.findModelsFor(change), s.newBackup()
	if change.TrainsFurther || int(s.findContinuedStep(change)) > change.Task.Policy.Recipe.RoundCount {
		return
	}
	if source != nil && source.IsComplete() || current != nil && current.IsComplete() {
		s.remainingRoundCount, s.round.isCounted = 0, false
	}
}
