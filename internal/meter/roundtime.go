package meter

import (
	"context"
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
)

// This file compares round numbers with the meter's clock. Together, its checks limit the time from a server's first sight of
// a draw's tickets to the last upload under that draw. Every role needs the round's bundle, so checkVersionTime covers the
// tickets of key holders and verifiers. Their later steps check no date, so an outage only delays them.

// ErrWrongClock is wrapped by the error for a version that is too far ahead of the meter's clock.
var ErrWrongClock = errors.New("the meter's clock or the servers' is wrong")

// checkVersionTime refuses a version of the meter's task that would make it skip future rounds, or disclose their tickets.
func (m *Meter) checkVersionTime(version protocol.RoundID) error {
	taskPolicy, now := &m.view.task.Policy, time.Now()
	if !taskPolicy.HasClockNumbers() || version.GetSequence() != taskPolicy.Sequence {
		return nil
	}
	if versionTime := taskPolicy.GetRoundTime(version.GetNumber()); versionTime.Sub(now) > policy.MaxClockOffset {
		return fmt.Errorf("refusing bundle version %v, whose time %s is over %v after the clock's %s: %w",
			version, versionTime.Format(time.RFC3339), policy.MaxClockOffset, now.UTC().Format(time.RFC3339), ErrWrongClock)
	}
	return nil
}

// isRoundCurrent reports whether the time of the round's number permits a check-in at startTime.
func (p *participation) isRoundCurrent() bool {
	return p.startTime.Sub(p.round.Task.Policy.GetRoundTime(p.round.ID.GetNumber())).Abs() <= policy.MaxClockOffset
}

// hasWrongClock reports whether a replica of the shard proves that the clocks differ by over a minute. A round's number
// alone cannot tell a fast clock from a long check-in. The answer affects only the reported outcome.
func (m *Meter) hasWrongClock(ctx context.Context) bool {
	offset, _ := m.measureClockOffset(ctx)
	return offset.Abs() > time.Minute
}

// measureClockOffset returns the least offset of a replica's clock from the meter's that the replica's answer proves.
func (m *Meter) measureClockOffset(ctx context.Context) (offset time.Duration, isKnown bool) {
	startTime := time.Now()
	response, err := m.shard.Try(ctx, client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{m.view.version, protocol.PhaseIdle}, NeedsDate: true})
	if err != nil || response.Date.IsZero() {
		return 0, false
	}
	// The date is rounded down to a second.
	return max(time.Until(response.Date), 0) + min(response.Date.Add(time.Second).Sub(startTime), 0), true
}

// isCheckInExpired reports whether the share lifetime has passed since startTime. The monotonic clock misses the
// time in which the device is suspended, and the wall clock may step in either direction.
func (p *participation) isCheckInExpired() bool {
	return max(time.Since(p.startTime), time.Since(p.startTime.Round(0)).Abs()) >= p.round.Task.Policy.ShareLifetime
}
