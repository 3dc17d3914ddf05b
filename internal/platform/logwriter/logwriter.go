// Package logwriter keeps a blocked log output, such as a file on a hanging disk, from blocking the program that logs.
package logwriter

import (
	"bytes"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"time"
)

// maxQueuedLogSize bounds the bytes that wait for a blocked output.
const maxQueuedLogSize = 1 << 20

// flushTimeout is how long [Writer.Flush] waits. A server that has failed waits twice, within the 30 s that its systemd unit allows.
const flushTimeout = 10 * time.Second

// Writer is the output of one log handler. A write to an idle output waits for up to its timeout. While a line is being
// written, later ones are queued without waiting. A crash loses the queued lines, and the oldest beyond [maxQueuedLogSize] are dropped.
type Writer struct {
	output     io.Writer
	timeout    time.Duration
	dropLogger *slog.Logger

	mutex        sync.Mutex
	lines        [][]byte
	queuedSize   int
	droppedCount int
	drained      chan struct{} // closed when drainQueue returns; nil unless it is running
}

// New returns a writer whose calls wait for output for at most timeout. dropLogger must write to output directly.
func New(output io.Writer, timeout time.Duration, dropLogger *slog.Logger) *Writer {
	return &Writer{output: output, timeout: timeout, dropLogger: dropLogger}
}

// Write takes one line. It never fails, because a logger cannot report the output's errors.
func (w *Writer) Write(line []byte) (int, error) {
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
	if w.timeout == 0 {
		runtime.Gosched() // with one processor, the line is then normally written before the caller continues
		return len(line), nil
	}
	select {
	case <-drained:
	case <-time.After(w.timeout):
	}
	return len(line), nil
}

// Flush waits until the output has taken all queued lines, or for [flushTimeout], so that a blocked output cannot prevent an exit.
func (w *Writer) Flush() {
	w.mutex.Lock()
	drained := w.drained
	w.mutex.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(flushTimeout):
	}
}

func (w *Writer) drainQueue() {
	w.mutex.Lock()
	for len(w.lines) > 0 {
		line, droppedCount := w.popLine(), w.droppedCount
		w.droppedCount = 0
		w.mutex.Unlock()
		if droppedCount > 0 {
			w.dropLogger.Warn("log lines were dropped while the output was blocked", "line_count", droppedCount)
		}
		_, _ = w.output.Write(line)
		w.mutex.Lock()
	}
	close(w.drained)
	w.drained = nil
	w.mutex.Unlock()
}

// popLine removes the oldest line. It requires the mutex.
func (w *Writer) popLine() []byte {
	line := w.lines[0]
	w.lines[0] = nil
	w.lines, w.queuedSize = w.lines[1:], w.queuedSize-len(line)
	return line
}
