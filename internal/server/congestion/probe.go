package congestion

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/platform/sendqueue"
)

// A probe and its echo are two full packets each, because a queue that is limited in bytes rarely drops a small one, and because
// the kernel acknowledges two at once. Only the kernels' counters are evidence: a busy process answers late on an idle link.
const (
	packetSize, packetCount = 1400, 2
	// maxQueueingDelay is the excess over a path's shortest round trip at which it is congested, and so also the interval of its probes.
	maxQueueingDelay = 50 * time.Millisecond
	// That delay must last for minDelayDuration. A few entries of the log cause a shorter one, whatever the transfers are.
	minDelayDuration = 300 * time.Millisecond
	// probeTimeout closes a connection without an echo or a probe.
	probeTimeout = 10 * time.Second
)

// Conn is a connection between two replicas that carries only probes.
type Conn struct {
	net.Conn
	// Measure returns the state of the TCP socket beneath it.
	Measure func() sendqueue.PathState
}

// writeProbe sends the number of segments that this side has lost.
func (c Conn) writeProbe() error {
	packet := make([]byte, packetSize)
	binary.BigEndian.PutUint32(packet, uint32(c.Measure().LostCount))
	err := c.SetDeadline(time.Now().Add(probeTimeout))
	for index := 0; index < packetCount && err == nil; index++ {
		_, err = c.Write(packet)
	}
	return err
}

func (c Conn) readProbe() (lostCount int32, err error) {
	probe := make([]byte, packetCount*packetSize)
	_, err = io.ReadFull(c, probe)
	return int32(binary.BigEndian.Uint32(probe)), err
}

// EchoProbes answers a peer's [Monitor] until conn fails or is idle.
func EchoProbes(conn Conn) {
	for err := conn.SetDeadline(time.Now().Add(probeTimeout)); err == nil; {
		if _, err = conn.readProbe(); err == nil {
			err = conn.writeProbe()
		}
	}
}

// direction indexes what is kept for each of a link's two queues.
type direction int

const (
	inbound direction = iota
	outbound
	directionCount
)

// probeResult says which directions are congested. A lost packet has a direction, and a delay counts for both.
type probeResult [directionCount]bool

// prober is the side of a [Conn] that sends the probes.
type prober struct {
	Conn
	minRoundTripTime time.Duration
	lostCounts       [directionCount]int32
	punctualTime     time.Time // of the last probe without maxQueueingDelay
}

// sendProbe calls report at most once, and returns after the echo.
func (p *prober) sendProbe(ctx context.Context, report func(probeResult)) error {
	p.minRoundTripTime = p.Measure().MinRoundTripTime
	if err := p.writeProbe(); err != nil {
		return err
	}
	isDelayed := ctxtime.Sleep(ctx, p.minRoundTripTime+maxQueueingDelay) == nil && p.Measure().IsPending
	if !isDelayed || p.punctualTime.IsZero() {
		p.punctualTime = time.Now()
	}
	if p.hasLastingDelay() { // the echo may take seconds
		report(probeResult{true, true})
		report = func(probeResult) {}
	}
	peerCount, err := p.readProbe()
	if err != nil {
		return err
	}
	previous := p.lostCounts
	p.lostCounts = [...]int32{inbound: peerCount, outbound: p.Measure().LostCount}
	if losses := (probeResult{inbound: peerCount > previous[inbound], outbound: p.lostCounts[outbound] > previous[outbound]}); losses != (probeResult{}) {
		report(losses)
	} else if !isDelayed || p.hasLastingDelay() {
		report(probeResult{isDelayed, isDelayed})
	}
	return ctx.Err()
}

func (p *prober) hasLastingDelay() bool {
	return time.Since(p.punctualTime) >= p.minRoundTripTime+minDelayDuration
}
