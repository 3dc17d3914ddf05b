package core

import "blindcohort/internal/protocol/wire"

// Probes cannot see the path to the clients, and TCP repairs a moderate loss before a probe is overdue. Clients choose a member
// at random, so each member has the same share of clients with bad links of their own. A far larger share is due to the member's link.

const (
	// minClientCount makes a chance difference between two members' shares negligible.
	minClientCount = 16
	// A member's link is not slow unless at least one in affectedShareDivisor of its clients is in a transfer.
	affectedShareDivisor = 3
	// Below minLossPermille, the retransmissions cost less than the loss of the member's capacity; see journal/degraded-replicas.md.
	minLossPermille = 200
	// saturationTicks is how long a call of [Core.ReportSaturation] holds. It covers the time in which a limit on transfers recovers.
	saturationTicks = 10 * ticksPerSecond
)

// ClientCounts describes a sample of a member's clients.
type ClientCounts struct {
	TotalCount   uint32
	LossPermille uint32 // the mean share of retransmissions among the segments of a client
	BusyCount    uint32 // are in a transfer now
}

// Code implements [wire.Message].
func (c *ClientCounts) Code(codec *wire.Codec) {
	wire.Uint32(codec, &c.TotalCount)
	wire.Uint32(codec, &c.LossPermille)
	wire.Uint32(codec, &c.BusyCount)
}

// ReportClients tells the Core this member's current counts. A sample that has lasted through a saturation includes what the
// member's own queue has dropped, so its loss is no evidence. A new sample starts empty.
func (c *Core) ReportClients(counts ClientCounts) {
	health := &c.health
	if health.hasSaturatedSample = c.isSaturated() || health.hasSaturatedSample && counts.IsComparable(); health.hasSaturatedSample {
		counts.LossPermille = 0
	}
	health.hasLaggingSample = c.isLagging() || health.hasLaggingSample && counts.IsComparable()
	health.clients = counts
}

// ReportSaturation tells the Core that clients wait because their transfers fill this member's link. The member then has no room for
// another's clients, and its own probes and entries queue. It therefore finds no peer's link slow, and serves although its log trails.
func (c *Core) ReportSaturation() {
	c.health.saturationEndTick = c.tickCount + saturationTicks
	for _, peer := range c.health.peers {
		if peer.cause == CauseClientLink && c.isSuspected(peer) {
			peer.evidenceTick = c.tickCount - peer.holdTicks
		}
	}
}

func (c *Core) isSaturated() bool { return c.tickCount < c.health.saturationEndTick }

// IsComparable reports whether the sample is large enough for a comparison with another member's.
func (c *ClientCounts) IsComparable() bool { return c.TotalCount >= minClientCount }

func (c *ClientCounts) computeBusyShare() float64 {
	return float64(c.BusyCount) / float64(c.TotalCount)
}

// hasWorseClientLink compares the counts of a peer with this member's. Those of a member that has sent its clients away are low for that reason.
func (c *Core) hasWorseClientLink(peer *ClientCounts) bool {
	own := &c.health.clients
	if c.isSaturated() || c.health.hasLaggingSample || !peer.IsComparable() || !own.IsComparable() {
		return false
	}
	isLossy := peer.LossPermille >= max(minLossPermille, slownessFactor*own.LossPermille)
	isSlow := peer.computeBusyShare() >= max(1.0/affectedShareDivisor, slownessFactor*own.computeBusyShare())
	return isLossy || isSlow && c.exceedsJitter(maxPenalty/evidenceWeight)
}
