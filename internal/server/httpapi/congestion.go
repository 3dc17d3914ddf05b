package httpapi

import (
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
)

// A queue in front of the server delays every TCP handshake, and a slow link only those of its own meter. Once that delay reaches
// a second, both kernels repeat their packets, and the repetitions keep the queue full. A deferral takes a third of the network
// that a check-in takes, so deferring early keeps the queue short. journal/check-in-overload.md has the measurements.
const (
	// The network is congested after congestedHandshakeCount consecutive TCP handshakes that exceed the baseline by congestedQueueDelay.
	congestedHandshakeCount = 32
	congestedQueueDelay     = 250 * time.Millisecond
	// A handshake of maxRoundTripTime is delayed whatever the baseline is, unless the [fleetDistance] explains it.
	// A replica that starts behind a full queue measures that queue as its baseline.
	maxRoundTripTime = time.Second
	// minAdmissionRate connections per second are admitted even then. Arrivals up to this rate are assumed to build no queue.
	minAdmissionRate = 250
	// baselineSampleCount is the size of a batch of handshakes. A few clients cannot decide its median, and it builds only a short queue.
	baselineSampleCount = 128
	// The median is rounded down to baselineResolution, which removes the short queue of the batch itself.
	baselineResolution = 50 * time.Millisecond
	// maxExcessCount caps the counted arrivals above minAdmissionRate. It keeps a pause of the listener from ending a burst.
	maxExcessCount = 10 * minAdmissionRate
)

// congestionDetector is safe for concurrent use.
type congestionDetector struct {
	measureRoundTripTime func(net.Conn) time.Duration // see [sendqueue.MeasureRoundTripTime]
	limiter              *rate.Limiter                // of admissions during congestion
	distance             fleetDistance

	mutex         sync.Mutex
	arrivals      *rate.Limiter   // its missing tokens are the arrivals above minAdmissionRate
	samples       []time.Duration // of the current batch
	precedesQueue bool            // whether the current batch began before a burst could build a queue
	baseline      time.Duration   // the fleet's median round trip without a queue
	delayedCount  int             // of the latest handshakes
}

func newCongestionDetector() *congestionDetector {
	return &congestionDetector{
		measureRoundTripTime: sendqueue.MeasureRoundTripTime,
		limiter:              rate.NewLimiter(minAdmissionRate, minAdmissionRate/10+1),
		arrivals:             rate.NewLimiter(minAdmissionRate, maxExcessCount),
		distance: fleetDistance{
			measureMinRoundTripTime: func(conn net.Conn) time.Duration { return sendqueue.MeasurePath(conn).MinRoundTripTime },
			batch:                   map[int]time.Duration{},
		},
	}
}

// recordHandshake reports whether a queue has delayed this handshake and those before it. distance is the [fleetDistance].
//
// A batch that precedes the queue replaces the baseline, so a burst is compared with its own first handshakes, and not with the
// health checks before it. Later batches can only lower the baseline, which corrects one that a flood or an existing queue has raised.
func (d *congestionDetector) recordHandshake(roundTripTime, distance time.Duration) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.arrivals.Allow()
	if maxExcessCount-d.arrivals.Tokens() <= baselineSampleCount {
		d.precedesQueue = true
	}
	isNearBaseline := roundTripTime < maxRoundTripTime && (d.precedesQueue || roundTripTime < d.baseline+congestedQueueDelay)
	if d.delayedCount++; isNearBaseline || roundTripTime < distance+congestedQueueDelay {
		d.delayedCount = 0
	}
	if d.samples = append(d.samples, roundTripTime); len(d.samples) == baselineSampleCount {
		if median := computeBaseline(d.samples); d.precedesQueue || median < d.baseline {
			d.baseline = median
		}
		d.samples, d.precedesQueue = d.samples[:0], false
	}
	return d.delayedCount >= congestedHandshakeCount
}

// computeBaseline sorts a batch of round trips, and returns its rounded median.
func computeBaseline(batch []time.Duration) time.Duration {
	slices.Sort(batch)
	return batch[len(batch)/2].Truncate(baselineResolution)
}

// isCongested reports whether the network has no room for conn, which has just been accepted. It returns false during the uploads,
// whose own transfers fill the queue.
func (a *Admission) isCongested(conn net.Conn) bool {
	d := a.congestion
	distance := d.distance.getRoundTripTime(a.getCursor().Round)
	if !d.recordHandshake(d.measureRoundTripTime(conn), distance) || a.isInPhase(protocol.PhaseUpload) || d.limiter.Allow() {
		return false
	}
	if a.isInPhase(protocol.PhaseCheckIn) {
		current, _ := a.publisher.Load().watch.Get()
		current.counts.wasCongested.Store(true)
	}
	return true
}

// measureCongestedRate returns this replica's check-ins per second if the network has limited the open check-in, and otherwise zero. The meters
// that back off are then in no queue, and those that have checked in would take the network from them if they returned by the usual estimates.
func (a *Admission) measureCongestedRate(current *publication) float64 {
	if current.directive.Announcement.Phase != protocol.PhaseCheckIn || !current.counts.wasCongested.Load() {
		return 0
	}
	return max(a.pacer.GetCompletionRate(), connectionPacing.MinRate)
}
