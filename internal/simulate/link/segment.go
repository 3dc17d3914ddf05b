package link

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Segment is a capacity that links share, such as a radio cell. Each direction
// of a link that has bytes waiting gets an equal share; what a link cannot use
// because of its own rate goes to the others (max-min fairness).
//
// The model is a fluid one, evaluated lazily. The segment integrates the fair
// share over time, and a flow's service is the difference between two readings
// of that integral. A change of the share therefore wakes no goroutine and
// touches only the flows whose bottleneck changes.
type Segment struct {
	capacity float64 // in bytes per second

	mutex     sync.Mutex
	flowCount uint64
	// flows holds the active flows in ascending order of rate. The first
	// limitedCount run at their own rates, whose sum is limitedRate, and the
	// others at the fair share.
	flows        []*flow
	limitedCount int
	limitedRate  float64
	// shareIntegral is the integral of the fair share up to updateTime, in bytes.
	shareIntegral float64
	updateTime    time.Time
}

// NewSegment returns a segment with a positive capacity, in bytes per second
// for both directions together.
func NewSegment(bytesPerS float64) *Segment { return &Segment{capacity: bytesPerS} }

// flow is one direction of one link. It is active while it has waiters, which
// share its service equally. The segment's mutex guards its mutable fields.
type flow struct {
	segment *Segment
	id      uint64  // orders flows of equal rate
	rate    float64 // in bytes per second; can be infinite

	waiterCount int
	isLimited   bool // by its own rate
	// servedBytes is the cumulative service per waiter, as of the moment at which
	// the segment had this updateTime and shareIntegral.
	servedBytes   float64
	updateTime    time.Time
	shareIntegral float64
}

// newFlow returns nil if neither rate nor segment sets a limit.
func newFlow(rate float64, segment *Segment) *flow {
	switch {
	case rate == 0 && segment == nil:
		return nil
	case rate == 0:
		rate = math.Inf(1)
	case segment == nil:
		segment = NewSegment(math.Inf(1))
	}
	segment.mutex.Lock()
	defer segment.mutex.Unlock()
	segment.flowCount++
	return &flow{segment: segment, id: segment.flowCount, rate: rate}
}

// addWaiter returns the cumulative service per waiter, and its current rate.
func (f *flow) addWaiter() (servedBytes, bytesPerS float64) {
	s := f.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceTime()
	f.updateService()
	if f.waiterCount++; f.waiterCount == 1 {
		s.insertFlow(f)
	}
	bytesPerS = f.rate
	if !f.isLimited {
		bytesPerS = s.getFairShare()
	}
	return f.servedBytes, bytesPerS / float64(f.waiterCount)
}

// removeWaiter returns the cumulative service per waiter.
func (f *flow) removeWaiter() (servedBytes float64) {
	s := f.segment
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.advanceTime()
	f.updateService()
	if f.waiterCount--; f.waiterCount == 0 {
		s.deleteFlow(f)
	}
	return f.servedBytes
}

// updateService must precede every change of waiterCount or isLimited.
func (f *flow) updateService() {
	s := f.segment
	if f.waiterCount > 0 {
		bytes := s.shareIntegral - f.shareIntegral
		if f.isLimited {
			bytes = f.rate * s.updateTime.Sub(f.updateTime).Seconds()
		}
		f.servedBytes += bytes / float64(f.waiterCount)
	}
	f.updateTime, f.shareIntegral = s.updateTime, s.shareIntegral
}

// getFairShare requires a flow that is not limited by its own rate.
func (s *Segment) getFairShare() float64 {
	return (s.capacity - s.limitedRate) / float64(len(s.flows)-s.limitedCount)
}

func (s *Segment) advanceTime() {
	now := time.Now()
	if s.limitedCount < len(s.flows) {
		s.shareIntegral += s.getFairShare() * now.Sub(s.updateTime).Seconds()
	}
	s.updateTime = now
}

func (s *Segment) findFlow(f *flow) int {
	index, _ := slices.BinarySearchFunc(s.flows, f, func(a, b *flow) int {
		return cmp.Or(cmp.Compare(a.rate, b.rate), cmp.Compare(a.id, b.id))
	})
	return index
}

func (s *Segment) insertFlow(f *flow) {
	index := s.findFlow(f)
	s.flows = slices.Insert(s.flows, index, f)
	if index < s.limitedCount {
		s.setLimited(f, true)
	}
	s.rebalanceFlows()
}

func (s *Segment) deleteFlow(f *flow) {
	index := s.findFlow(f)
	s.flows = slices.Delete(s.flows, index, index+1)
	if f.isLimited {
		s.setLimited(f, false)
	}
	s.rebalanceFlows()
}

// rebalanceFlows moves the boundary until exactly the flows whose rates are at
// most the fair share are limited.
func (s *Segment) rebalanceFlows() {
	for s.limitedCount > 0 {
		fastest := s.flows[s.limitedCount-1]
		if s.limitedRate+fastest.rate*float64(len(s.flows)-s.limitedCount) <= s.capacity {
			break
		}
		s.setLimited(fastest, false)
	}
	for s.limitedCount < len(s.flows) && s.flows[s.limitedCount].rate <= s.getFairShare() {
		s.setLimited(s.flows[s.limitedCount], true)
	}
}

func (s *Segment) setLimited(f *flow, isLimited bool) {
	f.updateService()
	if f.isLimited = isLimited; isLimited {
		s.limitedCount++
		s.limitedRate += f.rate
	} else {
		s.limitedCount--
		s.limitedRate -= f.rate
	}
}
