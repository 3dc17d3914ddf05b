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
	return &control.Backup{Version: s.bundle.Version, Optimizer: *s.optimizer, Ancestors: s.ancestors, Measurements: s.measurement.records}
}

// findModelSource returns the models from which the pending changes continue, or nil.
func (s *State) findModelSource() *control.Backup {
	if change := s.pending.task; change != nil && change.ReplacesModels() {
		return change.Backup
	}
	return s.newBackup()
}

// setOptimizer replaces the models with next, which descends from source unless that is nil.
func (s *State) setOptimizer(next *optimizer.State, source *control.Backup) {
	s.optimizer, s.ancestors = next, nil
	if source == nil || !s.hasVersion4Rules {
		return
	}
	s.ancestors = source.Ancestors
	if parent := control.HashModels(&source.Optimizer); parent != control.HashModels(next) {
		s.ancestors = appendBounded(slices.Clip(s.ancestors), parent, maxAncestorCount)
	}
}
