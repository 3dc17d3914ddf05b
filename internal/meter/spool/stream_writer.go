package spool

import (
	"bytes"
	"context"
	"errors"
	"time"
)

const retryDelay = 10 * time.Second

// streamWriter holds the rows that are not stored yet.
type streamWriter struct {
	*Stream
	spool        *Spool
	backlog      []rowBatch // Consecutive ones have different headers.
	erasureID    int64      // when the rows of backlog arrived
	droppedCount int
	// writtenSize is the part of the first rows of backlog that the running write has.
	writtenSize int
}

// writeBatches stores batches until that is closed. A write runs in a goroutine, so that a stalled disk does not block the source.
func (w *streamWriter) writeBatches(ctx context.Context, batches <-chan rowBatch) error {
	var (
		retry  <-chan time.Time // not nil while writes fail
		result <-chan error     // not nil during a write
	)
	for isFailing := false; batches != nil || len(w.backlog) > 0; {
		if result == nil && retry == nil && len(w.backlog) > 0 {
			result = w.startWrite(ctx)
		}
		input := batches
		if !isFailing && w.measureBacklog() > maxBacklogSize-maxBatchSize {
			input = nil
		}
		select {
		case <-ctx.Done():
			if result != nil {
				return errors.Join(ctx.Err(), <-result)
			}
			return ctx.Err()
		case <-retry:
			retry = nil
		case err := <-result:
			if result, isFailing = nil, err != nil; isFailing {
				w.Logger.Error("the readings of standard input cannot be stored; retrying", "error", err, "dropped_rows", w.droppedCount)
				retry = time.After(retryDelay)
			} else {
				w.removeWrittenRows()
			}
		case batch, isOpen := <-input:
			if isOpen {
				w.addBatch(batch, isFailing)
			} else {
				batches = nil
			}
		}
	}
	return nil
}

func (w *streamWriter) measureBacklog() (size int) {
	for _, waiting := range w.backlog {
		size += len(waiting.header) + len(waiting.rows)
	}
	return size
}

func (w *streamWriter) addBatch(batch rowBatch, mayDrop bool) {
	w.applyErasure()
	switch last := len(w.backlog) - 1; {
	case mayDrop && w.measureBacklog()+len(batch.rows) > maxBacklogSize:
		w.droppedCount += bytes.Count(batch.rows, []byte("\n"))
	case last >= 0 && bytes.Equal(w.backlog[last].header, batch.header):
		w.backlog[last].rows = append(w.backlog[last].rows, batch.rows...)
	default:
		w.backlog = append(w.backlog, batch)
	}
}

func (w *streamWriter) applyErasure() {
	if id := w.LoadErasureID(); id != w.erasureID {
		w.erasureID, w.writtenSize = id, 0
		for index := range w.backlog {
			w.backlog[index].rows = nil
		}
	}
}

// startWrite appends the first rows of the backlog, unless an erasure has happened by the time that it has the lock.
func (w *streamWriter) startWrite(ctx context.Context) <-chan error {
	w.applyErasure()
	next, erasureID, result := w.backlog[0], w.erasureID, make(chan error, 1)
	w.writtenSize = bytes.LastIndexByte(next.rows[:min(len(next.rows), maxBatchSize)], '\n') + 1
	next.rows = next.rows[:w.writtenSize]
	go func() {
		result <- w.spool.runLocked(ctx, func() error {
			if w.LoadErasureID() != erasureID {
				next.rows = nil
			}
			return w.spool.appendRows(ctx, w.Settings, next.header, next.rows)
		})
	}()
	return result
}

func (w *streamWriter) removeWrittenRows() {
	if w.backlog[0].rows = w.backlog[0].rows[w.writtenSize:]; len(w.backlog[0].rows) > 0 {
		return
	}
	if w.backlog = w.backlog[1:]; len(w.backlog) > 0 {
		return
	}
	if w.backlog = nil; w.droppedCount > 0 {
		w.Logger.Warn("the readings of standard input are stored again", "dropped_rows", w.droppedCount)
		w.droppedCount = 0
	}
}
