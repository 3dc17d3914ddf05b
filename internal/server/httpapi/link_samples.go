package httpapi

import (
	"cmp"
	"hash/maphash"
	"maps"
	"math"
	"sync"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

// At most maxLinkSampleCount meters are sampled in a round. Each costs one system call per [Admission.MeasureLinks].
const maxLinkSampleCount = 256

// linkSamples holds a uniform sample of the meters that have authenticated in a round. The first to arrive would be those
// that have lost no packet. Each counts once, however many connections it opens.
type linkSamples struct {
	mutex   sync.Mutex
	round   protocol.RoundID
	seed    maphash.Seed
	maxHash uint64 // of a sampled meter; halves whenever the sample exceeds maxLinkSampleCount
	meters  map[int]linkSample

	firstCursor *protocol.Cursor // of the first measurement
}

type linkSample struct {
	progress     *Progress // of the latest connection
	lossFraction float64   // at the last measurement of an open connection before the uploads
}

func (s *linkSamples) advanceLocked(round protocol.RoundID) {
	if round > s.round {
		s.round, s.seed, s.maxHash, s.meters = round, maphash.MakeSeed(), math.MaxUint64, map[int]linkSample{}
	}
}

func (s *linkSamples) isSampledLocked(id int) bool {
	return maphash.Comparable(s.seed, id) <= s.maxHash
}

func (s *linkSamples) addConnection(round protocol.RoundID, id int, progress *Progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.advanceLocked(round); round != s.round || !s.isSampledLocked(id) {
		return
	}
	s.meters[id] = linkSample{progress, s.meters[id].lossFraction}
	for len(s.meters) > maxLinkSampleCount {
		s.maxHash /= 2
		maps.DeleteFunc(s.meters, func(id int, _ linkSample) bool { return !s.isSampledLocked(id) })
	}
}

// countMeters ignores the packets that are lost once the uploads have opened. Those can overflow the queues of a server that
// still completes its share of them, and its meters would then overload the others.
func (s *linkSamples) countMeters(cursor protocol.Cursor, measure func(*Progress) sendqueue.Delivery) (counts replica.ClientCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(cursor.Round)
	var lossSum float64
	for id, sample := range s.meters {
		delivery := measure(sample.progress)
		if cursor.Phase < protocol.PhaseUpload && sample.progress.IsOpen() {
			sample.lossFraction = min(delivery.RetransmittedFraction, 1)
			s.meters[id] = sample
		}
		if lossSum += sample.lossFraction; delivery.IsPending || sample.progress.isReadingBody.Load() {
			counts.BusyCount++
		}
	}
	counts.TotalCount, counts.LossPermille = uint32(len(s.meters)), uint32(1000*lossSum/float64(max(len(s.meters), 1)))
	return counts
}

// hasMissedOpening reports whether the round of cursor was already open at the first call. The sample then has only the meters
// that were unfinished at the replica's start, which are the slow ones.
func (s *linkSamples) hasMissedOpening(cursor protocol.Cursor) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.firstCursor = cmp.Or(s.firstCursor, &cursor)
	return s.firstCursor.Round == cursor.Round && s.firstCursor.Phase != protocol.PhaseIdle
}

// SampleLink offers the call's connection to [Admission.MeasureLinks] and the [fleetDistance]. id names the meter that the caller has authenticated in round.
func (c *Call) SampleLink(round protocol.RoundID, id int) {
	if conn := getMeterConn(c.request); conn != nil {
		conn.admission.linkSamples.addConnection(round, id, conn.progress)
		conn.admission.congestion.distance.addMeter(conn.admission.getCursor(), id, conn.progress.socket)
	}
}

// MeasureLinks describes the meters that were sampled in the round of cursor, which is the replica's.
// The first call must come when the replica has caught up. If a round is open then, it has no sample.
func (a *Admission) MeasureLinks(cursor protocol.Cursor) replica.ClientCounts {
	if a.linkSamples.hasMissedOpening(cursor) {
		return replica.ClientCounts{}
	}
	return a.linkSamples.countMeters(cursor, func(progress *Progress) sendqueue.Delivery { return sendqueue.MeasureDelivery(progress.socket) })
}
