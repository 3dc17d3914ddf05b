package meter

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

const (
	// A rate is remembered only after minUplinkTime and minUplinkSize, which an outage does not reach.
	minUplinkTime = 8 * time.Second
	minUplinkSize = 1 << 10
	// maxUplinkAge is how long a rate keeps a meter out. Only another upload can show that the link is better.
	maxUplinkAge = 24 * time.Hour
	// unlimitedPhaseTime is an [Uplink.PhaseTime] with which only the window limits an upload.
	unlimitedPhaseTime = maxUplinkAge
)

// Uplink is what the last upload has shown about the meter's link, if it was slow and got no receipt. A download
// says nothing about that direction, and a phase does not wait for a few slow meters. It depends on neither the
// readings nor the group.
type Uplink struct {
	StartUnix int64         // of the first transfer of the ciphertext
	ByteTime  time.Duration // per byte that the server's side acknowledged; zero if the link awaits a probe
	// PhaseTime is the time from StartUnix until the meter learned that the round had gone on without it.
	// It stays zero after repeated late uploads; see [Meter.recordLateness].
	// It is unlimitedPhaseTime if the round has decrypted nothing; see [Meter.discardFalseLateness].
	// If the link awaits a probe, it is the time from StartUnix until the meter may send one.
	PhaseTime time.Duration
}

// Code implements [wire.Message].
func (u *Uplink) Code(c *wire.Codec) {
	wire.Uint64(c, &u.StartUnix)
	wire.Uint64(c, &u.ByteTime)
	wire.Uint64(c, &u.PhaseTime)
}

func (u *Uplink) getAge() time.Duration { return time.Since(time.Unix(u.StartUnix, 0)).Abs() }

func (u *Uplink) awaitsProbe() bool { return u != nil && u.ByteTime == 0 }

// getUplink returns l.Uplink if it applies to round, and otherwise nil. A new task gives every meter another try.
func (l *Ledger) getUplink(round protocol.RoundID) *Uplink {
	if l.Uplink == nil || round.GetSequence() != l.LastRound.GetSequence() || l.Uplink.getAge() >= maxUplinkAge {
		return nil
	}
	return l.Uplink
}

// isUplinkTooSlow reports whether size bytes would take longer than window, or than twice the last upload phase.
// Only the window limits a meter that takes turns, because the phase waits for it.
func (l *Ledger) isUplinkTooSlow(round protocol.RoundID, size int, window time.Duration, takesTurns bool) bool {
	u := l.getUplink(round)
	if u == nil {
		return false
	} else if u.awaitsProbe() {
		return !takesTurns && u.getAge() < u.PhaseTime
	}
	uploadTime := u.ByteTime * time.Duration(size)
	return uploadTime > window || !takesTurns && uploadTime > 2*u.PhaseTime
}

// endUpload removes the pending upload. receipt is nil if its round does not include it.
func (l *Ledger) endUpload(receipt *protocol.Receipt) {
	if l.Pending = nil; receipt != nil {
		l.Receipt, l.Uplink = receipt, nil
	} else if l.Uplink != nil {
		l.Uplink = &Uplink{l.Uplink.StartUnix, l.Uplink.ByteTime, max(l.Uplink.PhaseTime, l.Uplink.getAge())}
	}
}

// transferTotals adds up the transfers of one ciphertext.
type transferTotals struct {
	start          time.Time
	size           int
	elapsed, saved time.Duration // saved is the value of elapsed that the ledger's rate is based on
}

// measureUplink calls send, which transfers the ciphertext. If that fails, it saves the rate so far, since a
// reboot may precede the outcome. It writes only when the time measured has doubled.
func (m *Meter) measureUplink(send func() error) error {
	totals, start, sentSize := &m.proof.transfers, time.Now(), m.shard.CountSentBytes()
	if totals.start.IsZero() {
		totals.start = start
	}
	silentTime := m.shard.GetSilentTime()
	err := send()
	totals.size += m.shard.CountSentBytes() - sentSize
	totals.elapsed += max(time.Since(start)-(m.shard.GetSilentTime()-silentTime), 0) // an outage has no rate
	if err == nil || totals.elapsed < max(minUplinkTime, 2*totals.saved) || totals.size < minUplinkSize {
		return err
	}
	ledger := m.ledger
	ledger.Uplink = &Uplink{StartUnix: totals.start.Unix(), ByteTime: totals.elapsed / time.Duration(totals.size)}
	if m.saveLedger(ledger) == nil { // otherwise the upload goes on, and its end reports the storage's error
		totals.saved = totals.elapsed
	}
	return err
}
