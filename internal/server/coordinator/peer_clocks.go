package coordinator

import (
	"context"
	"maps"
	"sync"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// Two clocks of three only bound the majority's time. Every replica therefore samples the others, so that
// as a new leader it also knows the clock of one that failed before its term.

const clockSampleInterval = time.Second

// peerClocks has the last sample of each other member.
type peerClocks struct {
	mutex   sync.Mutex
	samples map[replica.Member]clockSample
}

// addSample discards the other samples if the member's clock has jumped. A suspension of this machine
// looks the same, and its monotonic clock then no longer measures their age.
func (p *peerClocks) addSample(member replica.Member, sample clockSample) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous, isSampled := p.samples[member]; p.samples == nil || isSampled && sample.hasJumpedSince(previous) {
		p.samples = map[replica.Member]clockSample{}
	}
	p.samples[member] = sample
}

func (p *peerClocks) getSamples() map[replica.Member]clockSample {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return maps.Clone(p.samples)
}

// hasJumpedSince reports whether the sampled clock has advanced unlike this machine's monotonic clock.
func (c *clockSample) hasJumpedSince(previous clockSample) bool {
	return (c.reading.Sub(previous.reading) - c.responseTime.Sub(previous.responseTime)).Abs() > control.MaxClockError
}

// samplePeerClocks updates Service.peerClocks until ctx is done.
func (s *Service) samplePeerClocks(ctx context.Context) {
	for ; ctx.Err() == nil; waitForChange(ctx, nil, clockSampleInterval) {
		node := s.getLog().GetStatus()
		for _, member := range node.ListVoters() {
			if member.ID != node.ID {
				s.samplePeerClock(ctx, member)
			}
		}
	}
}

func (s *Service) samplePeerClock(ctx context.Context, member replica.Member) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	requestTime := time.Now()
	status, err := s.peers.NewGroup(member.PeerAddress).GetReplicaStatus(ctx)
	if reading := newMemberStatus(control.CoordinatorGroup, member, status, err).Time; !reading.IsZero() {
		s.peerClocks.addSample(member, clockSample{reading, requestTime, time.Now()})
	}
}

// adoptSamples gives the monitor the earlier sample of each replica whose polls have all failed in this term, for as long as neither
// a peer's clock nor ownClock has jumped since. Such a jump can be the only sign that this machine has been suspended, also together with that peer.
func (m *monitor) adoptSamples(earlier *peerClocks, ownClock clockSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	group := m.groups[control.CoordinatorGroup]
	if group == nil {
		return
	}
	samples, isConfirmed := earlier.getSamples(), false
	for index, member := range group.members {
		peer := &group.replicas[index]
		if peer.isClockAdopted {
			peer.clock, peer.isClockAdopted = clockSample{}, false
		}
		if sample, isSampled := samples[member]; isSampled && !peer.clock.reading.IsZero() {
			isConfirmed = isConfirmed || !peer.clock.hasJumpedSince(sample)
		}
	}
	for index, member := range group.members {
		peer := &group.replicas[index]
		sample, isSampled := samples[member]
		if isConfirmed && isSampled && peer.clock.reading.IsZero() && !isUnpolled(peer.status) && !ownClock.hasJumpedSince(newOwnClockSample(sample.responseTime)) {
			peer.clock, peer.isClockAdopted = sample, true
		}
	}
}

// newOwnClockSample returns the sample of this machine's wall clock that now contains.
func newOwnClockSample(now time.Time) clockSample { return clockSample{now.Round(0), now, now} }
