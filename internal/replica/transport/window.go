package transport

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/platform/coalesce"
)

// Separate connections do not protect a heartbeat from a queue in the network. TCP fills the queue in front of a
// slow link with megabytes of entries, which takes longer than an election timeout to drain. So the recipient
// acknowledges what it reads, and the sender keeps no more in flight than the link delivers in maxQueueingDelay.
const (
	// unitSize is the number of bytes that one acknowledgement covers.
	unitSize = 128 << 10
	// minWindow is the number of units that may always be in flight.
	minWindow        = 4
	maxQueueingDelay = 100 * time.Millisecond

	// The bytes that a recipient returns.
	keepaliveByte       = 0
	acknowledgementByte = 1
)

// window limits the units that are written to a connection and not yet acknowledged.
type window struct {
	acknowledged chan struct{} // wakes the writer

	mutex                sync.Mutex
	sendTimes            []time.Time // of the units in flight
	acknowledgementTimes []time.Time // within the last minRoundTrip plus maxQueueingDelay
	minRoundTrip         time.Duration
	hasRoundTrip         bool
}

func newWindow() *window { return &window{acknowledged: make(chan struct{}, 1)} }

func (w *window) recordSend() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sendTimes = append(w.sendTimes, time.Now())
}

func (w *window) recordAcknowledgement() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.sendTimes) == 0 {
		return
	}
	now := time.Now()
	if roundTrip := now.Sub(w.sendTimes[0]); !w.hasRoundTrip || roundTrip < w.minRoundTrip {
		w.minRoundTrip, w.hasRoundTrip = roundTrip, true
	}
	w.sendTimes, w.acknowledgementTimes = w.sendTimes[1:], append(w.acknowledgementTimes, now)
	select {
	case w.acknowledged <- struct{}{}:
	default:
	}
}

// isOpen reports whether another unit may be sent. While the link has spare capacity, each acknowledgement
// makes room for two.
func (w *window) isOpen() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	firstRecent, _ := slices.BinarySearchFunc(w.acknowledgementTimes, time.Now().Add(-w.minRoundTrip-maxQueueingDelay), time.Time.Compare)
	w.acknowledgementTimes = w.acknowledgementTimes[firstRecent:]
	return len(w.sendTimes) < minWindow+len(w.acknowledgementTimes)
}

// windowWriter writes to a connection within its window, until ctx is done.
type windowWriter struct {
	ctx        context.Context
	connection io.Writer
	coalescer  *coalesce.Conn // beneath connection, and held during every write; may be nil
	window     *window
	unitOffset int
}

func (w *windowWriter) Write(data []byte) (writtenSize int, err error) {
	for writtenSize < len(data) && err == nil {
		if w.unitOffset == 0 {
			if err := w.waitForWindow(); err != nil {
				return writtenSize, err
			}
		}
		size := min(len(data)-writtenSize, unitSize-w.unitOffset)
		if w.unitOffset = (w.unitOffset + size) % unitSize; w.unitOffset == 0 {
			w.window.recordSend() // before the write, whose acknowledgement can precede its return
		}
		size, err = w.connection.Write(data[writtenSize : writtenSize+size])
		writtenSize += size
	}
	return writtenSize, err
}

func (w *windowWriter) waitForWindow() error {
	for !w.window.isOpen() {
		if err := w.coalescer.Release(); err != nil {
			return err
		}
		w.coalescer.Hold()
		select {
		case <-w.window.acknowledged:
		case <-w.ctx.Done():
			return context.Cause(w.ctx)
		}
	}
	return nil
}

// acknowledgingReader returns one acknowledgement per unit that it reads from a connection.
type acknowledgingReader struct {
	connection io.ReadWriter
	unitOffset int
}

func (r *acknowledgingReader) Read(buffer []byte) (int, error) {
	size, err := r.connection.Read(buffer[:min(len(buffer), unitSize-r.unitOffset)])
	if r.unitOffset += size; r.unitOffset == unitSize && err == nil {
		r.unitOffset = 0
		_, err = r.connection.Write([]byte{acknowledgementByte})
	}
	return size, err
}
