package core

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"blindcohort/internal/protocol/wire"
)

// A member is degraded if it runs, but so much worse than the others that the group is faster without it. Each member
// compares each peer with another peer, and suspects one that keeps losing that comparison. A fault that affects all
// members alike, such as overload, therefore raises no suspicion. A member is degraded while a majority suspects it, which
// excludes the two ends of a single bad link. A degraded member still stores the log and votes, so safety does not depend
// on this file. It loses the leadership, and its server sends clients to the others.

const (
	healthIntervalTicks = 5
	// A peer's report is late after lateReportTicks. After silenceTicks, the peer counts as down instead.
	lateReportTicks = 2 * healthIntervalTicks
	silenceTicks    = 25
	// A report is outdated once a majority has reported outdatedReportTicks after it.
	outdatedReportTicks = 4 * silenceTicks
	// slownessFactor is how many times slower than the reference a link or disk must be. A healthy leader of three
	// members divides its link by two.
	slownessFactor = 6

	// On a busy machine, a delay of up to jitterFactor times the lateness of the observer's own ticks is no evidence,
	// because a message or write passes through that many goroutines. The lateness is remembered for jitterSeconds.
	jitterFactor  = 20
	jitterSeconds = 10

	// Each tick with evidence against a peer adds evidenceWeight to its penalty, and each other one subtracts 1.
	evidenceWeight = 4
	maxPenalty     = 2 * ticksPerSecond * evidenceWeight
	// A peer flaps if it returns flapCount times within flapWindowTicks.
	flapCount       = 3
	flapWindowTicks = 60 * ticksPerSecond

	// A suspicion outlasts its evidence, which ends with the load. That time doubles with each relapse within maxHoldTicks.
	minHoldTicks = 30 * ticksPerSecond
	maxHoldTicks = 32 * minHoldTicks
)

// Cause is the reason for a suspicion.
type Cause uint8

// The causes.
const (
	CauseLink Cause = 1 + iota
	CauseDisk
	CauseStalls
	CauseFlapping
	CauseClientLink
)

var causeDescriptions = map[Cause]string{
	CauseLink:       "its link is slow, or drops packets",
	CauseDisk:       "its disk is slow",
	CauseStalls:     "its process stalls, or its link drops packets",
	CauseFlapping:   "it keeps restarting, freezing or losing its link",
	CauseClientLink: "its link to the meters is slow, or drops packets",
}

func (c Cause) String() string { return causeDescriptions[c] }

// Suspicion says that the member ID is much slower than the others.
type Suspicion struct {
	ID    uint64
	Cause Cause
}

// Code implements [wire.Message].
func (s *Suspicion) Code(c *wire.Codec) {
	wire.Uint64(c, &s.ID)
	if wire.Uint8(c, &s.Cause); c.IsDecoding() && s.Cause.String() == "" {
		c.Failf("suspicion has the unknown cause %d", s.Cause)
	}
}

// HealthReport is what each voter that has caught up sends to the others every healthIntervalTicks.
type HealthReport struct {
	Incarnation    uint64
	ReceivedBytes  uint64 // from the recipient; see [Core.ReportReceivedBytes]
	ProbeSize      uint32 // that the sender requests for all probes
	DiskDelayTicks uint32 // the age of the oldest write that is not durable
	Clients        ClientCounts
	Suspicions     []Suspicion
}

// Code implements [wire.Message].
func (r *HealthReport) Code(c *wire.Codec) {
	wire.Uint64(c, &r.Incarnation)
	wire.Uint64(c, &r.ReceivedBytes)
	wire.Uint32(c, &r.ProbeSize)
	wire.Uint32(c, &r.DiskDelayTicks)
	r.Clients.Code(c)
	wire.List(c, &r.Suspicions)
}

type healthState struct {
	peers      map[uint64]*peerHealth       // the other voters that have reported
	diskDelays [ticksPerSecond]int64        // of the last second, in ticks
	tickDelays [jitterSeconds]time.Duration // the largest of each second
	clients    ClientCounts
	suspicions []Suspicion // this member's
	degraded   []Suspicion // those that a majority shares; never modified, only replaced

	saturationEndTick  int64 // see [Core.ReportSaturation]
	hasSaturatedSample bool  // see [Core.ReportClients]
	hasLaggingSample   bool  // this member has lagged since its sample of clients began
}

type peerHealth struct {
	report      HealthReport
	reportTick  int64
	link        linkState
	returnTicks []int64 // of its restarts and the ends of its silences, within flapWindowTicks
	penalty     int64

	cause        Cause
	evidenceTick int64 // when the suspicion was last confirmed
	holdTicks    int64 // how long it lasts after that; 0 before the first one
}

func (c *Core) isResponsive(peer *peerHealth) bool { return c.tickCount-peer.reportTick < silenceTicks }

