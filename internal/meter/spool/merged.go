package spool

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
)

// MarkMerged marks each segment of runs of which the history durably has all parts, as isMerged reports. It leaves out the
// newest segment of a stream that may continue, because that has the start of the next hours.
func (v *View) MarkMerged(runs []Run, isMerged func(PartID) bool) (markedCount int, err error) {
	s := v.spool
	for runIndex, run := range runs {
		var stems, unmergedStems []string
		for _, p := range run.Parts {
			if p.file != v.log.openFile {
				stems = append(stems, p.ID.stem)
			}
			if !isMerged(p.ID) {
				unmergedStems = append(unmergedStems, p.ID.stem)
			}
		}
		if stems = slices.Compact(stems); runIndex == len(runs)-1 && !v.HasIntervals() {
			stems = stems[:max(len(stems)-1, 0)]
		}
		for _, stem := range slices.DeleteFunc(stems, func(stem string) bool { return slices.Contains(unmergedStems, stem) }) {
			// A killed worker may have replaced the history without the sync of the state directory.
			if markedCount == 0 {
				if err := s.FS.SyncDirectory(filepath.Dir(s.Directory)); err != nil {
					return 0, err
				}
			}
			if err := s.FS.Rename(s.getPath(stem+segmentSuffix), s.getPath(stem+mergedSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return markedCount, err
			}
			// An old segment that returned alone would undo the corrections of later ones.
			if err := s.FS.SyncDirectory(s.Directory); err != nil {
				return markedCount, err
			}
			markedCount++
		}
	}
	return markedCount, nil
}

// ListEarlierParts returns the parts with the settings and the header of run that precede next, oldest first. They are
// those of runs, and the merged ones.
func (v *View) ListEarlierParts(runs []Run, run *Run, next Part) (parts []Part, err error) {
	for _, other := range runs {
		if other.Settings.ID == run.Settings.ID && bytes.Equal(other.header, run.header) {
			parts = append(parts, other.Parts...)
		}
	}
	parts = parts[:slices.Index(parts, next)]
	names, err := v.spool.listFiles()
	if err != nil {
		return nil, err
	}
	for _, stem := range names.listStems(mergedSuffix) {
		if stem < next.ID.stem && !slices.ContainsFunc(v.segments, func(s segment) bool { return s.stem == stem }) {
			added, err := v.openMergedParts(run, stem)
			if err != nil {
				return nil, err
			}
			parts = append(parts, added...)
		}
	}
	slices.SortStableFunc(parts, func(a, b Part) int { return cmp.Compare(a.ID.stem, b.ID.stem) })
	return parts, nil
}

// openMergedParts returns no part if the segment with stem has other settings or another header than run.
func (v *View) openMergedParts(run *Run, stem string) ([]Part, error) {
	l, err := v.spool.loadLabel(stem)
	if err != nil || l.SettingsID != run.Settings.ID {
		return nil, err
	}
	index := slices.IndexFunc(v.merged, func(file *openFile) bool { return file.name == stem+mergedSuffix })
	if index < 0 {
		file, err := v.spool.openFile(stem + mergedSuffix)
		if file == nil {
			return nil, err
		}
		index, v.merged = len(v.merged), append(v.merged, file)
	}
	head, err := v.merged[index].readRange(0, int64(len(run.header)))
	if !bytes.Equal(head, run.header) {
		return nil, err
	}
	return v.splitSegment(segment{v.merged[index], stem, l}, int64(len(head)))
}

// RemoveMergedBefore removes the merged segments that precede that of next.
func (v *View) RemoveMergedBefore(next Part) error {
	names, err := v.spool.listFiles()
	stems := names.listStems(mergedSuffix)
	if count, _ := slices.BinarySearch(stems, next.ID.stem); err == nil && count > 0 {
		return v.spool.removeMergedSegments(stems[count-1])
	}
	return err
}
