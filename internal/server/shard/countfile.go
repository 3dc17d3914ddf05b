package shard

import (
	"cmp"
	"hash/crc32"
	"log/slog"
	"os"
	"slices"

	"blindcohort/internal/protocol"
)

// A record's counts have more than 1 KB with their proof, and are needed only for the verifiers and in snapshots.
// The state keeps the newest in memory, where the active verifiers find them, and moves the others to a file.
// Each write is sorted by range and meter ID, so that a verifier's page takes few reads.

const (
	maxResidentCountsSize = 16 << 20
	countsWriteSize       = maxResidentCountsSize / 2
)

// countFile holds the Counts fields of one round's older records. It is unlinked and never synced: the log
// is their durable copy. Nothing but the memory of a replica depends on which records it holds.
type countFile struct {
	directory string // empty to keep all counts in memory
	logger    *slog.Logger

	residentIndexes []int // of the roster, in order of their records' commits
	residentSize    int
	file            *os.File // nil before the first write
	fileSize        int64
	locations       []countsLocation // by roster index
	hasFailed       bool
}

type countsLocation struct {
	offset         int64
	size, checksum uint32
}

// reset discards the content.
func (f *countFile) reset() {
	if f.file != nil {
		go f.file.Close() // freeing its content must not hold the state's lock
	}
	*f = countFile{directory: f.directory, logger: f.logger}
}

// addRecord notes the new record of roster[index], and may replace older records by copies without counts.
func (f *countFile) addRecord(roster []protocol.RosterEntry, index, rangeCount int) {
	if f.directory == "" || f.hasFailed {
		return
	}
	f.residentIndexes = append(f.residentIndexes, index)
	if f.residentSize += len(roster[index].Record.Counts); f.residentSize <= maxResidentCountsSize {
		return
	}
	if err := f.moveOldestCounts(roster, max(rangeCount, 1)); err != nil {
		f.hasFailed = true
		f.logger.Warn("the records of this round stay in memory, because their temporary file cannot be written", "error", err)
	}
}

func (f *countFile) moveOldestCounts(roster []protocol.RosterEntry, rangeCount int) (err error) {
	if f.file == nil {
		if f.file, err = createUnlinkedFile(f.directory, "counts"); err != nil {
			return err
		}
	}
	f.locations = append(f.locations, make([]countsLocation, len(roster)-len(f.locations))...)
	var moved []rangeEntryKey
	movedSize := 0
	for movedSize < countsWriteSize {
		index := f.residentIndexes[len(moved)]
		record := roster[index].Record
		moved = append(moved, rangeEntryKey{protocol.AssignPartition(record.MeterID, rangeCount), rangeMember{record.MeterID, uint32(index)}})
		movedSize += len(record.Counts)
	}
	slices.SortFunc(moved, func(a, b rangeEntryKey) int {
		return cmp.Or(cmp.Compare(a.rangeIndex, b.rangeIndex), cmp.Compare(a.meterID, b.meterID))
	})
	buffer := make([]byte, 0, movedSize)
	records := make([]protocol.Record, len(moved)) // a page that is being sent may refer to the originals
	for index, key := range moved {
		records[index] = *roster[key.rosterIndex].Record
		counts := records[index].Counts
		f.locations[key.rosterIndex] = countsLocation{f.fileSize + int64(len(buffer)), uint32(len(counts)), crc32.ChecksumIEEE(counts)}
		buffer, records[index].Counts = append(buffer, counts...), nil
	}
	if _, err := f.file.WriteAt(buffer, f.fileSize); err != nil {
		return err
	}
	for index, key := range moved {
		roster[key.rosterIndex].Record = &records[index]
	}
	f.residentIndexes, f.residentSize, f.fileSize = f.residentIndexes[len(moved):], f.residentSize-movedSize, f.fileSize+int64(movedSize)
	return nil
}

type rangeEntryKey struct {
	rangeIndex int
	rangeMember
}

// loadRecord returns the whole of a record of the roster, which may be nil.
func (s *State) loadRecord(record *protocol.Record) (*protocol.Record, error) {
	entries := []protocol.RangeEntry{{RosterEntry: protocol.RosterEntry{Record: record}}}
	err := s.loadRecords(entries)
	return entries[0].Record, err
}

// loadRecords replaces each record whose counts are in the file by a copy with them.
func (s *State) loadRecords(entries []protocol.RangeEntry) error {
	type pendingRecord struct {
		countsLocation
		entryIndex int
	}
	var pending []pendingRecord
	totalSize := 0
	for index := range entries {
		if record := entries[index].Record; record != nil && record.Counts == nil && s.counts.file != nil {
			location := s.counts.locations[s.rosterIndexes[record.MeterID]]
			pending, totalSize = append(pending, pendingRecord{location, index}), totalSize+int(location.size)
		}
	}
	slices.SortFunc(pending, func(a, b pendingRecord) int { return cmp.Compare(a.offset, b.offset) })
	buffer, records := make([]byte, totalSize), make([]protocol.Record, len(pending))
	for index, readEnd := 0, int64(-1); index < len(pending); index++ {
		next, record := pending[index], &records[index]
		*record = *entries[next.entryIndex].Record
		if next.offset >= readEnd { // reads the adjacent counts too
			readEnd = next.offset
			for last := index; last < len(pending) && pending[last].offset == readEnd; last++ {
				readEnd += int64(pending[last].size)
			}
			if _, err := s.counts.file.ReadAt(buffer[:readEnd-next.offset], next.offset); err != nil {
				return protocol.Errorf(protocol.Unavailable, "read the counts of meter %d: %v", record.MeterID, err)
			}
		}
		if record.Counts, buffer = buffer[:next.size:next.size], buffer[next.size:]; crc32.ChecksumIEEE(record.Counts) != next.checksum {
			return protocol.Errorf(protocol.Unavailable, "the counts of meter %d are corrupted in their temporary file", record.MeterID)
		}
		entries[next.entryIndex].Record = record
	}
	return nil
}
