package core

import "time"

// Heartbeats are small and have their own connection, so they pass a link that is too slow for the log. Each member
// therefore sends each peer a padded probe on the bulk connection, and the peer echoes it at the same size.
//
// A probe that is overdue bounds the link's rate from above, and one that has returned bounds it from below. To make the
// lower bound comparable, all members enlarge their probes while commands queue on any link of the group. The padding
// is proportional to those commands, so it never sustains the congestion itself.

const (
	ticksPerSecond     = int64(time.Second / TickInterval)
	probeIntervalTicks = ticksPerSecond
	// probeTimeoutTicks is the age at which a probe is overdue.
	probeTimeoutTicks = ticksPerSecond / 2
	// A link is a reference only after minPunctualTicks without an overdue probe. Full queues delay the probes of all links in turn.
	minPunctualTicks = 10 * ticksPerSecond
	// minProbeSize exceeds a jumbo frame.
	minProbeSize = 10 << 10
	// MaxProbeSize is the limit of Message.PaddingSize. A link that delivers more in probeTimeoutTicks is never slow.
	MaxProbeSize = 8 << 20
)

// byteCounts are the bytes of commands and snapshots that have arrived in each direction of a link.
type byteCounts struct{ inbound, outbound uint64 }

// linkState measures the bulk connections to and from one peer.
type linkState struct {
	counts byteCounts

	sequence     uint64 // of the oldest probe in flight, or 0
	size         int64
	sendTick     int64
	startCounts  byteCounts // at sendTick
	nextSendTick int64
	// referenceTick is when the link can be a reference again, after a probe that was overdue.
	referenceTick int64

	provenRate  int64 // the bytes per second that the last returned probe has achieved
	backlogSize int64 // the payload bytes per probeTimeoutTicks while the last probe was overdue, or else 0
}

// ReportReceivedBytes tells the Core how many bytes of commands and snapshots this process has read from the member id,
// incomplete messages included.
func (c *Core) ReportReceivedBytes(id, byteCount uint64) {
	if peer := c.health.peers[id]; peer != nil {
		peer.link.counts.inbound = byteCount
	}
}

func (l *linkState) isOverdue(tick int64) bool {
	return l.sequence != 0 && tick-l.sendTick >= probeTimeoutTicks
}

// countPayloadBytes returns the bytes that the busier direction has delivered since sendTick.
func (l *linkState) countPayloadBytes() int64 {
	return max(int64(l.counts.inbound-l.startCounts.inbound), int64(l.counts.outbound-l.startCounts.outbound), 0)
}

// getMaxRate returns an upper bound on the bytes per second of a link whose probe is overdue.
func (l *linkState) getMaxRate(tick int64) int64 {
	return (l.countPayloadBytes() + 2*l.size) * ticksPerSecond / (tick - l.sendTick)
}

// getRequestedProbeSize returns the largest backlogSize that a probe can match.
func (c *Core) getRequestedProbeSize() (size int64) {
	for _, peer := range c.health.peers {
		if c.isResponsive(peer) && peer.link.backlogSize <= MaxProbeSize {
			size = max(size, peer.link.backlogSize)
		}
	}
	return size
}

// chooseProbeSize does not enlarge the probe on a link that commands or clients have filled already.
func (c *Core) chooseProbeSize(link *linkState) int64 {
	if link.backlogSize > 0 || c.isSaturated() {
		return minProbeSize
	}
	size := max(minProbeSize, c.getRequestedProbeSize())
	for _, peer := range c.health.peers {
		if c.isResponsive(peer) {
			size = max(size, min(int64(peer.report.ProbeSize), MaxProbeSize))
		}
	}
	return size
}

func (c *Core) tickProbe(id uint64, link *linkState) {
	if link.isOverdue(c.tickCount) {
		link.referenceTick = c.tickCount + minPunctualTicks
		link.backlogSize = link.countPayloadBytes() * probeTimeoutTicks / (c.tickCount - link.sendTick)
	}
	if c.tickCount < link.nextSendTick {
		return
	}
	link.nextSendTick = c.tickCount + probeIntervalTicks
	probe := Message{Kind: KindProbe, To: id, PaddingSize: minProbeSize, Request: RequestID{Incarnation: c.config.Incarnation, Sequence: uint64(c.tickCount)}}
	// The probe in flight may be lost. The connections keep the order, so the echo of a later one completes it.
	if link.sequence == 0 {
		link.sequence, link.size, link.sendTick, link.startCounts = probe.Request.Sequence, c.chooseProbeSize(link), c.tickCount, link.counts
		probe.PaddingSize = uint32(link.size)
	}
	c.send(probe)
}

func (c *Core) handleProbeEcho(message *Message) {
	peer := c.health.peers[message.From]
	if peer == nil || peer.link.sequence == 0 || message.Request.Incarnation != c.config.Incarnation || message.Request.Sequence < peer.link.sequence {
		return
	}
	link := &peer.link
	if !link.isOverdue(c.tickCount) {
		link.backlogSize = 0
	}
	link.sequence, link.provenRate = 0, 2*link.size*ticksPerSecond/(c.tickCount+1-link.sendTick)
}
