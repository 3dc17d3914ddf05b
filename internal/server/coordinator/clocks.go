package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol/control"
)

// unknownClockReason is what a leader waits for before any decision, because its own clock may be wrong.
const unknownClockReason = "a majority of the coordinator's replicas to report their clocks"

// clockSample is a reading of a replica's wall clock, taken between two times of the leader's monotonic clock.
type clockSample struct{ reading, requestTime, responseTime time.Time }

// boundOffset returns by at least and by at most how much the replica's wall clock is ahead of that in now.
func (c *clockSample) boundOffset(now time.Time) (minOffset, maxOffset time.Duration) {
	return c.reading.Add(now.Sub(c.responseTime)).Sub(now), c.reading.Add(now.Sub(c.requestTime)).Sub(now)
}

// majorityClock relates the wall clocks of the coordinator's replicas to the leader's.
type majorityClock struct {
	isUnknown bool
	// A majority has reached the leader's time plus minOffset. No majority has passed it plus maxOffset,
	// whatever the clocks without a sample read.
	minOffset, maxOffset time.Duration
}

// getUncertainty returns the length of the range that contains the majority's time.
func (c majorityClock) getUncertainty() time.Duration { return c.maxOffset - c.minOffset }

// newMajorityClock takes the samples of the leader's peers in a group of memberCount replicas.
func newMajorityClock(memberCount int, samples []clockSample, now time.Time) majorityClock {
	minOffsets, maxOffsets := []time.Duration{0}, []time.Duration{0}
	for _, sample := range samples {
		minOffset, maxOffset := sample.boundOffset(now)
		minOffsets, maxOffsets = append(minOffsets, minOffset), append(maxOffsets, maxOffset)
	}
	quorum := memberCount/2 + 1
	if len(minOffsets) < quorum {
		return majorityClock{isUnknown: true}
	}
	slices.Sort(minOffsets)
	slices.Sort(maxOffsets)
	return majorityClock{minOffset: minOffsets[len(minOffsets)-quorum], maxOffset: maxOffsets[memberCount-quorum]}
}

// recordClockSample stores the sample of the poll in peer.status. It discards the other samples if this machine may have been
// suspended, because its monotonic clock then no longer measures their age, and they would confirm the error of its wall clock.
// A peer whose wall clock was merely set forward has an uptime that agrees with this machine's monotonic clock.
func (g *monitoredGroup) recordClockSample(peer *monitoredReplica, sample clockSample) {
	uptime := time.Duration(peer.status.UptimeSeconds * float64(time.Second))
	if previous := peer.clock; !previous.reading.IsZero() {
		maxElapsed := sample.responseTime.Sub(previous.requestTime)
		if sample.reading.Sub(previous.reading)-maxElapsed > control.MaxClockError && (uptime-peer.uptime-maxElapsed).Abs() > control.MaxClockError {
			for index := range g.replicas {
				g.replicas[index].clock = clockSample{}
			}
		}
	}
	peer.clock, peer.uptime, peer.isClockAdopted = sample, uptime, false
}

// readMajorityClock uses the last sample of each replica, also of one that has failed since.
func (m *monitor) readMajorityClock(leaderID uint64, now time.Time) majorityClock {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var samples []clockSample
	memberCount := 1
	if group := m.groups[control.CoordinatorGroup]; group != nil {
		for index := range group.replicas {
			if peer := &group.replicas[index]; peer.status.ID != leaderID {
				if memberCount++; !peer.clock.reading.IsZero() {
					samples = append(samples, peer.clock)
				}
			}
		}
	}
	return newMajorityClock(memberCount, samples, now)
}

// fillClockOffsets sets the ClockOffsetSeconds of the replicas that answer, to the least error that their samples prove.
func (m *monitor) fillClockOffsets(status *control.GroupStatus, observed *observations) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[status.Name]
	if group == nil || len(group.replicas) != len(status.Replicas) {
		return
	}
	for index := range status.Replicas {
		if sample := &group.replicas[index].clock; status.Replicas[index].Error == "" && !sample.reading.IsZero() {
			minOffset, maxOffset := sample.boundOffset(observed.now)
			status.Replicas[index].ClockOffsetSeconds = min(max(0, minOffset-observed.clock.maxOffset), maxOffset-observed.clock.minOffset).Seconds()
		}
	}
}

// getMajorityTime returns the time that a majority of the coordinator's clocks has reached. The planner never runs without one.
func (o *observations) getMajorityTime() time.Time { return o.now.Round(0).Add(o.clock.minOffset) }
