package core

import "blindcohort/internal/protocol/wire"

// Probes cannot see the path to the clients, and TCP repairs a moderate loss before a probe is overdue. Clients choose a member
// at random, so each member has the same share of clients with bad links of their own. A far larger share is due to the member's link.

const (
	// minClientCount makes a chance difference between two members' shares negligible.
	minClientCount = 16
	// A member is not suspected unless at least one in affectedShareDivisor of its clients is affected.
	affectedShareDivisor = 3
)

// ClientCounts describes a sample of a member's clients.
type ClientCounts struct {
	TotalCount uint32
	LossyCount uint32 // have lost packets
	BusyCount  uint32 // are in a transfer now
}

// Code implements [wire.Message].
func (c *ClientCounts) Code(codec *wire.Codec) {
	wire.Uint32(codec, &c.TotalCount)
	wire.Uint32(codec, &c.LossyCount)
	wire.Uint32(codec, &c.BusyCount)
}

// ReportClients tells the Core this member's current counts.
func (c *Core) ReportClients(counts ClientCounts) { c.health.clients = counts }

// hasWorseClientLink compares the counts of a peer with this member's.
func (c *Core) hasWorseClientLink(peer *ClientCounts) bool {
	own := &c.health.clients
	isFarLarger := func(peerCount, ownCount uint32) bool {
		share := float64(peerCount) / float64(peer.TotalCount)
		return affectedShareDivisor*share >= 1 && share >= slownessFactor*float64(ownCount)/float64(own.TotalCount)
	}
	return min(peer.TotalCount, own.TotalCount) >= minClientCount &&
		(isFarLarger(peer.LossyCount, own.LossyCount) || isFarLarger(peer.BusyCount, own.BusyCount) && c.exceedsJitter(maxPenalty/evidenceWeight))
}
