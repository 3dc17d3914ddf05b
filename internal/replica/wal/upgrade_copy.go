package wal

import (
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
)

// A directory of format version 1 names no history. If its log ends before the group's begins, another deployment's
// looks like that of a lagging member, and the leader replaces its state. So [Open] copies such a directory before it changes
// anything. The copy is removed when the group continues the log, and left to the operator if the group replaces any of it.

const (
	upgradeCopyName = "before-upgrade"
	// keepMarkerName is an empty file in the copy, from the first write that replaces what the copy holds.
	keepMarkerName = "keep"
)

func (o *Options) getUpgradeCopyPath() string { return filepath.Join(o.Directory, upgradeCopyName) }

// loadUpgradeCopy makes the copy if isVersion1, and notes whether one awaits [Log.resolveUpgradeCopy].
func (l *Log) loadUpgradeCopy(isVersion1 bool) error {
	if isVersion1 {
		if err := l.options.writeUpgradeCopy(); err != nil {
			return err
		}
	}
	names, err := l.options.FS.ListDirectory(l.options.getUpgradeCopyPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	l.hasPendingCopy = len(names) > 0 && !slices.Contains(names, keepMarkerName)
	return err
}

func (o *Options) writeUpgradeCopy() error {
	names, err := o.FS.ListDirectory(o.Directory)
	if err = errors.Join(err, o.FS.MakeDirectory(o.getUpgradeCopyPath())); err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, segmentPrefix) && !strings.HasPrefix(name, snapshotPrefix) && name != lossMarkerName {
			continue
		}
		if err := readFile(o.FS, filepath.Join(o.Directory, name), func(source *recordReader) error {
			return vfs.ReplaceFile(o.FS, filepath.Join(o.getUpgradeCopyPath(), name), vfs.Buffered, func(target vfs.File) error {
				_, err := io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source.file, 0, source.fileSize))
				return errors.Join(err, target.Sync())
			})
		}); err != nil {
			return err
		}
	}
	return nil
}

// resolveUpgradeCopy must precede write. It acts on the first one that has entries or a snapshot.
func (l *Log) resolveUpgradeCopy(write *core.Write) error {
	if !l.hasPendingCopy || write.Snapshot == nil && len(write.Entries) == 0 {
		return nil
	}
	l.hasPendingCopy = false
	fileSystem, directory := l.options.FS, l.options.getUpgradeCopyPath()
	if write.Snapshot != nil || write.Entries[0].Index <= l.last.lastIndex {
		l.options.Logger.Warn("the leader replaces a log of format version 1; delete its copy unless the disk came from another deployment", "directory", directory)
		return vfs.WriteFileAtomic(fileSystem, filepath.Join(directory, keepMarkerName))
	}
	names, err := fileSystem.ListDirectory(directory)
	for _, name := range append(names, "") {
		err = errors.Join(err, fileSystem.Remove(filepath.Join(directory, name)))
	}
	if err != nil { // an operator may have removed it
		l.options.Logger.Warn("cannot remove the unneeded copy of the log", "directory", directory, "error", err)
	}
	return nil
}
