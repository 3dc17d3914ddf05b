package httpapi

import (
	"sync"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

const (
	// maxLinkSampleCount meters are sampled in a round. Each costs one system call per [Admission.MeasureLinks].
	maxLinkSampleCount = 256
	// minLossyFraction of a connection's segments must be retransmissions for its meter to count as lossy.
	minLossyFraction = 0.05
)

// linkSamples holds the first meters that have authenticated in a round. Each counts once, however many connections it opens.
type linkSamples struct {
	mutex  sync.Mutex
	round  protocol.RoundID
	meters map[int]linkSample
}

type linkSample struct {
	progress *Progress // of the latest connection
	isLossy  bool      // at any measurement
}

func (s *linkSamples) advanceLocked(round protocol.RoundID) {
	if round > s.round {
		s.round, s.meters = round, map[int]linkSample{}
	}
}

func (s *linkSamples) addConnection(round protocol.RoundID, id int, progress *Progress) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(round)
	if sample, isSampled := s.meters[id]; round == s.round && (isSampled || len(s.meters) < maxLinkSampleCount) {
		s.meters[id] = linkSample{progress, sample.isLossy}
	}
}

func (s *linkSamples) countMeters(round protocol.RoundID, measure func(*Progress) sendqueue.Delivery) (counts replica.ClientCounts) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceLocked(round)
	for id, sample := range s.meters {
		delivery := measure(sample.progress)
		if counts.TotalCount++; sample.isLossy || delivery.RetransmittedFraction >= minLossyFraction {
			s.meters[id] = linkSample{sample.progress, true}
			counts.LossyCount++
		}
		if delivery.IsPending || sample.progress.isReadingBody.Load() {
			counts.BusyCount++
		}
	}
	return counts
}

// SampleLink offers the call's connection to [Admission.MeasureLinks]. id names the meter that the caller has authenticated in round.
func (c *Call) SampleLink(round protocol.RoundID, id int) {
	if conn := getMeterConn(c.request); conn != nil {
		conn.admission.linkSamples.addConnection(round, id, conn.progress)
	}
}

// MeasureLinks describes the meters that were sampled in round.
func (a *Admission) MeasureLinks(round protocol.RoundID) replica.ClientCounts {
	return a.linkSamples.countMeters(round, func(progress *Progress) sendqueue.Delivery { return sendqueue.MeasureDelivery(progress.socket) })
}
