package wal

import (
	"path/filepath"
	"slices"

	"blindcohort/internal/platform/vfs"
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
	return l.createLossMarker(isLossProven || slices.Contains(names, lossMarkerName))
}

// createLossMarker makes the marker durable if hasLostState. It must precede any write that replaces the proof.
func (l *Log) createLossMarker(hasLostState bool) error {
	if l.hasLossMarker || !hasLostState {
		return nil
	}
	l.hasLossMarker = true
	return vfs.WriteFileAtomic(l.options.FS, filepath.Join(l.options.Directory, lossMarkerName))
}

// updateLossMarker removes the marker once hasLostState is false.
func (l *Log) updateLossMarker(hasLostState bool) error {
	if !l.hasLossMarker || hasLostState {
		return nil
	}
	l.hasLossMarker = false
	if err := l.options.FS.Remove(filepath.Join(l.options.Directory, lossMarkerName)); err != nil {
		return err
	}
	return l.options.FS.SyncDirectory(l.options.Directory)
}

// hasBatchAfterDamage reports whether the log has a complete batch beyond the one at which
// the replay stopped. That one was then synced before it was damaged, so it is no torn write.
func (r *replay) hasBatchAfterDamage() (bool, error) {
	for _, current := range slices.Backward(r.segments) {
		if isFound, err := r.hasUnreadBatch(current); isFound || err != nil || current.size > 0 {
			return isFound, err
		}
	}
	return false, nil
}

// hasUnreadBatch is hasBatchAfterDamage for the segment current.
func (r *replay) hasUnreadBatch(current *segment) (isFound bool, err error) {
	err = readFile(r.options.FS, r.options.formatPath(segmentPrefix, current.number), func(reader *recordReader) error {
		for offset := current.size + vfs.BlockSize; offset < reader.fileSize && !isFound; {
			switch next, err := reader.readRecord(offset); {
			case isUnreadable(err):
				offset = alignToBlock(offset + 1)
			case err != nil:
				return err
			default:
				isFound = next.kind == kindTrailer && next.trailer.batch.sequence > r.last.batch.sequence+1
				offset += next.size
			}
		}
		return nil
	})
	return isFound, err
}
