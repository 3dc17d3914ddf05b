// Package congestion limits a server's concurrent transfers to what its link carries. The duration of a transfer cannot tell a
// slow client from a congested server, so a [Monitor] probes the paths to the other replicas, which share the server's queues and
// not the clients'. Each result adjusts the server's [Window]s, above a floor that their goodput sets.
// journal/link-congestion.md has the measurements.
package congestion

import (
	"container/list"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A limit counts transfers of any speed, so it settles at a few for fast clients and at thousands for slow ones.
	minLimit, initialLimit = 1, 4
	// decreaseFactor applies after a congested probe, and idleFactor to the part of a limit that is not used.
	decreaseFactor, idleFactor = 0.75, 0.9
	// After a clear probe, a full window grows by the transfers that have ended since the last, or else by minGrowthFraction.
	// That growth is scaled by the number of consecutive clear probes over recoveryProbeCount.
	minGrowthFraction  = 0.1
	recoveryProbeCount = 80
	// congestionMemory is how long [Window.IsSaturated] holds after a decrease.
	congestionMemory = 10 * time.Second
	// No probe passes a bottleneck that only the clients share. It counts as congestion that over maxLossyShare of the transfers lose one of their
	// first ten packets, which takes a loss of 7%. That share is a moving average, and decays by lossyShareDecay per probe.
	maxLossyShare, lossyShareWeight, lossyShareDecay = 0.5, 1.0 / 16, 0.995
	// reservationTimeout frees the slot of a client that does not start its transfer.
	reservationTimeout = time.Second
	// Waiters are admitted at the rate of the [floor] even beyond the limit, on average over minRateInterval.
	minRateInterval = 250 * time.Millisecond
)

// A Window is a FIFO semaphore for the transfers of one direction. It has no limit before [Window.Enable], and is safe for concurrent use.
type Window struct {
	mutex                  sync.Mutex
	limit                  float64
	usedCount              int
	urgentWaiters, waiters list.List // of waiter, oldest first
	isPaused               bool
	onUse                  func() // unless nil, is called at each acquisition

	// These describe the time since the last adjustment.
	peakCount, endedCount int

	// These describe the time since sampleTime.
	deliveredSize         atomic.Int64
	transferSeconds       float64 // the integral of usedCount until countTime
	sampleTime, countTime time.Time

	floor        floor
	lossyShare   float64
	clearCount   int // consecutive clear probes
	decreaseTime time.Time
	minRateTime  time.Time // until which the admitted waiters amount to the floor's rate
}

type waiter struct {
	admitted chan struct{}
	size     int
}

// NewWindow returns a window without a limit.
func NewWindow() *Window {
	return &Window{limit: math.Inf(1), onUse: func() {}, floor: floor{byteRate: minByteRate}}
}

// Enable sets the initial limit. The caller must then call [Window.AdjustLimit] while the window is in use. onUse must not block.
func (w *Window) Enable(onUse func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.limit, w.clearCount, w.onUse = initialLimit, recoveryProbeCount, onUse
}

// AdjustLimit takes the result of one probe.
func (w *Window) AdjustLimit(isCongested bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.clearCount, w.lossyShare = min(w.clearCount+1, recoveryProbeCount), lossyShareDecay*w.lossyShare
	switch peak := float64(w.peakCount); {
	case peak == 0:
		w.limit = max(idleFactor*w.limit, initialLimit)
	case isCongested || w.lossyShare > maxLossyShare:
		// Slow transfers outlast many probes. Those that are above the limit already are no reason to lower it again.
		w.limit, w.clearCount, w.decreaseTime = max(min(w.limit, decreaseFactor*peak), minLimit), 0, time.Now()
	case w.countWaitersLocked() > 0 && !w.isPaused:
		w.limit += max(float64(w.endedCount), minGrowthFraction*w.limit, 1) * float64(w.clearCount) / recoveryProbeCount
	default:
		w.limit = min(w.limit, max(idleFactor*w.limit, 2*peak, initialLimit))
	}
	w.sampleGoodputLocked()
	w.limit, w.peakCount, w.endedCount = max(w.limit, w.floor.transferCount), w.usedCount, 0
	w.admitWaitersLocked()
	w.admitWhileLocked(func(next waiter) bool { return next.size > 0 && time.Now().After(w.minRateTime) })
}

// RecordBytes counts size bytes that have crossed the link in the window's direction.
func (w *Window) RecordBytes(size int) { w.deliveredSize.Add(int64(size)) }

// RecordFirstFlight takes whether a transfer has lost one of its first packets.
func (w *Window) RecordFirstFlight(hasLoss bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.lossyShare *= 1 - lossyShareWeight; hasLoss {
		w.lossyShare += lossyShareWeight
	}
}