// ReportTickDelay tells the Core how late the last call of [Core.Tick] was.
func (c *Core) ReportTickDelay(delay time.Duration) {
	largest := &c.health.tickDelays[c.tickCount/ticksPerSecond%jitterSeconds]
	if *largest = max(*largest, delay); c.tickCount%ticksPerSecond == 0 {
		*largest = delay
	}
}

// exceedsJitter reports whether the load of this member's machine cannot explain a delay of delayTicks.
func (c *Core) exceedsJitter(delayTicks int64) bool {
	return time.Duration(delayTicks)*TickInterval >= jitterFactor*slices.Max(c.health.tickDelays[:])
}

func (c *Core) getDiskDelay() int64 {
	if len(c.pendingWrites) == 0 {
		return 0
	}
	return c.tickCount - c.pendingWrites[0].tick
}

func (c *Core) handleHealthReport(id uint64, report *HealthReport) {
	peer := c.health.peers[id]
	switch {
	case peer == nil:
		peer = new(peerHealth)
		c.health.peers[id] = peer
	case !c.isResponsive(peer) || report.Incarnation != peer.report.Incarnation:
		peer.link = linkState{counts: peer.link.counts}
		// Without a reference, this member may be the one that was cut off.
		if c.hasReference(peer, nil) && (report.Incarnation != peer.report.Incarnation || c.exceedsJitter(c.tickCount-peer.reportTick)) {
			peer.returnTicks = append(slices.DeleteFunc(peer.returnTicks, func(tick int64) bool { return c.tickCount-tick > flapWindowTicks }), c.tickCount)
			if len(peer.returnTicks) >= flapCount {
				c.confirmSuspicion(peer, CauseFlapping)
			}
		}
	}
	peer.report, peer.reportTick, peer.link.counts.outbound = *report, c.tickCount, report.ReceivedBytes
}

// hasReference reports whether a peer other than suspect reports punctually and satisfies isBetter, unless that is nil.
func (c *Core) hasReference(suspect *peerHealth, isBetter func(*peerHealth) bool) bool {
	for _, peer := range c.health.peers {
		if peer != suspect && c.tickCount-peer.reportTick <= healthIntervalTicks+1 && (isBetter == nil || isBetter(peer)) {
			return true
		}
	}
	return false
}

// findEvidence returns 0 unless peer is slow at this tick, and the reference is not.
func (c *Core) findEvidence(peer *peerHealth) Cause {
	switch link, reportAge, diskDelay := &peer.link, c.tickCount-peer.reportTick, int64(peer.report.DiskDelayTicks); {
	case !c.isResponsive(peer):
	case reportAge >= lateReportTicks && c.exceedsJitter(reportAge) && c.hasReference(peer, nil):
		return CauseStalls
	case !c.isSaturated() && link.isOverdue(c.tickCount) && c.exceedsJitter(c.tickCount-link.sendTick) && c.hasReference(peer, func(reference *peerHealth) bool {
		return !reference.link.isOverdue(c.tickCount) && c.tickCount >= reference.link.referenceTick && reference.link.provenRate >= slownessFactor*link.getMaxRate(c.tickCount)
	}):
		return CauseLink
	case diskDelay >= slownessFactor*max(1, slices.Max(c.health.diskDelays[:])) && c.exceedsJitter(diskDelay):
		return CauseDisk
	case c.hasWorseClientLink(&peer.report.Clients):
		return CauseClientLink
	}
	return 0
}

func (c *Core) isSuspected(peer *peerHealth) bool {
	return c.tickCount < peer.evidenceTick+peer.holdTicks
}

func (c *Core) confirmSuspicion(peer *peerHealth, cause Cause) {
	if !c.isSuspected(peer) {
		if c.tickCount > peer.evidenceTick+peer.holdTicks+maxHoldTicks {
			peer.holdTicks = 0
		}
		peer.cause, peer.holdTicks = cause, min(max(2*peer.holdTicks, minHoldTicks), maxHoldTicks)
	} else if peer.cause == CauseClientLink {
		peer.cause = cause // see [Core.rankSuspicion]
	}
	peer.evidenceTick = c.tickCount
}

func (c *Core) tickHealth() {
	health := &c.health
	health.diskDelays[c.tickCount%ticksPerSecond] = c.getDiskDelay()
	voterIDs := slices.DeleteFunc(c.membership.listIDsExcept(0), c.membership.isLearner)
	maps.DeleteFunc(health.peers, func(id uint64, _ *peerHealth) bool { return !slices.Contains(voterIDs, id) })
	if c.rejoin.isCurrent && slices.Contains(voterIDs, c.config.ID) {
		for _, id := range voterIDs {
			if peer := health.peers[id]; peer != nil {
				c.observePeer(id, peer)
			}
		}
		health.suspicions = c.listSuspicions(voterIDs)
		if c.tickCount%healthIntervalTicks == 0 {
			c.sendHealthReports(voterIDs)
		}
	}
	c.updateDegradedMembers(voterIDs)
}

