package httpapi

import (
	"container/list"
	"context"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// minMovedWaitTime keeps the downloads that have only waited for a window to open, since a move costs a handshake.
const minMovedWaitTime = 500 * time.Millisecond

// downloadQueue lists the requests that wait for the download windows. Like a move of parked requests, its move takes
// the front of the queue; see key_move.go. The zero value is ready.
type downloadQueue struct {
	mutex   sync.Mutex
	waiters list.List // of *queuedDownload, oldest first
}

type queuedDownload struct {
	startTime time.Time
	isMovable bool
	cancel    context.CancelFunc
	refusal   error // nil unless it was moved
}

func (q *downloadQueue) countWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.Len()
}

// waitInQueue calls wait. If that fails after a move, it returns the move's refusal.
func (q *downloadQueue) waitInQueue(ctx context.Context, call *Call, isMovable bool, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	waiter := &queuedDownload{startTime: time.Now(), isMovable: isMovable, cancel: cancel}
	q.mutex.Lock()
	element := q.waiters.PushBack(waiter)
	q.mutex.Unlock()
	err := wait(ctx)
	q.mutex.Lock()
	q.waiters.Remove(element)
	q.mutex.Unlock()
	if err == nil || waiter.refusal == nil {
		return err
	}
	// A meter that has checked in here keeps the timeout of a closed connection, because its next one is anonymous.
	if conn := getMeterConn(call.request); conn != nil && conn.admission.isInPhase(protocol.PhaseCheckIn) {
		conn.isProductive.Store(false)
		conn.recordMove()
	}
	call.disconnect()
	return waiter.refusal
}

// MoveDownloads ends the wait of the first move.DownloadCount movable downloads that have waited for minMovedWaitTime.
func (b *DirectivePublisher) MoveDownloads(move control.UploadMove) {
	current, _ := b.watch.Get()
	q, refusal := &b.downloadQueue, move.NewRefusal()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for element := q.waiters.Front(); element != nil && move.DownloadCount > 0; element = element.Next() {
		waiter, _ := element.Value.(*queuedDownload)
		if time.Since(waiter.startTime) < minMovedWaitTime {
			return
		}
		if waiter.isMovable && waiter.refusal == nil {
			waiter.refusal = refusal
			waiter.cancel()
			current.counts.movedDownloadCount.Add(1)
			move.DownloadCount--
		}
	}
}
