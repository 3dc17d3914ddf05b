package meter

import (
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// An upload is late if its phase closed without it before the announced deadline, which means that the rest of the
// fleet had finished. That needs no rate, so it also covers a phase that is too short for an [Uplink] measurement
// and a meter that never reaches its ciphertext. None of its inputs depends on the readings or the group.
const (
	// The meter stays out once the late uploads since its last receipt have a total weight of maxLateWeight.
	maxLateWeight = 4
	// An interrupted upload says less about the link's rate, but a very slow link also causes timeouts.
	lateWeight, interruptedLateWeight = 2, 1
	// An upload counts as interrupted after minInterruptionTime without an acknowledgment or in retransmission timeouts, or after more than
	// maxClosingFailureCount failed attempts. The end of the phase alone breaks a connection and refuses a request.
	minInterruptionTime    = 2 * time.Second
	maxClosingFailureCount = 3
	// If only interrupted uploads bring the weight to maxLateWeight, the link may have recovered. The meter then probes it after
	// minProbeDelay, which grows by probeDelayFactor with each further late upload or slow probe, up to maxUplinkAge.
	minProbeDelay, probeDelayFactor = time.Hour, 4
)

// uploadTiming describes the pending upload from its encryption on. It is zero after a reboot.
type uploadTiming struct {
	deadline          time.Time
	initialSilentTime time.Duration // of the shard's session
	initialStallTime  time.Duration // likewise
	failureCount      int
	wasRefused        bool // a server's fault has delayed the upload, which therefore says nothing about the link
}

func (t *uploadTiming) recordFailure(err error) {
	t.failureCount++
	t.wasRefused = t.wasRefused || client.IsConnectionRefused(err)
}

// estimateLateWeight returns the weight with which a meter starts. The ledger has only the last outcome.
func (l *Ledger) estimateLateWeight() int {
	if l.LastRound != 0 && l.GetLastResult().Outcome == OutcomeNotReceived {
		return lateWeight
	}
	return 0
}

// recordLateness updates the weight for an upload that has ended with uploadErr. At maxLateWeight, it sets ledger.Uplink.
func (m *Meter) recordLateness(ledger *Ledger, uploadErr error) {
	timing := m.proof.timing
	if uploadErr == nil {
		m.totalLateWeight, m.interruptedWeight = 0, 0
		return
	}
	if protocol.GetCode(uploadErr) != protocol.Closed || time.Now().After(timing.deadline) || timing.wasRefused || m.view.version != ledger.LastRound {
		return
	}
	interruptionTime := max(m.shard.GetSilentTime()-timing.initialSilentTime, m.shard.GetStallTime()-timing.initialStallTime)
	if interruptionTime >= minInterruptionTime || timing.failureCount > maxClosingFailureCount {
		m.totalLateWeight += interruptedLateWeight
		m.interruptedWeight += interruptedLateWeight
	} else {
		m.totalLateWeight += lateWeight
	}
	if m.totalLateWeight < maxLateWeight {
		return
	}
	if m.totalLateWeight-m.interruptedWeight >= maxLateWeight || ledger.Uplink != nil { // the latter is a measured slow rate
		ledger.Uplink = &Uplink{StartUnix: time.Now().Unix(), ByteTime: time.Nanosecond} // any rate is too slow for a PhaseTime of zero
		return
	}
	delay := minProbeDelay
	for range m.totalLateWeight - maxLateWeight {
		delay = min(probeDelayFactor*delay, maxUplinkAge)
	}
	ledger.Uplink = &Uplink{StartUnix: time.Now().Unix(), PhaseTime: delay}
}

// discardFalseLateness forgets the late uploads and the duration of the last upload phase if next, the bundle that replaces the
// meter's, shows that the round of that phase has decrypted nothing. An abandoned round also closes early, and for the whole fleet.
func (m *Meter) discardFalseLateness(next *protocol.Bundle) error {
	ledger, current := m.ledger, m.view.bundle
	if current == nil || current.Version != ledger.LastRound || next.Step != current.Step || current.IsMeasurement() && !slices.Equal(next.Measurement, current.Measurement) {
		return nil
	}
	m.totalLateWeight, m.interruptedWeight = 0, 0
	switch uplink := ledger.Uplink; {
	case uplink == nil:
		return nil
	case uplink.awaitsProbe() || uplink.PhaseTime == 0 && ledger.Pending == nil: // set by recordLateness, without a measured rate
		ledger.Uplink = nil
	default:
		ledger.Uplink = &Uplink{uplink.StartUnix, uplink.ByteTime, unlimitedPhaseTime}
	}
	return m.saveLedger(ledger)
}
