package coordinator

import (
	"math"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// Check-in need not wait for the timeouts of its last dropouts. The meters that arrived over a timeout ago show which fraction drops out,
// and the later ones are assumed to have the same. Any further pending meters still hold check-in. If the earlier ones were only
// delayed, their check-ins keep it from stalling. journal/check-in-tail.md has the measurements.

const (
	// maxDropoutFraction limits that fraction, because a higher one suggests a fault.
	maxDropoutFraction = 0.03
	// The earlier meters must be minSampleFraction of all. Check-ins lag behind dropouts, which would inflate the fraction of a smaller sample.
	minSampleFraction = 0.15
)

// dropoutCounts adds up the fields of [control.ReplicaStatus] with these prefixes.
type dropoutCounts struct{ closedCount, quietCount, abandonedCount int }

func (c *dropoutCounts) add(other dropoutCounts) {
	c.closedCount += other.closedCount
	c.quietCount += other.quietCount
	c.abandonedCount += other.abandonedCount
}

// dropoutEstimator follows one check-in.
type dropoutEstimator struct{ closed, silent timeoutCounter }

// estimatePendingCount returns how many of the pending meters will time out. Call it after each observation of arrivals.
func (e *dropoutEstimator) estimatePendingCount(arrivals *arrivalTracker, pending *pendingCounts) float64 {
	return min(e.closed.extrapolateCount(arrivals, control.ClosedTimeout, pending.dropouts.abandonedCount), float64(pending.dropouts.closedCount)) +
		min(e.silent.extrapolateCount(arrivals, protocol.SilenceTimeout, pending.silentCheckInCount), float64(pending.dropouts.quietCount))
}

// timeoutCounter follows a count of connections that have timed out.
type timeoutCounter struct {
	initialCount int // of those that precede the first observed arrival
}

// extrapolateCount returns a lower estimate of the dropouts among the arrivals of the last timeout.
func (c *timeoutCounter) extrapolateCount(arrivals *arrivalTracker, timeout time.Duration, timedOutCount int) float64 {
	earlierCount := arrivals.countUntil(arrivals.age - timeout)
	if earlierCount == 0 {
		c.initialCount = timedOutCount
		return 0
	}
	totalCount := arrivals.countUntil(arrivals.age)
	if float64(earlierCount) < minSampleFraction*float64(totalCount) {
		return 0
	}
	dropoutCount := float64(max(timedOutCount-c.initialCount, 0))
	minDropoutCount := max(dropoutCount-2*math.Sqrt(dropoutCount), 0) // two standard deviations below
	return min(minDropoutCount/float64(earlierCount), maxDropoutFraction) * float64(totalCount-earlierCount)
}
