package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"
)

// The backlog follows the reader's part of [Stream.Checkpoint], and is truncated whenever it is empty. It has a backlogState, the
// header of its first record, and a ring of records. A record has a recordPrefix, its header unless that is the previous one, and
// its rows. Each change ends with one small write of the state, so the process may be killed at any time.
const (
	backlogOffset     = 2 * bufferSize
	firstHeaderOffset = backlogOffset + 64
	ringOffset        = firstHeaderOffset + (maxTitleCount+2)*bufferSize
)

var errBacklogFull = errors.New("the memory for unwritten rows is full")

type backlogState struct {
	Start, End      int64 // in the ring, before the modulo
	FirstHeaderSize int64
}

type recordPrefix struct {
	ArrivalTime          int64 // in Unix nanoseconds
	HeaderSize, RowsSize uint32
}

// backlog is the queue of the rows that are not stored yet. It is safe for one producer and one consumer.
type backlog struct {
	file     *os.File
	ringSize int64

	mutex      sync.Mutex
	state      backlogState
	lastHeader []byte // of the last record, if this process has added that
}

// HasBacklog reports whether checkpoint has rows that are not stored yet. It reads none of them.
func HasBacklog(checkpoint *os.File) bool {
	info, err := checkpoint.Stat()
	return err != nil || info.Size() > backlogOffset
}

func openBacklog(file *os.File, ringSize int64) (*backlog, error) {
	b := &backlog{file: file, ringSize: ringSize}
	if !HasBacklog(file) {
		return b, nil
	} else if err := binary.Read(io.NewSectionReader(file, backlogOffset, firstHeaderOffset-backlogOffset), binary.BigEndian, &b.state); err != nil {
		return nil, err
	}
	return b, b.removeRecords(b.state.Start)
}

func (b *backlog) saveState(next backlogState) error {
	err := binary.Write(io.NewOffsetWriter(b.file, backlogOffset), binary.BigEndian, next)
	if err == nil {
		b.state = next
	}
	return err
}

// accessRing calls access, which reads or writes the file, for the bytes of the ring from position on.
func (b *backlog) accessRing(access func([]byte, int64) (int, error), content []byte, position int64) error {
	for len(content) > 0 {
		offset := position % b.ringSize
		size, err := access(content[:min(int64(len(content)), b.ringSize-offset)], ringOffset+offset)
		if err != nil {
			return err
		}
		content, position = content[size:], position+int64(size)
	}
	return nil
}

// addBatch fails with errBacklogFull if the backlog would exceed maxSize or the ring.
func (b *backlog) addBatch(batch rowBatch, arrivalTime, maxSize int64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	header := batch.header
	if bytes.Equal(header, b.lastHeader) {
		header = nil
	}
	record, _ := binary.Append(nil, binary.BigEndian, recordPrefix{arrivalTime, uint32(len(header)), uint32(len(batch.rows))}) // cannot fail
	record = append(append(record, header...), batch.rows...)
	next := b.state
	if next.End += int64(len(record)); next.End-next.Start > min(maxSize, b.ringSize) {
		return errBacklogFull
	}
	if err := b.accessRing(b.file.WriteAt, record, b.state.End); err != nil {
		return err
	} else if err := b.saveState(next); err != nil {
		return err
	}
	b.lastHeader = batch.header
	return nil
}

func (b *backlog) isEmpty() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.state.Start == b.state.End
}

// readFirstRecords joins the first records that have one header, up to about maxBatchSize, and returns their end. It omits the
// rows that have arrived until erasureTime.
func (b *backlog) readFirstRecords(erasureTime int64) (batch rowBatch, end int64, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	encodedPrefix := make([]byte, binary.Size(recordPrefix{}))
	for end = b.state.Start; end < b.state.End && end-b.state.Start < maxBatchSize; {
		var prefix recordPrefix
		if err := b.accessRing(b.file.ReadAt, encodedPrefix, end); err != nil {
			return batch, 0, err
		}
		if _, _ = binary.Decode(encodedPrefix, binary.BigEndian, &prefix); prefix.HeaderSize > 0 && end > b.state.Start { // cannot fail
			break
		}
		content := make([]byte, prefix.HeaderSize+prefix.RowsSize)
		if err := b.accessRing(b.file.ReadAt, content, end+int64(len(encodedPrefix))); err != nil {
			return batch, 0, err
		} else if err := b.saveFirstHeader(content[:prefix.HeaderSize]); err != nil {
			return batch, 0, err
		}
		if end += int64(len(encodedPrefix) + len(content)); prefix.ArrivalTime > erasureTime {
			batch.rows = append(batch.rows, content[prefix.HeaderSize:]...)
		}
	}
	batch.header = make([]byte, b.state.FirstHeaderSize)
	_, err = b.file.ReadAt(batch.header, firstHeaderOffset)
	return batch, end, err
}

// saveFirstHeader keeps the header of the first record, if that has one, for the records that follow it.
func (b *backlog) saveFirstHeader(header []byte) error {
	if len(header) == 0 {
		return nil
	} else if _, err := b.file.WriteAt(header, firstHeaderOffset); err != nil {
		return err
	}
	return b.saveState(backlogState{b.state.Start, b.state.End, int64(len(header))})
}

// removeRecords removes those before end.
func (b *backlog) removeRecords(end int64) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if end < b.state.End {
		return b.saveState(backlogState{end, b.state.End, b.state.FirstHeaderSize})
	}
	err := b.file.Truncate(backlogOffset)
	if err == nil {
		b.state, b.lastHeader = backlogState{}, nil
	}
	return err
}
