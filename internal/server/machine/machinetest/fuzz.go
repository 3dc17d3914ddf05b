package machinetest

import (
	"bytes"
	"slices"
	"testing"

	"blindcohort/internal/server/machine"
)

// Fuzz checks the decoders of log entries and of snapshots, starting from those that the group has
// produced.
func (g *Group[S]) Fuzz(f *testing.F, definition machine.Definition[S]) {
	const maxSnapshotCount = 12
	hasKind, snapshotCount := map[byte]bool{}, 0
	for _, committed := range g.log {
		if kind := committed.entry[1]; !hasKind[kind] {
			hasKind[kind] = true
			f.Add(committed.entry)
		}
		if committed.snapshot != nil && snapshotCount < maxSnapshotCount {
			snapshotCount++
			f.Add(committed.snapshot)
		}
	}
	f.Add(g.leader.Snapshot())
	f.Fuzz(func(t *testing.T, data []byte) {
		m := machine.New(definition, func(S) {})
		if command, payload, err := m.Decode(data); err == nil && !bytes.Equal(slices.Concat(m.Encode(command), payload), data) {
			t.Errorf("the accepted entry of a %T is not canonical", command)
		}
		before := m.Snapshot()
		// A snapshot of an older format version is written back in the current one.
		if err := m.Restore(data); err == nil && data[0] == before[0] && !bytes.Equal(m.Snapshot(), data) {
			t.Error("the accepted snapshot is not canonical")
		} else if err != nil && !bytes.Equal(m.Snapshot(), before) {
			t.Errorf("Restore changed the state although it failed with %q", err)
		}
	})
}
