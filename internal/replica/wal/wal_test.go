package wal

import (
	"bytes"
	"encoding/hex"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/platform/vfs"
	"blindcohort/internal/platform/vfs/memfs"
	"blindcohort/internal/replica/core"
)

var testMembers = []core.Member{{ID: 1, PeerAddress: "a"}}

// fixture is a directory and its witness, in memory.
type fixture struct {
	*testing.T
	options Options
	disk    *memfs.FS
	log     *Log
	random  *rand.Rand
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	f := &fixture{T: t, disk: memfs.New(), random: rand.New(rand.NewPCG(1, 1))}
	f.options = Options{
		FS: f.disk, Directory: "/data", Identity: Identity{Group: "g", ID: 1}, SegmentBytes: 2 * vfs.BlockSize,
		Witness: WitnessOptions{FS: memfs.New(), Directory: "/run", BootID: "boot"}, Logger: slog.New(slog.DiscardHandler),
	}
	f.requireNoError(Bootstrap(f.options, testMembers))
	f.open(f.disk)
	return f
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) cloneDisk() *memfs.FS { return f.disk.CloneAfterPowerLoss(f.random) }

// open starts a new incarnation on disk.
func (f *fixture) open(disk *memfs.FS) core.DiskState {
	f.Helper()
	f.disk, f.options.FS = disk, disk
	f.options.Incarnation++
	log, state, err := Open(f.options)
	f.requireNoError(err)
	f.log = log
	return state
}

// newWrite returns a write of the entries from firstIndex to lastIndex in term.
func newWrite(term, firstIndex, lastIndex uint64) core.Write {
	write := core.Write{State: core.HardState{Term: term, Vote: 1}, IsRecovered: true}
	for index := firstIndex; index <= lastIndex; index++ {
		position := core.Position{Term: term, Index: index}
		command := newCommand(position)
		write.Entries = append(write.Entries, core.Entry{Position: position, Size: len(command), Digest: core.ChecksumCommand(command), Command: command})
	}
	return write
}

func newCommand(position core.Position) []byte {
	return bytes.Repeat([]byte{byte(position.Term), byte(position.Index)}, 1500)
}

func (f *fixture) append(writes ...core.Write) {
	f.Helper()
	for _, write := range writes {
		f.requireNoError(f.log.Append([]core.Write{write}))
	}
}

// readTerms returns the term of each entry of state, after checking its index and command.
func (f *fixture) readTerms(state core.DiskState) []uint64 {
	f.Helper()
	var terms []uint64
	for offset, entry := range state.Entries {
		command, err := f.log.ReadCommand(entry.Position)
		if err != nil || !bytes.Equal(command, newCommand(entry.Position)) || entry.Index != state.Snapshot.Index+1+uint64(offset) {
			f.Fatalf("the entry at %s is wrong or unreadable: %v", entry.Position, err)
		}
		terms = append(terms, entry.Term)
	}
	return terms
}

func TestPowerLossKeepsAllOrNothingOfABatch(t *testing.T) {
	before, after := []uint64{2, 2, 2, 2}, []uint64{2, 2, 3, 3, 3, 3}
	for stepCount, isComplete := 0, false; !isComplete; stepCount++ {
		for seed := range uint64(30) {
			f := newFixture(t)
			f.append(newWrite(2, 2, 5))
			f.disk.FailAfter(stepCount)
			isComplete = f.log.Append([]core.Write{newWrite(3, 4, 5), newWrite(3, 6, 7)}) == nil
			state := f.open(f.disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(seed, 0))))
			terms := f.readTerms(state)
			isOld, isNew := slices.Equal(terms, before) && state.Term == 2, slices.Equal(terms, after) && state.Term == 3
			if !isNew && (!isOld || isComplete) {
				t.Fatalf("after %d steps: term %d and entry terms %v", stepCount, state.Term, terms)
			}
		}
	}
}

func TestAppendFailsForeverAfterAnError(t *testing.T) {
	f := newFixture(t)
	f.disk.FailAfter(0)
	for range 2 {
		if err := f.log.Append([]core.Write{newWrite(2, 2, 2)}); !errors.Is(err, memfs.ErrInjected) {
			t.Fatalf("error = %v, expected ErrInjected", err)
		}
		f.disk.FailAfter(-1)
	}
}

