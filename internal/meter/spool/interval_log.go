package spool

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	intervalHeaderFormat = "Interval of %v" + intervalHeaderSuffix
	intervalHeaderSuffix = ", format 2\nstart,net_kwh\n"
	// A batch counts only if it ends with the CRC-32 of its rows, so an interrupted append stores none of them.
	batchStart      = "\nbegin\n"
	batchEndPrefix  = "commit "
	batchEndFormat  = batchEndPrefix + "%08x\n"
	minRowSize      = int64(len("2026-01-01T00:00:00Z,0\n"))
	maxHeaderLength = 64
)

// intervalHeaderPattern also matches the header of format 1, whose rows have an end and form no batches.
var intervalHeaderPattern = regexp.MustCompile(`^Interval of (\w+)(?:, format (\d+))?\nstart,(?:end,)?net_kwh\n`)

// The years of a [Reading], which are those of a readings file.
var (
	MinStart = time.Date(1980, time.January, 1, 0, 0, 0, 0, time.UTC)
	MaxStart = time.Date(2099, time.December, 31, 23, 59, 0, 0, time.UTC)
)

// Reading is the energy of the interval that begins at Start, which is a whole minute.
type Reading struct {
	Start time.Time
	KWh   float64
}

// entry is a stored reading. Of two that overlap, that of the higher generation was added later.
type entry struct {
	startMinute int32
	kWh         float32
	generation  uint32
	minuteCount uint8
}

func newEntry(r Reading, interval time.Duration) entry {
	kWh := min(max(r.KWh, -math.MaxFloat32), math.MaxFloat32)
	return entry{startMinute: int32(r.Start.Unix() / 60), kWh: float32(kWh), minuteCount: uint8(interval / time.Minute)}
}

func compareIntervals(a, b entry) int {
	return cmp.Or(cmp.Compare(a.startMinute, b.startMinute), cmp.Compare(a.minuteCount, b.minuteCount))
}

// keepLastEntries sorts entries in place, and keeps the last one of each interval.
func keepLastEntries(entries []entry) []entry {
	for index := range entries {
		entries[index].generation = uint32(index)
	}
	slices.SortFunc(entries, func(a, b entry) int { return cmp.Or(compareIntervals(a, b), cmp.Compare(b.generation, a.generation)) })
	return slices.CompactFunc(entries, func(a, b entry) bool { return compareIntervals(a, b) == 0 })
}

// intervalLog is a log that [Spool.AddReadings] has written.
type intervalLog struct {
	*openFile
	interval   time.Duration
	hasBatches bool
}

// parseIntervalLog returns nil if log, which may be nil, belongs to a stream. label is the log's.
func parseIntervalLog(log *openFile, label label) (*intervalLog, error) {
	if log == nil {
		return nil, nil
	}
	head, err := log.readRange(0, maxHeaderLength)
	match := intervalHeaderPattern.FindSubmatch(head)
	if match == nil || len(match[2]) == 0 && label.Options != nil {
		return nil, err
	}
	format := string(match[2])
	if format != "" && format != "2" {
		return nil, fmt.Errorf("%s of the spool has format %s, expected at most 2", logName, format)
	}
	interval, err := time.ParseDuration(string(match[1]))
	if err != nil || interval < time.Minute || interval > time.Hour {
		return nil, nil //nolint:nilerr // the header is not one of AddReadings
	}
	return &intervalLog{log, interval, format != ""}, nil
}

