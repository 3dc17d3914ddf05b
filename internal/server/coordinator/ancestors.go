package coordinator

import (
	"slices"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol/control"
)

// maxAncestorCount bounds the list of earlier models at 512 KiB. A backup from before them is not replaced.
const maxAncestorCount = 16384

// newBackup returns the current models, or nil if there are none.
func (s *State) newBackup() *control.Backup {
	if s.optimizer == nil {
		return nil
	}
	return &control.Backup{
		Version: s.bundle.Version, Optimizer: *s.optimizer, Ancestors: s.ancestors, Measurements: s.measurement.records,
		UntrainedStepCount: max(int(s.bundle.Step)-1-s.optimizer.CountTrainedSteps(), 0), HasSleepingSamples: s.hasSleepingSamples(),
		PublicData: s.bundle.PublicData,
	}
}

// findModelSource returns the models from which the pending changes continue, or nil.
func (s *State) findModelSource() *control.Backup { return s.findModelsFor(s.pending.task) }

// setOptimizer replaces the models with next, which was computed from source unless that is nil. Models that have lost centroids or
// weights to a new recipe have no ancestors, so that they replace no backup.
func (s *State) setOptimizer(next *optimizer.State, source *control.Backup) {
	s.optimizer, s.ancestors = next, nil
	if source == nil || !s.hasVersion4Rules {
		return
	}
	hash := control.HashModels
	if s.hasVersion6Rules {
		if checkTrainingKept(&source.Optimizer, next.GetRecipe(), false) != nil {
			return
		}
		hash = control.HashTraining
	}
	s.ancestors = source.Ancestors
	if parent := hash(&source.Optimizer); parent != hash(next) {
		s.ancestors = appendBounded(slices.Clip(s.ancestors), parent, maxAncestorCount)
	}
}
