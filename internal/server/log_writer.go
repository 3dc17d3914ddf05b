package server

import (
	"bytes"
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a log call waits for the output. It is well below the election timeout.
	logWriteTimeout = 100 * time.Millisecond
	// maxQueuedLogSize bounds the bytes that wait for a blocked output.
	maxQueuedLogSize = 1 << 20
)

// LogWriter keeps a blocked output, such as a file on a hanging disk, from blocking the replica's event loop.
// A write to an idle output waits for up to [logWriteTimeout]. While a line is being written, later ones are queued
// without waiting. A crash loses the queued lines, and the oldest beyond [maxQueuedLogSize] are dropped.
type LogWriter struct {
	output io.Writer

	mutex        sync.Mutex
	lines        [][]byte
	queuedSize   int
	droppedCount int
	drained      chan struct{} // closed when drainQueue returns; nil unless it is running
}

// NewLogWriter returns a writer for the JSON lines of one log handler.
func NewLogWriter(output io.Writer) *LogWriter { return &LogWriter{output: output} }

// Write takes one line. It never fails, because a logger cannot report the output's errors.
func (w *LogWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	w.lines, w.queuedSize = append(w.lines, bytes.Clone(line)), w.queuedSize+len(line)
	for w.queuedSize > maxQueuedLogSize && len(w.lines) > 1 {
		w.popLine()
		w.droppedCount++
	}
	if w.drained != nil {
		w.mutex.Unlock()
		return len(line), nil
	}
	drained := make(chan struct{})
	w.drained = drained
	w.mutex.Unlock()

	go w.drainQueue()
	select {
	case <-drained:
	case <-time.After(logWriteTimeout):
	}
	return len(line), nil
}

// Flush waits, without a timeout, until the output has taken all queued lines.
func (w *LogWriter) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained != nil {
		<-drained
	}
}

func (w *LogWriter) drainQueue() {
	w.mutex.Lock()
	for len(w.lines) > 0 {
		line, droppedCount := w.popLine(), w.droppedCount
		w.droppedCount = 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(w.output, nil)).Warn("log lines were dropped while the output was blocked", "line_count", droppedCount)
		}
		_, _ = w.output.Write(line)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
	w.mutex.Unlock()
}

// popLine removes the oldest line. It requires the mutex.
func (w *LogWriter) popLine() []byte {
	line := w.lines[0]
	w.lines[0] = nil
	w.lines, w.queuedSize = w.lines[1:], w.queuedSize-len(line)
	return line
}
