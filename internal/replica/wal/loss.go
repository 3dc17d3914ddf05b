package wal

import (
	"path/filepath"
	"slices"

	"blindcohort/internal/vfs"
)

// lossMarkerName is an empty file that exists from the start that finds proof of lost state until the
// replica has recovered. The proof itself does not survive that start.
const lossMarkerName = "lost-state"

// loadLossMarker creates the marker if isLossProven, and notes whether it exists.
func (l *Log) loadLossMarker(isLossProven bool) error {
	names, err := l.options.FS.ListDirectory(l.options.Directory)
	if err != nil {
		return err
	}
	if l.hasLossMarker = isLossProven || slices.Contains(names, lossMarkerName); !l.hasLossMarker {
		return nil
	}
	return vfs.WriteFileAtomic(l.options.FS, filepath.Join(l.options.Directory, lossMarkerName))
}

func (l *Log) removeLossMarker() error {
	if !l.hasLossMarker {
		return nil
	}
	l.hasLossMarker = false
	if err := l.options.FS.Remove(filepath.Join(l.options.Directory, lossMarkerName)); err != nil {
		return err
	}
	return l.options.FS.SyncDirectory(l.options.Directory)
}
