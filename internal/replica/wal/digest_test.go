package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"testing"

	"blindcohort/internal/replica/core"
)

func TestCorruptedEntryIsNotStored(t *testing.T) {
	for name, corrupt := range map[string]func(*core.Entry){
		"command":    func(entry *core.Entry) { entry.Command[7] ^= 1 },
		"request":    func(entry *core.Entry) { entry.Request.Sequence ^= 1 },
		"membership": func(entry *core.Entry) { entry.Membership = new(core.Membership) },
	} {
		f := newFixture(t)
		f.append(newWrite(2, 2, 2))
		write := newWrite(2, 3, 5)
		corrupt(&write.Entries[2])
		if err := f.log.Append([]core.Write{write}); !errors.Is(err, core.ErrCorruptEntry) {
			t.Errorf("%s: error = %v, expected ErrCorruptEntry", name, err)
		}
		if state := f.open(f.cloneDisk()); len(state.Entries) != 1 || !state.IsWitnessed {
			t.Errorf("%s: %d entries and IsWitnessed %t, expected 1 and true", name, len(state.Entries), state.IsWitnessed)
		}
	}
}

// The record's checksum is valid, because the command was corrupted before that was computed.
func TestCorruptedEntryOnDiskIsDropped(t *testing.T) {
	for _, isVersion1 := range []bool{false, true} {
		f := newFixture(t)
		f.append(newWrite(2, 2, 2))
		entry := newWrite(2, 3, 3).Entries[0]
		entry.Command[7] ^= 1
		f.log.writer.writeRecord(&header{isVersion1: isVersion1, kind: kindEntry, entry: entry}, entry.Command)
		f.requireNoError(f.log.finishBatch(nil, true))
		if isVersion1 {
			f.options.CheckCommand = func(command []byte) error {
				if bytes.Equal(command, entry.Command) {
					return core.ErrCorruptEntry
				}
				return nil
			}
		}
		if state := f.open(f.cloneDisk()); len(state.Entries) != 1 || state.IsWitnessed || !state.HasLostState {
			t.Fatalf("isVersion1 %t: state = %+v, expected one entry and lost state", isVersion1, state)
		}
		f.append(newWrite(2, 3, 3))
		if state := f.open(f.cloneDisk()); len(f.readTerms(state)) != 2 || !state.IsWitnessed {
			t.Errorf("isVersion1 %t: state after the repair = %+v, expected two witnessed entries", isVersion1, state)
		}
	}
}

func TestCorruptedSnapshotIsNotSaved(t *testing.T) {
	f, snapshot := newFixture(t), &core.Snapshot{Position: core.Position{Term: 2, Index: 6}}
	snapshot.SetData([]byte("state"))
	snapshot.Data[0] ^= 1
	if err := f.log.SaveSnapshot(snapshot); !errors.Is(err, core.ErrCorruptSnapshot) {
		t.Errorf("error = %v, expected %v", err, core.ErrCorruptSnapshot)
	}
	if _, err := f.log.ReadSnapshot(snapshot.Index); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected that the snapshot does not exist", err)
	}
}