func TestCorruptionNeverYieldsWrongOrWitnessedState(t *testing.T) {
	f := newFixture(t)
	f.append(newWrite(2, 2, 4), newWrite(2, 5, 7), newWrite(3, 6, 6), newWrite(3, 7, 8))
	intact, witnessFS := f.disk, f.options.Witness.FS.(*memfs.FS)
	f.requireNoError(errors.Join(witnessFS.SyncFile(f.log.witness.path), witnessFS.SyncDirectory("/run")))
	complete, beforeOverwrite := []uint64{2, 2, 2, 2, 3, 3, 3}, []uint64{2, 2, 2, 2, 2, 2}
	names, err := intact.ListDirectory("/data")
	f.requireNoError(err)
	damagedCount := 0
	for _, name := range names {
		path := filepath.Join("/data", name)
		data, err := vfs.ReadFile(intact, path)
		f.requireNoError(err)
		for offset := 0; offset < len(data); offset += 37 {
			disk := intact.CloneAfterPowerLoss(f.random)
			disk.FlipBit(path, int64(offset))
			f.options.Witness.FS = witnessFS.CloneAfterPowerLoss(f.random)
			state := f.open(disk)
			terms := f.readTerms(state)
			isComplete := slices.Equal(terms, complete) && state.Term == 3
			isPrefix := slices.Equal(terms, complete[:len(terms)]) || slices.Equal(terms, beforeOverwrite)
			if state.IsWitnessed != isComplete || !isPrefix {
				t.Fatalf("%s, offset %d: witnessed %t, term %d, entry terms %v", name, offset, state.IsWitnessed, state.Term, terms)
			}
			if !isComplete {
				damagedCount++
			}
		}
	}
	if damagedCount == 0 {
		t.Fatal("no corruption was detected")
	}
}

