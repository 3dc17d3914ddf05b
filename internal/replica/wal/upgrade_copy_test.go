package wal

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/tests/releasedtest"
)

// readLogFiles returns the segments and snapshots in directory by name.
func readLogFiles(t *testing.T, directory string) map[string]string {
	paths, err := filepath.Glob(filepath.Join(directory, "*-0000*"))
	releasedtest.Check(t, err)
	contents := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		releasedtest.Check(t, err)
		contents[filepath.Base(path)] = string(content)
	}
	return contents
}

func TestDirectoryOfVersion1IsKeptUnlessTheGroupContinuesItsLog(t *testing.T) {
	const term = 1000
	newAppend := func(index uint64) core.Write {
		entry := core.Entry{Position: core.Position{Term: term, Index: index}}
		entry.Digest = entry.ComputeDigest(core.ChecksumCommand(nil))
		return core.Write{Entries: []core.Entry{entry}}
	}
	newInstallation := func(index uint64) core.Write {
		return core.Write{Snapshot: &core.Snapshot{Position: core.Position{Term: term, Index: index}}, CompactIndex: index, SnapshotIndex: index}
	}
	for name, test := range map[string]struct {
		listWrites func(lastIndex uint64) []core.Write
		isKept     bool
	}{
		"continued": {func(last uint64) []core.Write {
			return []core.Write{{}, newAppend(last + 1), newInstallation(last + 9)}
		}, false},
		"replaced": {func(last uint64) []core.Write {
			return []core.Write{{}, newInstallation(last + 9), newAppend(last + 10)}
		}, true},
		"overwritten": {func(last uint64) []core.Write { return []core.Write{newAppend(last), newAppend(last + 1)} }, true},
	} {
		options := newReleasedOptions(releasedtest.Third.ExtractArchive(t, "replica.zip"))
		original := readLogFiles(t, options.Directory)
		log, state, err := Open(options)
		releasedtest.Check(t, err)
		for _, write := range test.listWrites(state.Snapshot.Index + uint64(len(state.Entries))) {
			write.State = state.HardState
			releasedtest.Check(t, log.Append([]core.Write{write}))
			releasedtest.Check(t, log.RemoveReleasedFiles())
			releasedtest.Check(t, log.Close())
			options.Incarnation++
			log, _, err = Open(options)
			releasedtest.Check(t, err)
		}
		releasedtest.Check(t, log.Close())

		directory := filepath.Join(options.Directory, "before-upgrade")
		if kept := readLogFiles(t, directory); test.isKept && (len(original) == 0 || !maps.Equal(kept, original)) {
			t.Errorf("%s: the copy has %d files, expected the %d original ones unchanged", name, len(kept), len(original))
		} else if _, err := os.Stat(directory); !test.isKept && err == nil {
			t.Errorf("%s: %s exists, expected its removal", name, directory)
		}
	}
}
