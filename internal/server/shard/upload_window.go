package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// The window holds the uploads between their admission and the end of their verification. It must cover the meters' transit
// times. Any more uploads only queue in the replica's network or for its cores, where they delay Raft and the receipts, and
// lose packets. The size therefore follows the delay of the fastest uploads, which a shared queue raises and a
// meter's own slow link does not. journal/upload-admission.md has the measurements.
const (
	minWindowSize, maxWindowSize = 48, 512
	// Each delaySampleCount uploads change the size once, by the delay with rank delayRank among them.
	delaySampleCount, delayRank = 128, 12
	// The window settles where that delay is one and a half times its lowest value, plus targetQueueTime.
	targetQueueTime = 30 * time.Millisecond
)

// uploadWindow is a semaphore whose size adapts. It is safe for concurrent use.
type uploadWindow struct {
	slots *semaphore.Weighted // of maxWindowSize

	mutex         sync.Mutex
	size          int64
	lateCount     int64 // see [uploadWindow.addLateWeight]
	withheldCount int64 // of the slots; it rises to maxWindowSize-size+lateCount as uploads leave
	delays        []time.Duration
	smoothedDelay time.Duration // zero until the phase has enough delays
	baseDelay     time.Duration // the lowest smoothedDelay
}

func newUploadWindow() *uploadWindow {
	return &uploadWindow{slots: semaphore.NewWeighted(maxWindowSize), size: maxWindowSize}
}

// reset forgets the delays of the last phase.
func (w *uploadWindow) reset() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size, w.delays, w.smoothedDelay = maxWindowSize, nil, 0
	w.releaseLocked(0)
}

// acquireSlots serves its callers in order. weight must not exceed minWindowSize.
func (w *uploadWindow) acquireSlots(ctx context.Context, weight int64) error {
	return w.slots.Acquire(ctx, weight)
}

func (w *uploadWindow) releaseSlots(weight int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.releaseLocked(weight)
}

// addLateWeight counts an upload without a slot while it waits for its verification, even beyond the size. A negative weight ends that.
func (w *uploadWindow) addLateWeight(weight int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lateCount += weight
	w.releaseLocked(0)
}

func (w *uploadWindow) releaseLocked(weight int64) {
	heldCount := w.withheldCount + weight
	w.withheldCount = min(heldCount, maxWindowSize-w.size+w.lateCount)
	w.slots.Release(heldCount - w.withheldCount)
}

// recordDelay takes the time from an upload's admission to the end of its verification.
func (w *uploadWindow) recordDelay(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.delays = append(w.delays, delay); len(w.delays) < delaySampleCount {
		return
	}
	slices.Sort(w.delays)
	delay, w.delays = max(w.delays[delayRank], time.Millisecond), w.delays[:0]
	// A delay that remains at the smallest size is the meters' own.
	if w.smoothedDelay == 0 || w.size == minWindowSize {
		w.smoothedDelay, w.baseDelay = delay, delay
	}
	w.smoothedDelay += (delay - w.smoothedDelay) / 4
	w.baseDelay = min(w.baseDelay, w.smoothedDelay)
	// In the time of one window, the size moves half of the way to the target.
	ratio := min(float64(w.baseDelay*3/2+targetQueueTime)/float64(delay), 3)
	step := max(int64((ratio-1)*delaySampleCount/2), -w.size/4)
	w.size = min(max(w.size+step, minWindowSize), maxWindowSize)
	w.releaseLocked(0)
}