func TestWitnessVouchesOnlyForTheLatestHistory(t *testing.T) {
	for name, test := range map[string]struct {
		prepare  func(f *fixture) *memfs.FS
		expected bool
	}{
		"same disk":  {(*fixture).cloneDisk, true},
		"empty disk": {func(*fixture) *memfs.FS { return memfs.New() }, false},
		"two restarts": {func(f *fixture) *memfs.FS {
			f.open(f.cloneDisk())
			return f.cloneDisk()
		}, true},
		"reboot": {func(f *fixture) *memfs.FS {
			f.options.Witness.BootID = "other"
			return f.cloneDisk()
		}, false},
		"one batch behind": {func(f *fixture) *memfs.FS {
			backup := f.cloneDisk()
			f.append(core.Write{State: core.HardState{Term: 3}, IsRecovered: true})
			return backup
		}, false},
		"back from a start on another disk": {func(f *fixture) *memfs.FS {
			original := f.cloneDisk()
			f.open(memfs.New())
			return original
		}, false},
		"longer but abandoned history": {func(f *fixture) *memfs.FS {
			backup := f.cloneDisk()
			f.append(newWrite(2, 4, 4), newWrite(2, 5, 5), newWrite(2, 6, 6))
			abandoned := f.cloneDisk()
			f.open(backup)
			f.append(newWrite(3, 4, 4))
			return abandoned
		}, false},
	} {
		f := newFixture(t)
		f.append(newWrite(2, 2, 3))
		if actual := f.open(test.prepare(f)).IsWitnessed; actual != test.expected {
			t.Errorf("%s: IsWitnessed = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestCompactionKeepsTheStateAndLaterEntries(t *testing.T) {
	f := newFixture(t)
	f.append(newWrite(2, 2, 4), newWrite(2, 5, 7), newWrite(2, 8, 9))
	snapshot := core.Snapshot{Position: core.Position{Term: 2, Index: 6}, Size: 5, Digest: core.ChecksumCommand([]byte("state")), Data: []byte("state")}
	f.requireNoError(f.log.SaveSnapshot(&snapshot))
	f.append(core.Write{State: core.HardState{Term: 4, Vote: 3}, CompactIndex: 6, SnapshotIndex: 6, IsRecovered: true})
	f.requireNoError(f.log.RemoveReleasedFiles())
	if _, err := f.log.ReadCommand(core.Position{Term: 2, Index: 3}); !errors.Is(err, ErrReleased) {
		t.Errorf("error for a compacted entry = %v, expected ErrReleased", err)
	}
	state := f.open(f.cloneDisk())
	if string(state.Snapshot.Data) != "state" || len(f.readTerms(state)) != 3 || state.Term != 4 || state.Vote != 3 || !state.IsWitnessed {
		t.Errorf("state = %+v", state)
	}
}

func TestCompactionReleasesOverwrittenEntriesPastTheSnapshot(t *testing.T) {
	f := newFixture(t)
	f.append(newWrite(2, 2, 20)) // as a leader without a majority
	f.append(newWrite(3, 4, 6))
	f.requireNoError(f.log.SaveSnapshot(&core.Snapshot{Position: core.Position{Term: 3, Index: 6}, Size: 5, Digest: core.ChecksumCommand([]byte("state")), Data: []byte("state")}))
	f.append(core.Write{State: core.HardState{Term: 3}, CompactIndex: 6, SnapshotIndex: 6, IsRecovered: true})
	f.requireNoError(f.log.RemoveReleasedFiles())
	if _, err := f.log.ReadCommand(core.Position{Term: 2, Index: 3}); !errors.Is(err, ErrReleased) {
		t.Errorf("error for a compacted entry = %v, expected ErrReleased", err)
	}
	for range 50 { // a power loss may bring back any of the removed segments
		if state := f.open(f.cloneDisk()); len(state.Entries) > 0 || state.Snapshot.Index != 6 || !state.IsWitnessed {
			t.Fatalf("state = %+v", state)
		}
	}
}

func TestOtherFormatVersionIsRefusedNotRepaired(t *testing.T) {
	f := newFixture(t)
	// An intact record whose header is the single byte 4.
	record := sealRecord([]byte{prefixSize: formatVersion + 1}, nil)
	f.requireNoError(vfs.WriteFileAtomic(f.disk, f.options.formatPath(segmentPrefix, 9), record))
	f.options.FS = f.cloneDisk()
	if _, _, err := Open(f.options); err == nil || !strings.Contains(err.Error(), "format version is 4") {
		t.Fatalf("error = %v, expected one about the format version", err)
	}
}

// The vector is the example in docs/spec/replication.md.
func TestEntryRecordFormat(t *testing.T) {
	const expected = "300defd40000002b00000002030100000000000000020000000000000003000000000000000400000000000000050000000002ad4864286869"
	entry := core.Entry{Position: core.Position{Term: 2, Index: 3}, Request: core.RequestID{Incarnation: 4, Sequence: 5}, Size: 2}
	command := []byte("hi")
	entry.Digest = entry.ComputeDigest(core.ChecksumCommand(command))
	if actual := hex.EncodeToString(append(encodeRecordStart(nil, &header{kind: kindEntry, entry: entry}, command), command...)); actual != expected {
		t.Fatalf("record = %s, expected %s", actual, expected)
	}
}

// FuzzOpen reads a segment of one record with a valid checksum and an arbitrary header, arbitrary
// bytes, and a trailer. Open may refuse it, but must not return an inconsistent state.
func FuzzOpen(f *testing.F) {
	end := encodeRecordStart(nil, &header{kind: kindTrailer, identity: Identity{Group: "g", ID: 1}}, nil)
	f.Add(end[prefixSize:], []byte{})
	f.Add(encodeRecordStart(nil, &header{kind: kindEntry, entry: newWrite(2, 2, 2).Entries[0]}, nil)[prefixSize:], end)
	f.Fuzz(func(t *testing.T, headerBytes, rest []byte) {
		fixture := newFixture(t)
		first := sealRecord(append(make([]byte, prefixSize), headerBytes...), nil)
		fixture.requireNoError(vfs.WriteFileAtomic(fixture.disk, fixture.options.formatPath(segmentPrefix, 9), first, rest, end))
		fixture.options.FS = fixture.cloneDisk()
		_, state, err := Open(fixture.options)
		if err != nil {
			return
		}
		lastIndex := state.Snapshot.Index
		for _, entry := range state.Entries {
			if lastIndex++; entry.Index != lastIndex {
				t.Fatalf("entry index = %d, expected %d", entry.Index, lastIndex)
			}
		}
		if state.CommitIndex < state.Snapshot.Index || state.CommitIndex > lastIndex {
			t.Fatalf("commit index %d is not in [%d, %d]", state.CommitIndex, state.Snapshot.Index, lastIndex)
		}
	})
}
