package wal

import (
	"log/slog"
	"path/filepath"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/tests/releasedtest"
)

func newReleasedOptions(directory string) Options {
	return Options{
		FS: vfs.OS, Directory: filepath.Join(directory, "data"), Identity: Identity{Group: "shard-3", ID: 12},
		Incarnation: 1, SegmentBytes: vfs.BlockSize, Logger: slog.New(slog.DiscardHandler),
		Witness: WitnessOptions{FS: vfs.OS, Directory: filepath.Join(directory, "witness"), BootID: "boot"},
	}
}

// The directory has every record kind, a membership change, fenced IDs and a replaced suffix.
func TestReleasedDirectory(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		options := newReleasedOptions(release.ExtractArchive(t, "replica.zip"))
		for ; options.Incarnation <= 2; options.Incarnation++ { // the first Open adds a segment
			log, state, err := Open(options)
			releasedtest.Check(t, err)
			var commands []string
			for _, entry := range state.Entries {
				command, err := log.ReadCommand(entry.Position)
				releasedtest.Check(t, err)
				commands = append(commands, string(command))
			}
			releasedtest.Check(t, log.Close())
			release.CheckFields(t, "replica", releasedtest.Fields{"state": state, "commands": commands})
		}
	})
}

// The replica started on an empty disk, and has received a snapshot but not recovered yet.
func TestReleasedLossMarker(t *testing.T) {
	for _, release := range []releasedtest.Release{releasedtest.Second, releasedtest.Third, releasedtest.Fourth, releasedtest.Fifth} {
		log, state, err := Open(newReleasedOptions(filepath.Join(release.ExtractArchive(t, "replica.zip"), "lost")))
		releasedtest.Check(t, err)
		releasedtest.Check(t, log.Close())
		if !state.HasLostState || state.Snapshot.Index != 40 {
			t.Errorf("%s: HasLostState is %t with a snapshot at index %d, expected true and 40", release, state.HasLostState, state.Snapshot.Index)
		}
	}
}
