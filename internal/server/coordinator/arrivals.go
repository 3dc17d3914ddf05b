package coordinator

import (
	"slices"
	"time"
)

// arrivalTracker decides when check-in or upload has stalled. The coordinator does not know how many
// meters are online, so it can only observe that almost none arrive any more. It is given the time.
type arrivalTracker struct {
	lastTime    time.Time
	openTime    time.Duration // how long the phase has been open with every shard available
	outageTime  time.Duration
	samples     []arrivalSample // one per change of the count, oldest first
	settleTime  time.Duration   // the openTime before which meters may still be failing over
	silentCount int
}

type arrivalSample struct {
	openTime time.Duration
	count    int
}

const (
	// retryGrace covers the meters' backoff after an outage; see client.ComputeBackoff.
	retryGrace = 2 * time.Second
	// silenceGrace covers the timeouts after which meters leave a replica that does not answer.
	silenceGrace = 8 * time.Second
)

// observe records the count of arrivals, whether every shard is available, and how many replicas are
// silent.
func (a *arrivalTracker) observe(now time.Time, count int, isAvailable bool, silentCount int) {
	var elapsed time.Duration
	if !a.lastTime.IsZero() {
		elapsed = now.Sub(a.lastTime)
	}
	a.lastTime = now
	if isAvailable {
		a.openTime += elapsed
	} else {
		a.outageTime += elapsed
		a.settleTime = max(a.settleTime, a.openTime+retryGrace+a.outageTime/4)
	}
	if silentCount > a.silentCount {
		a.settleTime = max(a.settleTime, a.openTime+silenceGrace)
	}
	a.silentCount = silentCount
	if len(a.samples) == 0 || count > a.samples[len(a.samples)-1].count {
		a.samples = append(a.samples, arrivalSample{a.openTime, count})
	}
}

// hasStalled reports whether at most the given fraction of all arrivals came within the last period.
func (a *arrivalTracker) hasStalled(period time.Duration, fraction float64) bool {
	if a.openTime < a.settleTime || len(a.samples) == 0 {
		return false
	}
	latest := a.samples[len(a.samples)-1].count
	for _, sample := range slices.Backward(a.samples) {
		if sample.openTime <= a.openTime-period {
			return float64(latest-sample.count) <= fraction*float64(latest)
		}
	}
	return false
}

// hasCheckInStalled uses a period that grows with the phase, because a fleet that takes a minute to
// arrive has longer gaps than one that takes a second.
func (a *arrivalTracker) hasCheckInStalled(stallTimeout time.Duration) bool {
	return a.hasStalled(max(stallTimeout, a.openTime/10), 0.002)
}

// hasUploadStalled also waits longer when more of the roster is missing than dropouts usually explain,
// and while more than a few uploads are in progress.
func (a *arrivalTracker) hasUploadStalled(stallTimeout time.Duration, missingFraction, activeFraction float64) bool {
	const usualMissingFraction = 0.05
	excess := max(missingFraction/usualMissingFraction, 1)
	period := max(time.Duration(float64(stallTimeout)*excess*excess), a.openTime/20)
	return activeFraction <= 0.005 && a.hasStalled(period, 0.001)
}
