package shard

import (
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"

	"blindcohort/internal/protocol"
)

// A record's counts have more than 1 KB with their proof, and are needed only for the verifiers and in snapshots.
// The state keeps the newest in memory, where the active verifiers find them, and moves the others to a file.

const (
	maxResidentCountsSize = 16 << 20
	countsWriteSize       = 1 << 20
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
func (f *countFile) addRecord(roster []protocol.RosterEntry, index int) {
	if f.directory == "" || f.hasFailed {
		return
	}
	f.residentIndexes = append(f.residentIndexes, index)
	if f.residentSize += len(roster[index].Record.Counts); f.residentSize <= maxResidentCountsSize {
		return
	}
	if err := f.moveOldestCounts(roster); err != nil {
		f.hasFailed = true
		f.logger.Warn("the records of this round stay in memory, because their temporary file cannot be written", "error", err)
	}
}

func (f *countFile) moveOldestCounts(roster []protocol.RosterEntry) (err error) {
	if f.file == nil {
		if f.file, err = createUnlinkedFile(f.directory, "counts"); err != nil {
			return err
		}
	}
	f.locations = append(f.locations, make([]countsLocation, len(roster)-len(f.locations))...)
	buffer, movedCount := make([]byte, 0, 2*countsWriteSize), 0
	for ; len(buffer) < countsWriteSize; movedCount++ {
		index := f.residentIndexes[movedCount]
		counts := roster[index].Record.Counts
		f.locations[index] = countsLocation{f.fileSize + int64(len(buffer)), uint32(len(counts)), crc32.ChecksumIEEE(counts)}
		buffer = append(buffer, counts...)
	}
	if _, err := f.file.WriteAt(buffer, f.fileSize); err != nil {
		return err
	}
	for _, index := range f.residentIndexes[:movedCount] {
		record := *roster[index].Record // a page that is being sent may refer to the original
		record.Counts = nil
		roster[index].Record = &record
	}
	f.residentIndexes, f.residentSize, f.fileSize = f.residentIndexes[movedCount:], f.residentSize-len(buffer), f.fileSize+int64(len(buffer))
	return nil
}

// loadRecord returns the whole of a record of the roster, which may be nil.
func (s *State) loadRecord(record *protocol.Record) (*protocol.Record, error) {
	if record == nil || record.Counts != nil || s.counts.file == nil {
		return record, nil
	}
	location, loaded := s.counts.locations[s.rosterIndexes[record.MeterID]], *record
	loaded.Counts = make([]byte, location.size)
	if _, err := s.counts.file.ReadAt(loaded.Counts, location.offset); err != nil {
		return nil, fmt.Errorf("read the counts of meter %d: %w", record.MeterID, err)
	} else if crc32.ChecksumIEEE(loaded.Counts) != location.checksum {
		return nil, fmt.Errorf("the counts of meter %d are corrupted in their temporary file", record.MeterID)
	}
	return &loaded, nil
}

func (s *State) loadRecords(entries []protocol.RangeEntry) (err error) {
	for index := range entries {
		if entries[index].Record, err = s.loadRecord(entries[index].Record); err != nil {
			return protocol.Errorf(protocol.Unavailable, "%v", err)
		}
	}
	return nil
}
