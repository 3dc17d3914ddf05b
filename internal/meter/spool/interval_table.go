package spool

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"time"
)

// The table holds the last value of each interval, in ascending order. It is a sequence of pages, so that it is read
// and rewritten in constant memory, and damage costs only a page.
const (
	tableName    = "intervals"
	tableVersion = 1

	entrySize      = 12
	pageEntryCount = 340
	pageHeaderSize = 1 + 4 // the version and the table's generation
	pageSize       = pageHeaderSize + pageEntryCount*entrySize + crc32.Size
	maxGeneration  = 1<<24 - 1

	// keptHourCount exceeds the 400 days of the history.
	keptHourCount = 402 * 24
)

// tableScan is what [visitEntries] has found besides the entries.
type tableScan struct {
	generation       uint32
	damagedPageCount int
}

// visitEntries calls visit for the union of table, which may be nil, and added, in ascending order. The entries of added
// ascend, replace those of their intervals, and get generation.
func visitEntries(ctx context.Context, table *openFile, added []entry, generation uint32, visit func(entry)) (scan tableScan, err error) {
	visitAdded := func() {
		added[0].generation = generation
		visit(added[0])
		added = added[1:]
	}
	buffer := make([]byte, pageSize)
	for offset := int64(0); table != nil && offset < table.Size(); offset += pageSize {
		size, err := table.ReadAt(buffer, offset)
		if err != nil && !errors.Is(err, io.EOF) || ctx.Err() != nil {
			return scan, errors.Join(err, ctx.Err())
		}
		page := buffer[:max(size-crc32.Size, 0)]
		if len(page) < pageHeaderSize || crc32.ChecksumIEEE(page) != binary.BigEndian.Uint32(buffer[len(page):]) {
			scan.damagedPageCount++
			continue
		} else if page[0] != tableVersion {
			return scan, fmt.Errorf("%s of the spool has format %d, expected %d", tableName, page[0], tableVersion)
		}
		scan.generation = binary.BigEndian.Uint32(page[1:])
		for page = page[pageHeaderSize:]; len(page) >= entrySize; page = page[entrySize:] {
			stored := decodeEntry(page)
			for len(added) > 0 && compareIntervals(added[0], stored) < 0 {
				visitAdded()
			}
			if len(added) == 0 || compareIntervals(added[0], stored) != 0 {
				visit(stored)
			}
		}
	}
	for len(added) > 0 {
		if len(added)%pageEntryCount == 0 && ctx.Err() != nil {
			return scan, ctx.Err()
		}
		visitAdded()
	}
	return scan, nil
}

func decodeEntry(encoded []byte) entry {
	return entry{
		startMinute: int32(binary.BigEndian.Uint32(encoded)), kWh: math.Float32frombits(binary.BigEndian.Uint32(encoded[4:])),
		generation: binary.BigEndian.Uint32(encoded[8:]) >> 8, minuteCount: encoded[11],
	}
}

// tableWriter reports the errors of its output in flushPages.
type tableWriter struct {
	output     *bufio.Writer
	generation uint32
	page       []byte
}

func (w *tableWriter) writeEntry(e entry) {
	if len(w.page) == pageSize-crc32.Size {
		w.endPage()
	}
	if len(w.page) == 0 {
		w.page = binary.BigEndian.AppendUint32(append(w.page, tableVersion), w.generation)
	}
	for _, field := range [...]uint32{uint32(e.startMinute), math.Float32bits(e.kWh), e.generation<<8 | uint32(e.minuteCount)} {
		w.page = binary.BigEndian.AppendUint32(w.page, field)
	}
}

func (w *tableWriter) endPage() {
	page := binary.BigEndian.AppendUint32(w.page, crc32.ChecksumIEEE(w.page))
	_, _ = w.output.Write(page)
	w.page = page[:0]
}

func (w *tableWriter) flushPages() error {
	w.endPage()
	return w.output.Flush()
}

// updateTable durably merges added, which ascend, into the table. Like the history, the table drops its oldest hours by
// count and not by age, so that readings with a wrong year displace only as many.
func (s *Spool) updateTable(added []entry, now time.Time) error {
	if len(added) == 0 {
		return nil
	}
	table, err := s.openFile(tableName)
	if err != nil {
		return err
	}
	defer table.closeFile()
	type hourStart struct {
		minute     int32
		entryIndex int64
	}
	var (
		pastHours  []hourStart
		entryCount int64
	)
	ctx, nowMinute := context.Background(), now.Unix()/60 // The work takes milliseconds.
	scan, err := visitEntries(ctx, table, added, 0, func(e entry) {
		if last := len(pastHours) - 1; int64(e.startMinute) <= nowMinute && (last < 0 || pastHours[last].minute/60 != e.startMinute/60) {
			pastHours = append(pastHours[max(len(pastHours)+1-keptHourCount, 0):], hourStart{e.startMinute, entryCount})
		}
		entryCount++
	})
	if err != nil {
		return err
	}
	var first hourStart
	if len(pastHours) > 0 {
		first = pastHours[0]
	}
	if entryCount -= first.entryIndex; (entryCount+pageEntryCount-1)/pageEntryCount*pageSize > s.Capacity {
		return fmt.Errorf("%w: it would hold %d intervals; check the dates of the readings, and the clock", ErrFull, entryCount)
	}
	return s.replaceFile(tableName, func(output io.Writer) error {
		w := tableWriter{output: bufio.NewWriterSize(output, bufferSize), generation: min(scan.generation+1, maxGeneration)}
		_, err := visitEntries(ctx, table, added, w.generation, func(e entry) {
			if e.startMinute >= first.minute {
				w.writeEntry(e)
			}
		})
		return errors.Join(err, w.flushPages())
	})
}
