package wal

import (
	"slices"
	"testing"

	"blindcohort/internal/replica/core"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedDirectoryKeepsItsLastBatchAsItsVersion(t *testing.T) {
	options := newReleasedOptions(releasedtest.Third.ExtractArchive(t, "replica.zip"))
	batch, _ := newWitness(options.Witness, options.Identity).readBatch()
	expected := core.DiskVersion{Incarnation: batch.incarnation, Sequence: batch.sequence}
	for range 2 {
		log, state, err := Open(options)
		releasedtest.Check(t, err)
		releasedtest.Check(t, log.Close())
		if ancestry := state.History.Ancestry; ancestry.OwnVersion != expected || !slices.Contains(ancestry.Ancestors, expected) {
			t.Errorf("ancestry = %+v, expected the version %+v", ancestry, expected)
		}
	}
}

func TestDiscardedEntriesEndTheAncestry(t *testing.T) {
	var r replay
	for _, batch := range []batchID{{7, 1}, {8, 2}, {8, 3}, {9, 4}} {
		r.recordDiskVersion(&header{isVersion1: true, trailer: trailer{batch: batch}}, batch.sequence == 2)
	}
	if expected := []core.DiskVersion{{Incarnation: 8, Sequence: 3}, {Incarnation: 9, Sequence: 4}}; !slices.Equal(r.diskVersions, expected) {
		t.Errorf("diskVersions = %v, expected %v", r.diskVersions, expected)
	}
}
