package wal

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

func TestProofOfLostStateLastsUntilRecovery(t *testing.T) {
	damageBatch := func(blockIndex int64) func(*fixture, *memfs.FS) *memfs.FS {
		return func(f *fixture, _ *memfs.FS) *memfs.FS {
			disk := f.cloneDisk()
			disk.FlipBit(f.options.formatPath(segmentPrefix, 2), blockIndex*vfs.BlockSize+100)
			return disk
		}
	}
	useOldDisk := func(_ *fixture, oldDisk *memfs.FS) *memfs.FS { return oldDisk }
	for name, test := range map[string]struct {
		replaceDisk          func(f *fixture, oldDisk *memfs.FS) *memfs.FS
		isRebooted, expected bool
	}{
		"an intact disk after a reboot":     {func(f *fixture, _ *memfs.FS) *memfs.FS { return f.cloneDisk() }, true, false},
		"an empty disk after a reboot":      {func(*fixture, *memfs.FS) *memfs.FS { return memfs.New() }, true, true},
		"an old disk":                       {useOldDisk, false, true},
		"an old disk after a reboot":        {useOldDisk, true, false},
		"a damaged batch after a reboot":    {damageBatch(1), true, true},
		"a torn last batch after a reboot":  {damageBatch(2), true, false},
		"a damaged last batch in this boot": {damageBatch(2), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			oldDisk := f.cloneDisk()
			f.options.SegmentBytes = 8 * vfs.BlockSize
			f.open(f.cloneDisk())
			f.append(newWrite(2, 2, 2), newWrite(2, 3, 3))
			if test.isRebooted {
				f.options.Witness.BootID = "next boot"
			}
			disk := test.replaceDisk(f, oldDisk)
			for startIndex := range 2 {
				if actual := f.open(disk).HasLostState; actual != test.expected {
					t.Fatalf("HasLostState is %v at start %d", actual, startIndex)
				}
				disk = f.cloneDisk()
			}
			f.append(core.Write{Snapshot: &core.Snapshot{Position: core.Position{Term: 3, Index: 9}, Membership: core.Membership{Version: 1, Members: testMembers}}, IsRecovered: true})
			if f.open(f.cloneDisk()).HasLostState {
				t.Error("HasLostState is true after the recovery")
			}
		})
	}
}

// copyFiles copies the files of source whose names start with prefix over those of the fixture's disk.
func (f *fixture) copyFiles(source *memfs.FS, prefix string) {
	f.Helper()
	names, err := source.ListDirectory(f.options.Directory)
	f.requireNoError(err)
	for _, name := range names {
		if path := filepath.Join(f.options.Directory, name); strings.HasPrefix(name, prefix) {
			data, err := vfs.ReadFile(source, path)
			f.requireNoError(errors.Join(err, vfs.WriteFileAtomic(f.disk, path, data)))
		}
	}
}

// compact saves snapshot and removes the files before it.
func (f *fixture) compact(snapshot core.Snapshot, state core.HardState) {
	f.Helper()
	f.requireNoError(f.log.SaveSnapshot(&snapshot))
	f.append(core.Write{State: state, CompactIndex: snapshot.Index, SnapshotIndex: snapshot.Index, IsRecovered: true})
	f.requireNoError(f.log.RemoveReleasedFiles())
}

// Segment numbers restart on an empty disk, so the files of the disk before it sort after the current ones.
func TestWitnessDoesNotCoverOlderSegmentsAfterItsBatch(t *testing.T) {
	old := newFixture(t)
	old.append(newWrite(2, 2, 4), newWrite(2, 5, 7), newWrite(2, 8, 9))
	old.compact(core.Snapshot{Position: core.Position{Term: 2, Index: 9}}, core.HardState{Term: 2})

	f := newFixture(t)
	f.append(newWrite(2, 2, 12))
	f.copyFiles(old.disk, "")
	if state := f.open(f.cloneDisk()); state.IsWitnessed || !state.HasLostState {
		t.Errorf("IsWitnessed is %t and HasLostState is %t with %d entries, expected false and true",
			state.IsWitnessed, state.HasLostState, len(state.Entries))
	}
}

// The snapshot has no history ID, as in format version 1.
func TestSnapshotWithoutABatchProvesLostState(t *testing.T) {
	f := newFixture(t)
	f.append(newWrite(2, 2, 4))
	f.compact(core.Snapshot{Position: core.Position{Term: 2, Index: 4}}, core.HardState{Term: 2})
	f.options.Witness.BootID = "next boot"
	if f.open(f.cloneDisk()).HasLostState {
		t.Error("HasLostState is true with the segments, expected false")
	}
	disk := f.cloneDisk()
	for _, s := range f.log.segments {
		f.requireNoError(disk.Remove(f.options.formatPath(segmentPrefix, s.number)))
	}
	if !f.open(disk).HasLostState {
		t.Error("HasLostState is false without the segments, expected true")
	}
}

func TestEmptyLastSegmentDoesNotHideDamage(t *testing.T) {
	f := newFixture(t)
	f.options.SegmentBytes = 8 * vfs.BlockSize
	f.open(f.cloneDisk())
	f.append(newWrite(2, 2, 2), newWrite(2, 3, 3))
	f.requireNoError(f.log.startSegment())
	f.disk.FlipBit(f.options.formatPath(segmentPrefix, 2), vfs.BlockSize+100)
	f.options.Witness.BootID = "next boot"
	if !f.open(f.cloneDisk()).HasLostState {
		t.Error("HasLostState is false, expected true")
	}
}
