package coordinator

import (
	"slices"
	"time"
)

// arrivalTracker tells when the arrivals of a phase have stalled. It is given the time.
type arrivalTracker struct {
	lastTime   time.Time
	lastCount  int
	openTime   time.Duration // how long the phase has been open with every shard available
	outageTime time.Duration
	settleTime time.Duration   // the openTime before which meters may still be returning after an outage
	samples    []arrivalSample // one per arrival, oldest first
	// inheritedBackoff is the meters' longest backoff after an outage that preceded the leader's term.
	inheritedBackoff time.Duration

	stragglerDeadline time.Duration // an openTime, or zero until the straggler timeout has started
}

type arrivalSample struct {
	openTime time.Duration
	count    int // of all arrivals until then
}

// retryGrace covers the meters' backoff after an outage of up to 8 s. The backoff is shorter than twice the
// outage, and grows again for longer ones; see client.ComputeBackoff.
const retryGrace = 2 * time.Second

// computeMaxBackoff returns the largest result of client.ComputeBackoff after an outage of over 8 s.
func computeMaxBackoff(outageTime time.Duration) time.Duration {
	return min(outageTime/8, time.Minute) * 3 / 2
}

// observe records a counter of arrivals, which may fall, and whether every shard is available.
func (a *arrivalTracker) observe(now time.Time, count int, isAvailable bool) {
	var elapsed time.Duration
	if !a.lastTime.IsZero() {
		elapsed = now.Sub(a.lastTime)
	}
	if isAvailable {
		a.openTime += elapsed
	} else {
		a.outageTime += elapsed
		a.settleTime = max(a.settleTime, a.openTime+min(retryGrace, 2*a.outageTime)+a.outageTime/4)
	}
	if len(a.samples) == 0 {
		a.samples = []arrivalSample{{a.openTime, 0}}
	} else if count > a.lastCount {
		a.samples = append(a.samples, arrivalSample{a.openTime, a.samples[len(a.samples)-1].count + count - a.lastCount})
	}
	if isAvailable && a.inheritedBackoff > 0 {
		a.settleTime, a.inheritedBackoff = max(a.settleTime, a.openTime)+a.inheritedBackoff, 0 // later outages are observed
	}
	a.lastTime, a.lastCount = now, count
}

// hasStalled reports whether the tracker has observed a whole period, with at most maxCount arrivals in it.
func (a *arrivalTracker) hasStalled(period time.Duration, maxCount float64) bool {
	if a.openTime < a.settleTime {
		return false
	}
	for _, sample := range slices.Backward(a.samples) {
		if sample.openTime <= a.openTime-period {
			return float64(a.samples[len(a.samples)-1].count-sample.count) <= maxCount
		}
	}
	return false
}

// hasStopped notices an abrupt end, such as that of a queue, sooner than [arrivalTracker.hasStalled] does. It
// takes the part of period, but at least minPeriod, in which hasStalled would permit 8 arrivals, and permits a
// quarter of them.
func (a *arrivalTracker) hasStopped(minPeriod, period time.Duration, maxCount float64) bool {
	const significantCount = 8
	part := min(max(float64(minPeriod)/float64(period), significantCount/maxCount), 1)
	return a.hasStalled(time.Duration(part*float64(period)), part*maxCount/4)
}

// checkStragglerTimeout reports whether stragglerTimeout has passed since the first call with canStart.
// isDisrupted restarts a timeout that has started.
func (a *arrivalTracker) checkStragglerTimeout(canStart, isDisrupted bool) bool {
	if a.stragglerDeadline == 0 && canStart || a.stragglerDeadline > 0 && isDisrupted {
		a.stragglerDeadline = max(a.openTime, a.settleTime) + stragglerTimeout
	}
	return a.stragglerDeadline > 0 && a.openTime >= a.stragglerDeadline
}
