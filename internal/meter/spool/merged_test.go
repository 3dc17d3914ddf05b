package spool

import (
	"errors"
	"testing"
)

// unsyncableFS fails the syncs of one directory.
type unsyncableFS struct {
	FS
	directory string
}

func (f unsyncableFS) SyncDirectory(path string) error {
	if path == f.directory {
		return errors.ErrUnsupported
	}
	return f.FS.SyncDirectory(path)
}

func TestNoSegmentIsMarkedBeforeTheStateDirectoryIsSynced(t *testing.T) {
	directory := t.TempDir()
	s := New(directory)
	for _, header := range []string{testHeader, "time,wh\n"} {
		requireNoError(t, s.AppendRows(t.Context(), testSettings, []byte(header), []byte(row1)))
	}
	view, err := s.OpenView(t.Context())
	requireNoError(t, err)
	defer view.Close()
	runs, err := view.ListRuns(testSettings.Options)
	requireNoError(t, err)
	s.FS = unsyncableFS{s.FS, directory}
	if count, err := view.MarkMerged(runs, func(PartID) bool { return true }); count != 0 || !errors.Is(err, errors.ErrUnsupported) {
		t.Errorf("%d segments are marked with error %v, expected none and the failed sync", count, err)
	}
}
