package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// interruptedMeters connect evenly from start to end, in seconds, and then send nothing. They check in after delay, unless that is zero.
type interruptedMeters struct {
	count             int
	start, end, delay float64
	isClosed          bool
}

func (m interruptedMeters) addCounts(seconds float64, shards *shardTotals) {
	// countWaiting returns the meters that have connected at least duration ago, and have not checked in.
	countWaiting := func(duration time.Duration) int {
		count := countArrivals(max(seconds-duration.Seconds()-m.start, 0), m.end-m.start, m.count)
		if m.delay > 0 {
			count -= countArrivals(max(seconds-m.delay-m.start, 0), m.end-m.start, m.count)
		}
		return max(count, 0)
	}
	pending := &shards.pending
	if m.delay > 0 {
		shards.rosterCount += countArrivals(max(seconds-m.delay-m.start, 0), m.end-m.start, m.count)
	}
	if m.isClosed { // the replica does not learn of their return
		m.delay = 0
		abandonedCount := countWaiting(control.ClosedTimeout)
		pending.add(pendingCounts{checkInCount: countWaiting(0) - abandonedCount, dropouts: dropoutCounts{closedCount: countWaiting(0) - abandonedCount, abandonedCount: abandonedCount}})
		return
	}
	silentCount := countWaiting(protocol.SilenceTimeout)
	pending.add(pendingCounts{checkInCount: countWaiting(0) - silentCount, silentCheckInCount: silentCount, dropouts: dropoutCounts{quietCount: countWaiting(control.ClosedTimeout) - silentCount}})
}

// The other meters are 39,000, and check in evenly within the spread.
func TestCheckInWaitsForDelayedMetersButNotForItsLastDropouts(t *testing.T) {
	const spread = 40_000.0 / 15_000
	closed, silent := interruptedMeters{count: 800, end: spread, isClosed: true}, interruptedMeters{count: 800, end: spread}
	for name, test := range map[string]struct {
		groups   []interruptedMeters
		expected float64
	}{
		"2% close their connections":                   {[]interruptedMeters{closed}, 2.95},
		"2% fall silent":                               {[]interruptedMeters{silent}, 6.45},
		"2% reconnect after 1.5 s":                     {[]interruptedMeters{{count: 800, end: spread, delay: 1.5, isClosed: true}}, 4.35},
		"beside dropouts, 1% are reset at the end":     {[]interruptedMeters{closed, {count: 400, start: 2.5, end: 2.6, delay: 1.5, isClosed: true}}, 4.55},
		"beside dropouts, 1% are paused at the end":    {[]interruptedMeters{closed, {count: 400, start: 2.5, end: 2.6, delay: 5}}, 7.85},
		"beside silent ones, 1% are paused":            {[]interruptedMeters{silent, {count: 400, start: 2.5, end: 2.6, delay: 5}}, 7.85},
		"beside silent ones, 2% compute for 5 s":       {[]interruptedMeters{silent, {count: 800, end: spread, delay: 5}}, 7.85},
		"an early fault hides no meter that is paused": {[]interruptedMeters{{count: 60, start: 0.1, end: 0.15}, {count: 600, start: 2.5, end: 2.6, delay: 5}}, 7.85},
		"early resets hide no meter that is paused":    {[]interruptedMeters{{count: 800, start: 0.2, end: 0.3, isClosed: true}, {count: 400, start: 2.5, end: 2.6, delay: 5}}, 7.85},
		"10% close their connections, as in a fault":   {[]interruptedMeters{{count: 4000, end: spread, isClosed: true}}, 4.55},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseCheckIn)
			s.task.Policy.MaxRosterSize = 60_000 * s.round.shardCount
			_, actual := findCommand(s, 0, func(seconds float64, observed *observations) {
				observed.shards.rosterCount, observed.shards.ticketCount = countArrivals(seconds, spread, 39_000), lattice.CommitteeSize
				for _, group := range test.groups {
					group.addCounts(seconds, &observed.shards)
				}
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}