// readEntries returns the last value of each interval in ascending order, and the number of batches with a wrong checksum.
func (l *intervalLog) readEntries(ctx context.Context) (entries []entry, damagedCount int, err error) {
	lines, committedCount, checksum := bufio.NewReaderSize(l.openRange(0, l.Size()), bufferSize), 0, uint32(0)
	for lineCount := 0; ; lineCount++ {
		if lineCount%1024 == 0 && ctx.Err() != nil {
			return nil, 0, ctx.Err()
		}
		switch line, err := lines.ReadSlice('\n'); {
		case errors.Is(err, io.EOF): // A line without its line feed is part of an interrupted append.
			return keepLastEntries(entries[:committedCount]), damagedCount, nil
		case err != nil && !errors.Is(err, bufio.ErrBufferFull):
			return nil, 0, err
		case string(line) == batchStart[1:]:
			entries, checksum = entries[:committedCount], 0
		case bytes.HasPrefix(line, []byte(batchEndPrefix)):
			if string(line) == fmt.Sprintf(batchEndFormat, checksum) {
				committedCount = len(entries)
			} else {
				damagedCount++
			}
			entries, checksum = entries[:committedCount], 0
		default:
			checksum = crc32.Update(checksum, crc32.IEEETable, line)
			if !l.hasBatches && len(entries) == cap(entries) { // Format 1 may hold 64 MiB of repeated rows.
				entries = keepLastEntries(entries)
				entries = slices.Grow(entries, len(entries)/4)
			}
			if r, isValid := parseRow(line); isValid {
				entries = append(entries, newEntry(r, l.interval))
			}
			if !l.hasBatches {
				committedCount = len(entries)
			}
		}
	}
}

// parseRow reads the first and the last cell of line.
func parseRow(line []byte) (r Reading, isValid bool) {
	start, rest, _ := bytes.Cut(bytes.TrimSuffix(line, []byte("\n")), []byte(","))
	var err error
	r.KWh, err = strconv.ParseFloat(string(rest[bytes.LastIndexByte(rest, ',')+1:]), 64)
	return r, err == nil && r.Start.UnmarshalText(start) == nil && !r.Start.Before(MinStart) && !r.Start.After(MaxStart)
}

func formatBatch(entries []entry) []byte {
	batch := []byte(batchStart)
	for _, e := range entries {
		batch = append(time.Unix(int64(e.startMinute)*60, 0).UTC().AppendFormat(batch, time.RFC3339), ',')
		batch = append(strconv.AppendFloat(batch, float64(e.kWh), 'g', -1, 32), '\n')
	}
	return fmt.Appendf(batch, batchEndFormat, crc32.ChecksumIEEE(batch[len(batchStart):]))
}

// Batch is the argument of [Spool.AddReadings].
type Batch struct {
	// Readings have finite values, and start from [MinStart] to [MaxStart].
	Readings []Reading
	Interval time.Duration
	// Now decides which stored hours lie in the future. Those displace no older ones.
	Now time.Time
	// FindFirstStart returns the time before which readings are ignored after an erasure. It runs under the lock.
	FindFirstStart func() time.Time
}

// AddReadings durably stores all readings of batch. After a crash or an error, the spool has all of them or none.
func (s *Spool) AddReadings(ctx context.Context, batch Batch) error {
	return s.runLocked(ctx, func() error {
		entries, firstStart := make([]entry, 0, len(batch.Readings)), batch.FindFirstStart()
		for _, r := range batch.Readings {
			if !r.Start.Before(firstStart) {
				entries = append(entries, newEntry(r, batch.Interval))
			}
		}
		log, err := s.openLog()
		if err != nil {
			return err
		}
		defer log.closeFile()
		var rows []byte
		isLarge := int64(len(entries))*minRowSize > s.LogSize
		if len(entries) > 0 && !isLarge {
			rows = formatBatch(entries)
		}
		if l := log.intervals; l != nil && l.hasBatches && l.interval == batch.Interval && l.Size() < s.LogSize && !isLarge {
			return s.appendToLog(log.openFile, rows)
		}
		if err := s.retireLog(ctx, log, batch.Now); err != nil {
			return err
		}
		// The old log is replaced first, because its rows would override those of a large batch.
		if err := s.writeFile(logName, append(fmt.Appendf(nil, intervalHeaderFormat, batch.Interval), rows...)); err != nil || !isLarge {
			return err
		}
		return s.updateTable(keepLastEntries(entries), batch.Now)
	})
}
