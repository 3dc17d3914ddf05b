package httpapi

import (
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

// fleetDistance is the fleet's round trip without a queue: the lowest median of any batch of authenticated meters since the replica's start.
// A flood cannot lower it, and a queue raises it only if no batch has escaped that queue. It is safe for concurrent use.
type fleetDistance struct {
	measureMinRoundTripTime func(net.Conn) time.Duration // zero if the connection is no open socket

	mutex     sync.Mutex
	batch     map[int]time.Duration // by meter
	minMedian *time.Duration        // nil before the first batch
	// firstRound is the first round whose check-in has completed a batch. A replica can start behind a full queue, so only later rounds use minMedian.
	firstRound protocol.RoundID
}

// addMeter takes the connection of a meter that has authenticated at cursor.
func (d *fleetDistance) addMeter(cursor protocol.Cursor, id int, socket net.Conn) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.minMedian != nil && *d.minMedian == 0 {
		return
	}
	if roundTripTime := d.measureMinRoundTripTime(socket); roundTripTime > 0 {
		d.batch[id] = roundTripTime
	}
	if len(d.batch) < baselineSampleCount {
		return
	}
	if median := computeBaseline(slices.Collect(maps.Values(d.batch))); d.minMedian == nil || median < *d.minMedian {
		d.minMedian = &median
	}
	if clear(d.batch); d.firstRound == 0 && cursor.Phase == protocol.PhaseCheckIn {
		d.firstRound = cursor.Round
	}
}

// getRoundTripTime returns zero while the distance is unknown.
func (d *fleetDistance) getRoundTripTime(round protocol.RoundID) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.firstRound == 0 || round <= d.firstRound {
		return 0
	}
	return *d.minMedian
}

// getCursor returns the zero value before [Admission.SetPublisher].
func (a *Admission) getCursor() (cursor protocol.Cursor) {
	if publisher := a.publisher.Load(); publisher != nil {
		directive, _ := publisher.GetDirective()
		cursor = directive.Announcement.Cursor
	}
	return cursor
}
