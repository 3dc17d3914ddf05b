package machinetest

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/releasedtest"
)

// Released describes the fixtures of a state machine: consecutive parts of one log, NAME.log, each with
// the snapshot after it, NAME.snapshot.
type Released[S wire.Message] struct {
	Release    releasedtest.Release
	Directory  string // of the fixtures
	Definition machine.Definition[S]
	// Describe returns the values of a state that expected/NAME.state.txt lists.
	Describe func(S) any
	// Renames is passed to [releasedtest.Release.CheckFields].
	Renames []string
}

// Check decodes every command, and reaches each expected state in four ways: by replay from the start,
// by replay from the previous snapshot, from its own snapshot, and from a snapshot that this build writes.
func (r Released[S]) Check(t *testing.T) {
	newMachine := func() *machine.Machine[S] { return machine.New(r.Definition, func(S) {}) }
	replayed, restored := newMachine(), newMachine()
	var previousSnapshot []byte
	noCommands := slices.Values([][]byte{})
	initialDigest, err := replayed.HashReplay(nil, noCommands)
	releasedtest.Check(t, err)
	for _, name := range r.Release.ListLogs(t, r.Directory) {
		checkState := func(t *testing.T, m *machine.Machine[S]) {
			t.Helper()
			r.Release.CheckFields(t, name+".state", r.Describe(getState(m)), r.Renames...)
		}
		replay := func(t *testing.T, m *machine.Machine[S]) {
			for index, entry := range r.Release.ReadLog(t, name+".log") {
				if err := applyEntry(&r.Definition, m, entry); err != nil {
					t.Fatalf("entry %d, which the release accepted, is refused: %v", index, err)
				}
			}
			checkState(t, m)
		}
		restore := func(t *testing.T, snapshot []byte) *machine.Machine[S] {
			m := newMachine()
			releasedtest.Check(t, m.Restore(snapshot))
			checkState(t, m)
			return m
		}
		// Later steps depend on earlier ones, and Apply panics on an entry that it cannot decode.
		isPassed := t.Run(name+"/commands", func(t *testing.T) { r.checkCommands(t, name) }) &&
			t.Run(name+"/replay", func(t *testing.T) { replay(t, replayed) }) &&
			t.Run(name+"/replay after snapshot", func(t *testing.T) { replay(t, restored) }) &&
			t.Run(name+"/snapshot", func(t *testing.T) { restored = restore(t, r.Release.ReadFile(t, name+".snapshot")) }) &&
			t.Run(name+"/new snapshot", func(t *testing.T) { restore(t, restored.Snapshot()) })
		if !isPassed {
			return
		}
		// Replicas without a history ID take a difference between these digests for a foreign disk.
		snapshot := r.Release.ReadFile(t, name+".snapshot")
		logDigest, logErr := replayed.HashReplay(previousSnapshot, slices.Values(r.Release.ReadLog(t, name+".log")))
		snapshotDigest, snapshotErr := replayed.HashReplay(snapshot, noCommands)
		if snapshotDigest == initialDigest {
			t.Errorf("%s: the state has the digest of the initial state", name)
		}
		previousSnapshot = snapshot
		if err := errors.Join(logErr, snapshotErr); err != nil || logDigest != snapshotDigest {
			t.Errorf("%s: the replayed state has the digest %v with error %v, expected the snapshot's %v", name, logDigest, err, snapshotDigest)
		}
	}
}

// checkCommands checks the commands of a log, grouped by the name of their type.
func (r Released[S]) checkCommands(t *testing.T, name string) {
	decoder, commands := machine.New(r.Definition, func(S) {}), map[string][]any{}
	for _, entry := range r.Release.ReadLog(t, name+".log") {
		command, _, err := decoder.Decode(entry)
		releasedtest.Check(t, err)
		kind := reflect.TypeOf(command).Elem().Name()
		commands[kind] = append(commands[kind], command)
	}
	r.Release.CheckFields(t, name+".commands", commands, r.Renames...)
}