func (c *Core) observePeer(id uint64, peer *peerHealth) {
	if c.isResponsive(peer) {
		c.tickProbe(id, &peer.link)
	}
	if cause := c.findEvidence(peer); cause == 0 {
		peer.penalty = max(peer.penalty-1, 0)
	} else if peer.penalty = min(peer.penalty+evidenceWeight, maxPenalty); peer.penalty == maxPenalty {
		c.confirmSuspicion(peer, cause)
	}
}

// rankSuspicion is lowest for the suspicions that take precedence. Clients can fake CauseClientLink, so it never displaces
// the degraded member. They could otherwise hide a real fault, or have each member in turn reset its connections.
func (c *Core) rankSuspicion(suspicion Suspicion) int {
	switch {
	case suspicion.Cause != CauseClientLink:
		return 0
	case c.isDegraded(suspicion.ID):
		return 1
	}
	return 2
}

// listSuspicions returns the suspicions that leave a responsive majority unsuspected, by rank and then the most recent first.
func (c *Core) listSuspicions(voterIDs []uint64) (suspicions []Suspicion) {
	spareCount := 1 - (len(voterIDs)/2 + 1)
	for _, id := range voterIDs {
		peer := c.health.peers[id]
		if peer != nil && c.isResponsive(peer) {
			spareCount++
		}
		if peer != nil && c.isSuspected(peer) {
			suspicions = append(suspicions, Suspicion{id, peer.cause})
		}
	}
	slices.SortStableFunc(suspicions, func(a, b Suspicion) int {
		return cmp.Or(cmp.Compare(c.rankSuspicion(a), c.rankSuspicion(b)), cmp.Compare(c.health.peers[b.ID].evidenceTick, c.health.peers[a.ID].evidenceTick))
	})
	return slices.DeleteFunc(suspicions, func(suspicion Suspicion) bool {
		if c.isResponsive(c.health.peers[suspicion.ID]) {
			spareCount--
		}
		return spareCount < 0
	})
}

func (c *Core) sendHealthReports(voterIDs []uint64) {
	for _, id := range voterIDs {
		report := &HealthReport{
			Incarnation: c.config.Incarnation, ProbeSize: uint32(c.getRequestedProbeSize()),
			DiskDelayTicks: uint32(c.getDiskDelay()), Clients: c.health.clients, Suspicions: c.health.suspicions,
		}
		if peer := c.health.peers[id]; peer != nil {
			report.ReceivedBytes = peer.link.counts.inbound
		}
		if id != c.config.ID {
			c.send(Message{Kind: KindHealth, To: id, Health: report})
		}
	}
}

// isReportOutdated compares the report of peer with the others, and not with the time, because a degraded member receives few.
func (c *Core) isReportOutdated(peer *peerHealth, voterCount int) bool {
	laterCount := 0
	for _, other := range c.health.peers {
		if other.reportTick >= peer.reportTick+outdatedReportTicks {
			laterCount++
		}
	}
	return laterCount > voterCount/2
}

// updateDegradedMembers counts each voter's last report, unless that is outdated. If a member fails, the others withdraw the
// suspicions that would leave no majority. They may withdraw different ones, so the failed member's must end too.
func (c *Core) updateDegradedMembers(voterIDs []uint64) {
	health := &c.health
	suspicions := slices.Clone(health.suspicions)
	for _, id := range voterIDs {
		if peer := health.peers[id]; peer != nil && !c.isReportOutdated(peer, len(voterIDs)) {
			suspicions = append(suspicions, peer.report.Suspicions...)
		}
	}
	var degraded []Suspicion
	for _, id := range voterIDs {
		shared := slices.DeleteFunc(slices.Clone(suspicions), func(suspicion Suspicion) bool { return suspicion.ID != id })
		if len(shared) <= len(voterIDs)/2 {
			continue
		}
		if degraded = append(degraded, shared[0]); !c.isDegraded(id) {
			c.config.Logger.Warn("a member is degraded", "member", id, "cause", shared[0].Cause.String())
		}
	}
	health.degraded = degraded
}

func (c *Core) isDegraded(id uint64) bool {
	return slices.ContainsFunc(c.health.degraded, func(suspicion Suspicion) bool { return suspicion.ID == id })
}

func (c *Core) divertsClients() bool { return c.leaderID != c.config.ID && c.isDegraded(c.config.ID) }

// AdmitsClients reports whether the replica is available, and its clients are not better off on another one.
func (c *Core) AdmitsClients() bool {
	return c.IsAvailable() && !c.divertsClients()
}
