package shard

import (
	"container/list"
	"context"
	"sync"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/httpapi"
)

// minMoveTime is about how long a fast meter needs for another connection and proof.
const minMoveTime = 300 * time.Millisecond

// uploadQueue lists the requests that wait for the transfer table's window, so that the last can move to another replica;
// see [control.UploadMove]. The zero value is ready.
type uploadQueue struct {
	mutex   sync.Mutex
	waiters list.List // of *queuedUpload, oldest first
	// moved has the meters that were moved in this phase. One that returns could not use the other replica, and stays.
	moved meterSet
}

type queuedUpload struct {
	meterID  identity.MeterID
	moveTime time.Duration
	cancel   context.CancelCauseFunc
}

func (q *uploadQueue) reset() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.moved = nil
}

func (q *uploadQueue) countWaiters() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiters.Len()
}

// waitInQueue calls wait, and returns the cause with which its context has ended if it fails.
func (q *uploadQueue) waitInQueue(ctx context.Context, running *attempt, wait func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	q.mutex.Lock()
	element := q.waiters.PushBack(&queuedUpload{running.record.MeterID, max(running.proofTime, minMoveTime), cancel})
	q.mutex.Unlock()
	err := wait(ctx)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Remove(element); err != nil {
		return context.Cause(ctx)
	}
	return nil
}

// moveUploads ends the wait of the last move.Count meters that have not been moved before, except those that this
// replica would admit before they could repeat their proofs.
func (t *transferTable) moveUploads(move control.UploadMove) {
	q, rate := &t.queue, t.pacer.GetCompletionRate()
	refusal := move.NewRefusal()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.moved == nil {
		q.moved = meterSet{}
	}
	for element, index := q.waiters.Back(), q.waiters.Len()-1; element != nil && move.Count > 0; element, index = element.Prev(), index-1 {
		if waiter, _ := element.Value.(*queuedUpload); float64(index) >= rate*waiter.moveTime.Seconds() && !q.moved[waiter.meterID] {
			q.moved[waiter.meterID] = true
			waiter.cancel(refusal)
			move.Count--
		}
	}
}

func (s *Service) serveUploadMove(ctx context.Context, call *httpapi.Call) error {
	var move control.UploadMove
	if err := call.ReadMessage(ctx, maxSmallMessageSize, &move); err != nil {
		return err
	}
	s.publisher.MoveKeyRequests(move)
	s.publisher.MoveDownloads(move)
	s.transfers.moveUploads(move)
	return nil
}