func (w *Window) addCountLocked(difference int) {
	now := time.Now()
	w.transferSeconds += float64(w.usedCount) * now.Sub(w.countTime).Seconds()
	w.usedCount, w.countTime = w.usedCount+difference, now
}

func (w *Window) sampleGoodputLocked() {
	w.addCountLocked(0)
	if duration := w.countTime.Sub(w.sampleTime); duration >= sampleInterval {
		w.floor.addSample(goodputSample{
			duration: duration, transferCount: w.transferSeconds / duration.Seconds(), byteRate: float64(w.deliveredSize.Swap(0)) / duration.Seconds(),
			isCongested: w.clearCount < recoveryProbeCount/2 && w.countWaitersLocked() > 0 && !w.isPaused, hasMinLimit: w.limit < minLimit+1,
		})
		w.transferSeconds, w.sampleTime = 0, w.countTime
	}
}

// SetPaused starts or ends a time in which only urgent transfers are admitted.
func (w *Window) SetPaused(isPaused bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isPaused = isPaused
	w.admitWaitersLocked()
}

// IsSaturated reports whether the window is full, and the link was congested within congestionMemory.
func (w *Window) IsSaturated() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.hasRoomLocked() && time.Since(w.decreaseTime) < congestionMemory
}

// IsInUse reports whether any transfer runs or waits.
func (w *Window) IsInUse() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.usedCount+w.countWaitersLocked() > 0
}

func (w *Window) countWaitersLocked() int { return w.urgentWaiters.Len() + w.waiters.Len() }

func (w *Window) hasRoomLocked() bool { return float64(w.usedCount+1) <= w.limit }

func (w *Window) addTransferLocked() {
	w.addCountLocked(1)
	w.peakCount = max(w.peakCount, w.usedCount)
}

func (w *Window) admitWaitersLocked() {
	w.admitWhileLocked(func(waiter) bool { return w.hasRoomLocked() })
}

func (w *Window) admitWhileLocked(isAdmissible func(next waiter) bool) {
	for {
		queue := &w.urgentWaiters
		if queue.Len() == 0 && !w.isPaused {
			queue = &w.waiters
		}
		if queue.Len() == 0 {
			return
		}
		next, _ := queue.Front().Value.(waiter)
		if !isAdmissible(next) {
			return
		}
		queue.Remove(queue.Front())
		w.addTransferLocked()
		now := time.Now()
		surplus := min(max(w.minRateTime.Sub(now), -minRateInterval), minRateInterval)
		w.minRateTime = now.Add(surplus + time.Duration(float64(next.size)/w.floor.byteRate*float64(time.Second)))
		close(next.admitted)
	}
}

// TryAcquire returns nil if [Window.Acquire] would wait.
func (w *Window) TryAcquire() *Slot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isPaused || !w.hasRoomLocked() {
		return nil
	}
	w.onUse()
	w.addTransferLocked()
	return &Slot{window: w, isHeld: true}
}

// Acquire waits until the window has room, or ctx is done. An urgent transfer waits ahead of the others.
// size is the transfer's bytes for the floor's rate. With zero, it never exceeds the limit.
func (w *Window) Acquire(ctx context.Context, isUrgent bool, size int) (*Slot, error) {
	admitted, queue, slot := make(chan struct{}), &w.waiters, &Slot{window: w, isHeld: true}
	if isUrgent {
		queue = &w.urgentWaiters
	}
	w.mutex.Lock()
	w.onUse()
	element := queue.PushBack(waiter{admitted, size})
	w.admitWaitersLocked()
	w.mutex.Unlock()
	select {
	case <-admitted:
		return slot, nil
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	select {
	case <-admitted:
		return slot, nil
	default:
		queue.Remove(element)
		return nil, ctx.Err()
	}
}

// AddTransfer counts a transfer that has started, even beyond the limit.
func (w *Window) AddTransfer() *Slot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.onUse()
	w.addTransferLocked()
	return &Slot{window: w, isHeld: true}
}

// A Slot is one transfer's part of a [Window]. Its methods are idempotent, and do nothing for nil.
type Slot struct {
	window *Window
	isHeld bool // guarded by the window's mutex
}

// Release ends the transfer.
func (s *Slot) Release() { s.free(1) }

// Cancel frees a slot that no transfer has used.
func (s *Slot) Cancel() { s.free(0) }

// CancelAfterTimeout limits the time for which the slot waits for a transfer that comes in a later request.
func (s *Slot) CancelAfterTimeout() { time.AfterFunc(reservationTimeout, s.Cancel) }

func (s *Slot) free(endedCount int) {
	if s == nil {
		return
	}
	w := s.window
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if s.isHeld {
		s.isHeld, w.endedCount = false, w.endedCount+endedCount
		w.addCountLocked(-1)
		w.admitWaitersLocked()
	}
}
