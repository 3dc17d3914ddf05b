package spool

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"blindcohort/internal/platform/ctxtime"
)

const retryDelay = 10 * time.Second

// streamWriter stores the rows of a stream through a backlog, so that the reader never waits for the disk.
type streamWriter struct {
	*Stream
	spool        *Spool
	backlog      *backlog
	arrivals     chan struct{} // has an element after addBatch, and is closed at the end of the input
	isFailing    atomic.Bool
	droppedCount atomic.Int64
}

// addBatch is the reader's side. It never accesses the disk.
func (w *streamWriter) addBatch(batch rowBatch) {
	maxSize := w.spool.BacklogCapacity
	if w.isFailing.Load() {
		maxSize = maxBacklogSize
	}
	if err := w.backlog.addBatch(batch, time.Now().UnixNano(), maxSize); err != nil {
		if count := int64(bytes.Count(batch.rows, []byte("\n"))); count > 0 && w.droppedCount.Add(count) == count {
			w.Logger.Error("further readings of standard input are dropped until the disk has caught up", "error", err)
		}
	}
	select {
	case w.arrivals <- struct{}{}:
	default:
	}
}

// writeBatches returns once the input has ended and all rows are stored.
func (w *streamWriter) writeBatches(ctx context.Context) error {
	for isOpen := true; ; {
		for !w.backlog.isEmpty() {
			err := w.spool.runLocked(ctx, func() error { return w.writeFirstRecords(ctx) })
			if w.isFailing.Store(err != nil); err != nil {
				w.Logger.Error("the readings of standard input cannot be stored; retrying", "error", err, "dropped_rows", w.droppedCount.Load())
				if err := ctxtime.Sleep(ctx, retryDelay); err != nil {
					return err
				}
			}
		}
		if count := w.droppedCount.Swap(0); count > 0 {
			w.Logger.Warn("the readings of standard input are stored again", "dropped_rows", count)
		}
		if !isOpen {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case _, isOpen = <-w.arrivals:
		}
	}
}

// writeFirstRecords requires the lock, which excludes an erasure.
func (w *streamWriter) writeFirstRecords(ctx context.Context) error {
	erasureTime := w.LoadErasureID()
	if erasureTime > time.Now().UnixNano() { // The clock has been set back since.
		erasureTime = 0
	}
	batch, end, err := w.backlog.readFirstRecords(erasureTime)
	if err != nil {
		return err
	} else if err := w.spool.appendRows(ctx, w.Settings, batch.header, batch.rows); err != nil {
		return err
	}
	return w.backlog.removeRecords(end)
}
