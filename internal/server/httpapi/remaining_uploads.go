package httpapi

import (
	"sync"
	"time"
)

// A deferred connection returns to a random replica, but each replica spaces its return times at its own rate. The queue of a slow one,
// or one that was spaced while a replica was down, would therefore outlast the uploads. Every replica knows the whole shard's
// progress from its state, and gives no return time beyond the earliest end of the uploads. journal/admission.md has the measurements.
const (
	// fastUploadRate is the rate of a shard until it has been measured. It also limits a sample, because a replica that catches up applies uploads faster.
	fastUploadRate = 3 * uploadReturnRate
	// uploadSampleSize uploads are one sample of the rate, so that the start of the phase hardly lowers it.
	uploadSampleSize = 16 << 10
)

// remainingUploads follows the uploads that a shard lacks. It is safe for concurrent use, and the zero value is ready.
type remainingUploads struct {
	mutex                  sync.Mutex
	count, sampleStartSize int
	sampleStart            time.Time
	peakRate               float64 // per second; zero until the phase has a sample
}

// startPhase discards the samples.
func (r *remainingUploads) startPhase() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sampleStartSize, r.sampleStart, r.peakRate = r.count, time.Now(), 0
}

func (r *remainingUploads) setCount(count int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.count = count; r.sampleStartSize-count >= uploadSampleSize {
		r.peakRate = max(r.peakRate, float64(r.sampleStartSize-count)/time.Since(r.sampleStart).Seconds())
		r.sampleStartSize, r.sampleStart = count, time.Now()
	}
}

func (r *remainingUploads) getCount() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.count
}

// computeReturnLimit returns the time in which the shard completes its uploads at best. deferredCount, the replica's
// deferred connections, replaces their number if it is higher, since those need not be from the roster.
func (r *remainingUploads) computeReturnLimit(deferredCount int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rate := r.peakRate
	if rate == 0 || rate > fastUploadRate {
		rate = fastUploadRate
	}
	seconds := float64(max(r.count, deferredCount)) / (connectionPacing.Headroom * rate)
	return max(time.Duration(seconds*float64(time.Second)), time.Second)
}
