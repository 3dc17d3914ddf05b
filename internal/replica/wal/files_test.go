package wal

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/replica/core"
)

func (f *fixture) measureDirectory() (fileCount, size int) {
	f.Helper()
	names, err := f.disk.ListDirectory(f.options.Directory)
	f.requireNoError(err)
	for _, name := range names {
		data, err := vfs.ReadFile(f.disk, filepath.Join(f.options.Directory, name))
		f.requireNoError(err)
		size += len(data)
	}
	return len(names), size
}

func TestStartsWithoutEntriesAddNoFiles(t *testing.T) {
	f := newFixture(t)
	f.append(newWrite(2, 2, 3))
	for term := uint64(2); term < 20; term++ {
		f.requireNoError(f.log.Close())
		if state := f.open(f.disk); len(f.readTerms(state)) != 2 || state.Term != term || !state.IsWitnessed {
			t.Fatalf("state = %+v, expected two witnessed entries and term %d", state, term)
		}
		f.append(core.Write{State: core.HardState{Term: term + 1}, IsRecovered: true})
	}
	if fileCount, _ := f.measureDirectory(); fileCount != 3 {
		t.Errorf("the directory has %d files, expected a snapshot and two segments", fileCount)
	}
}

// fullFS creates files, but cannot extend them.
type fullFS struct{ vfs.FS }

type fullFile struct{ vfs.File }

var errFull = errors.New("the disk is full")

func (f fullFS) Create(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := f.FS.Create(path, mode)
	return fullFile{file}, err
}

func (fullFile) Allocate(int64) error { return errFull }

func TestStartOnAFullDiskAddsNoFile(t *testing.T) {
	f := newFixture(t)
	f.requireNoError(f.log.Close())
	f.options.FS = fullFS{f.disk}
	_, _, err := Open(f.options)
	if fileCount, _ := f.measureDirectory(); !errors.Is(err, errFull) || fileCount != 2 {
		t.Errorf("error = %v with %d files, expected errFull and 2", err, fileCount)
	}
}

func TestPreallocationIsProportionalToTheWrites(t *testing.T) {
	f := newFixture(t)
	f.options.SegmentBytes = 32 << 20
	for index := uint64(2); index < 6; index++ {
		f.open(f.cloneDisk())
		f.append(newWrite(2, index, index))
	}
	if _, size := f.measureDirectory(); int64(size) > 3*f.log.GetSize() {
		t.Errorf("the directory has %d bytes for a log of %d", size, f.log.GetSize())
	}
}

func TestMissingFileIsNotTakenForReleased(t *testing.T) {
	f := newFixtureWithHistory(t, 4, 5)
	f.requireNoError(f.disk.Remove(f.options.formatPath(snapshotPrefix, 4)))
	f.requireNoError(f.disk.Remove(f.options.formatPath(segmentPrefix, f.log.segments[len(f.log.segments)-1].number)))
	for name, test := range map[string]struct {
		message    core.Message
		isReleased bool
	}{
		"current snapshot":  {core.Message{Snapshot: &core.Snapshot{Position: core.Position{Index: 4}}}, false},
		"current entry":     {core.Message{Entries: []core.Entry{{Position: core.Position{Term: 2, Index: 5}, Size: 1}}}, false},
		"released snapshot": {core.Message{Snapshot: &core.Snapshot{Position: core.Position{Index: 1}}}, true},
	} {
		if err := f.log.LoadMessage(&test.message); !errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrReleased) != test.isReleased {
			t.Errorf("%s: error = %v, expected a missing file and ErrReleased %t", name, err, test.isReleased)
		}
	}
}

func TestWitnessRemovesTheTemporaryFileOfAKilledProcess(t *testing.T) {
	w := newWitness(WitnessOptions{FS: vfs.OS, Directory: t.TempDir()}, Identity{})
	if err := errors.Join(os.WriteFile(vfs.NewTemporaryPath(w.path), nil, 0o600), w.update(batchID{}), w.close()); err != nil {
		t.Fatal(err)
	}
	if names, err := vfs.OS.ListDirectory(w.Directory); len(names) != 1 {
		t.Errorf("the directory has %q with error %v, expected only the witness", names, err)
	}
}
