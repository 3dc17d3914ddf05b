package shard

import (
	"bytes"
	"log/slog"
	"path/filepath"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

const testCountsSize = 4000

// newLargeState returns a state whose counts exceed maxResidentCountsSize by half.
func newLargeState(directory string) *State {
	const meterCount = maxResidentCountsSize / testCountsSize * 3 / 2
	s := newState(0, identity.PublicKey{})
	s.directive.Announcement.RangeCount = 3
	s.counts = countFile{directory: directory, logger: slog.New(slog.DiscardHandler)}
	for meterID := range identity.MeterID(meterCount) {
		s.addRosterEntry(protocol.RosterEntry{Credential: identity.Credential{MeterID: meterID}})
	}
	for index := range identity.MeterID(meterCount - 10) {
		meterID := index * 7919 % meterCount
		s.addRecord(protocol.Record{MeterID: meterID, Counts: bytes.Repeat(wire.Marshal(&meterID), testCountsSize/4)})
	}
	return s
}

func sumResidentSizes(s *State) (size int) {
	for _, entry := range s.roster {
		if entry.Record != nil {
			size += len(entry.Record.Counts)
		}
	}
	return size
}

func TestCountFileBoundsMemoryAndLeavesTheSnapshotUnchanged(t *testing.T) {
	expected := wire.Marshal(newLargeState(""))
	restored := newState(0, identity.PublicKey{})
	restored.counts.directory = t.TempDir()
	requireNoError(wire.Unmarshal(bytes.Clone(expected), restored))
	for name, s := range map[string]*State{"applied": newLargeState(t.TempDir()), "restored": restored} {
		if size := sumResidentSizes(s); size > maxResidentCountsSize {
			t.Errorf("the %s state has %d bytes of counts in memory, the limit is %d", name, size, maxResidentCountsSize)
		}
		if !bytes.Equal(wire.Marshal(s), expected) {
			t.Errorf("the snapshot of the %s state differs from that of a state without a file", name)
		}
		s.counts.reset()
	}
}

func TestCountsStayInMemoryIfTheirFileFails(t *testing.T) {
	if !bytes.Equal(wire.Marshal(newLargeState(filepath.Join(t.TempDir(), "missing"))), wire.Marshal(newLargeState(""))) {
		t.Error("the snapshot differs from that of a state without a file")
	}
}

func TestCorruptedCountsReachNoPageAndNoSnapshot(t *testing.T) {
	s := newLargeState(t.TempDir())
	defer s.counts.reset()
	_, err := s.counts.file.WriteAt([]byte{0xFF}, s.counts.locations[0].offset+5)
	requireNoError(err)
	if err := s.loadRecords([]protocol.RangeEntry{{RosterEntry: s.roster[0]}}); protocol.GetCode(err) != protocol.Unavailable {
		t.Errorf("the error is %v, expected status %d", err, protocol.Unavailable)
	}
	defer func() {
		if recover() == nil {
			t.Error("a snapshot was taken, expected a panic")
		}
	}()
	wire.Marshal(s)
}

func TestPagesHaveTheSameRecordsWithAndWithoutTheFile(t *testing.T) {
	resident, moved := newLargeState(""), newLargeState(t.TempDir())
	defer moved.counts.reset()
	for _, members := range moved.newRangeTable().members {
		// The known entries leave adjacent counts and separate ones.
		request := protocol.RangeRequest{KnownEntries: bytes.Repeat([]byte{0b0100_1101}, 20)}
		actual := protocol.RangePage{Entries: request.SelectEntries(moved.iterateUnknownEntries(members, nil, true), true)}
		expected := protocol.RangePage{Entries: request.SelectEntries(resident.iterateUnknownEntries(members, nil, true), true)}
		if requireNoError(moved.loadRecords(actual.Entries)); !bytes.Equal(wire.Marshal(&actual), wire.Marshal(&expected)) {
			t.Errorf("the page from meter %d on differs from that of a state without a file", members[0].meterID)
		}
	}
}
