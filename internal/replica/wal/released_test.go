package wal

import (
	"log/slog"
	"path/filepath"
	"testing"

	"blindcohort/internal/releasedtest"
	"blindcohort/internal/vfs"
)

// The directory has every record kind, a membership change, fenced IDs and a replaced suffix.
func TestReleasedDirectory(t *testing.T) {
	directory := releasedtest.ExtractArchive(t, "replica.zip")
	options := Options{
		FS: vfs.OS, Directory: filepath.Join(directory, "data"), Identity: Identity{Group: "shard-3", ID: 12},
		SegmentBytes: vfs.BlockSize, Logger: slog.New(slog.DiscardHandler),
		Witness: WitnessOptions{FS: vfs.OS, Directory: filepath.Join(directory, "witness"), BootID: "boot"},
	}
	for options.Incarnation = 1; options.Incarnation <= 2; options.Incarnation++ { // the first Open adds a segment
		log, state, err := Open(options)
		releasedtest.Check(t, err)
		var commands []string
		for _, entry := range state.Entries {
			command, err := log.ReadCommand(entry.Position)
			releasedtest.Check(t, err)
			commands = append(commands, string(command))
		}
		releasedtest.Check(t, log.Close())
		releasedtest.CheckFields(t, "replica", releasedtest.Fields{"state": state, "commands": commands})
	}
}
