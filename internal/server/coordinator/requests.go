package coordinator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/server/httpapi"
)

type requestKey struct {
	memberIndex int
	kind        protocol.MessageKind
}

// requestTable runs one request per member and kind at a time, which bounds the buffers and the deal
// transfers that a member occupies. A correct member repeats a request only when it has given up on the
// previous one, whose connection may be lost without a trace. The newest request therefore has priority.
type requestTable struct {
	mutex sync.Mutex
	slots map[requestKey]*requestSlot

	startedCount atomic.Int64
	openCalls    sync.Map // with keys of type *httpapi.Call, and values of type requestKey
}

// countRequests returns how many requests have started, and how many of them are open and not stalled.
func (t *requestTable) countRequests() (startedCount, openCount int) {
	for key := range t.openCalls.Range {
		if call, _ := key.(*httpapi.Call); !call.IsStalled() {
			openCount++
		}
	}
	return int(t.startedCount.Load()), openCount
}

// countDealDownloads returns the number of members whose download of the deals has progressed within [reviewExtension].
func (t *requestTable) countDealDownloads() int {
	members := map[int]bool{}
	for key, value := range t.openCalls.Range {
		call, _ := key.(*httpapi.Call)
		if request, _ := value.(requestKey); request.kind == protocol.KindFetchDeals && call.GetBlockedTime() <= reviewExtension {
			members[request.memberIndex] = true
		}
	}
	return len(members)
}

// listPresentMembers returns the members that have asked for a checkpoint within [protocol.SilenceTimeout].
func (t *requestTable) listPresentMembers() (members protocol.Bitmap) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range lattice.CommitteeSize {
		if slot := t.slots[requestKey{index, protocol.KindCheckpoint}]; slot != nil && time.Since(slot.startTime) < protocol.SilenceTimeout {
			members = members.Add(index)
		}
	}
	return members
}

type requestSlot struct {
	startTime    time.Time           // of the newest request
	running      chan struct{}       // holds one element while a request runs
	cancelNewest *context.CancelFunc // nil once that request has ended, because its context refers to its connection
}

// runExclusively cancels the other requests with key, and calls serve when they have returned.
func (t *requestTable) runExclusively(ctx context.Context, key requestKey, call *httpapi.Call, serve func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.startedCount.Add(1)
	t.openCalls.Store(call, key)
	defer t.openCalls.Delete(call)
	running := t.replaceNewest(key, &cancel)
	defer t.forgetRequest(key, &cancel)
	select {
	case running <- struct{}{}:
		defer func() { <-running }()
		return serve(ctx)
	case <-ctx.Done():
		return protocol.Errorf(protocol.Unavailable, "the %s request of member %d was canceled or repeated", key.kind, key.memberIndex)
	}
}

func (t *requestTable) replaceNewest(key requestKey, cancel *context.CancelFunc) (running chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = map[requestKey]*requestSlot{}
	}
	if t.slots[key] == nil {
		t.slots[key] = &requestSlot{running: make(chan struct{}, 1)}
	}
	slot := t.slots[key]
	if slot.cancelNewest != nil {
		(*slot.cancelNewest)()
	}
	slot.cancelNewest, slot.startTime = cancel, time.Now()
	return slot.running
}

func (t *requestTable) forgetRequest(key requestKey, cancel *context.CancelFunc) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slot := t.slots[key]; slot.cancelNewest == cancel {
		slot.cancelNewest = nil
	}
}

// isJoinable lets all retries join the proposal in flight. Two equal reports of a loss can stem from two losses.
func isJoinable(kind command) bool {
	_, isLoss := kind.(*noteOwnLoss)
	return !isLoss
}
