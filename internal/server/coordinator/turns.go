package coordinator

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// This file holds the times of a round with turns. A meter charges only if its upload fits the window at its measured rate. The time from
// the window's end to the deadline is the reserve for links that slow down afterwards. journal/deadline-of-turns.md has the measurements.

// A round with turns has turnRoundLimit, or 5/4 of a window above 8 minutes. releaseTime of that is for the phases after the uploads.
const turnRoundLimit, releaseTime = 10 * time.Minute, 30 * time.Second

// maxTurnPause is how long after its last byte a charged turn is expected. A full segment can delay its packets or a new connection for that long.
const maxTurnPause = 2 * time.Minute

// computeUploadLimits returns the ages of the upload phase at which its window ends, and at which it stops waiting for charged turns. Without pending
// turns, window is the schedule's. A leader that has restarted during the round knows less of its age, which can only lengthen both.
func computeUploadLimits(schedule *control.Schedule, observed *observations) (window, turnDeadline time.Duration) {
	window = schedule.UploadWindow
	if !hasPendingTurns(window, &observed.shards) {
		return window, 0
	}
	remainingTime := max(turnRoundLimit, window*5/4) - (observed.roundAge - observed.phaseAge) - releaseTime
	window = min(max(remainingTime/(overrunDivisor+1)*overrunDivisor, window/2), window)
	return window, max(remainingTime, window+window/overrunDivisor)
}

func hasPendingTurns(window time.Duration, shards *shardTotals) bool {
	return shards.pendingTurnCount > 0 && window >= protocol.MinTurnWindow
}

// observeUploadsWithoutTurn returns whether the uploads of the meters without a turn have stalled for period. A turn's upload
// moves it from pendingTurnCount to receiptCount, so it leaves their sum unchanged.
func (p *planner) observeUploadsWithoutTurn(shards *shardTotals, period time.Duration, rosterSize int) (hasStalled bool) {
	arrivals := &p.uploads.arrivalsWithoutTurn
	arrivals.observe(p.clock.PhaseAge, shards.receiptCount+shards.pendingTurnCount)
	return p.clock.HoldTime == 0 && arrivals.hasStalled(p.computeStallPeriod(period, true, stallAgeDivisor), stalledUploadsFraction*float64(rosterSize))
}
