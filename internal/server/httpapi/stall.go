package httpapi

import (
	"sync/atomic"
	"time"
)

const (
	// maxBlockedTime is how long a read of the body, or a write of up to timedWriteSize bytes, may block before
	// its call counts as stalled.
	maxBlockedTime = time.Second
	timedWriteSize = 32 << 10
)

// IsStalled reports whether [Call.ReadBody] or [Call.WriteMessage] waits for a client that transfers nothing.
// Any goroutine may call it.
func (c *Call) IsStalled() bool { return c.GetBlockedTime() > maxBlockedTime }

// GetBlockedTime returns the age of the read or write that is in progress, or zero. Any goroutine may call it.
func (c *Call) GetBlockedTime() time.Duration {
	if start := c.transfer.start.Load(); start != nil {
		return time.Since(*start)
	}
	return 0
}

// transferTimer holds the start time of the read or write that is in progress, or nil.
type transferTimer struct{ start atomic.Pointer[time.Time] }

func (t *transferTimer) timeTransfer(transfer func([]byte) (int, error), buffer []byte) (int, error) {
	t.start.Store(new(time.Now()))
	defer t.start.Store(nil)
	return transfer(buffer)
}

// timedWriter writes a call's response in parts, so that a slow client shows progress.
type timedWriter struct{ call *Call }

func (w timedWriter) Write(data []byte) (int, error) {
	return writeInParts(data, timedWriteSize, func(part []byte) (int, error) {
		size, err := w.call.transfer.timeTransfer(w.call.writer.Write, part)
		if w.call.onWrite != nil {
			w.call.onWrite(size)
		}
		return size, err
	})
}

// writeInParts passes data to write in parts of at most partSize bytes, until one fails.
func writeInParts(data []byte, partSize int, write func([]byte) (int, error)) (size int, err error) {
	for size < len(data) && err == nil {
		var count int
		count, err = write(data[size:min(size+partSize, len(data))])
		size += count
	}
	return size, err
}
