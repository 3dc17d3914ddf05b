package meter

import (
	"errors"
	"fmt"
	"time"

	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
)

// errAlreadyMeasured means that the meter stays out of a measurement round, although it may have budget.
var errAlreadyMeasured = errors.New("the meter has uploaded its load profile")

// countReservedUploads returns the number of uploads that training must leave for the load profiles.
func (l *Ledger) countReservedUploads(taskPolicy *policy.Policy) int {
	return max(taskPolicy.ProfileYears-l.ProfileCount, 0)
}

// chargeProfile counts an upload in a measurement round, or returns an error if the meter must not take part. The meter
// has compared the round's time with its own clock.
func (l *Ledger) chargeProfile(round protocol.RoundID, taskPolicy *policy.Policy) error {
	roundTime, lastTime := taskPolicy.GetRoundTime(round.GetNumber()), time.Unix(l.LastProfileUnix, 0).UTC()
	switch {
	case l.LastProfileUnix != 0 && roundTime.Sub(lastTime) < measurement.MinInterval:
		return fmt.Errorf("%w on %s", errAlreadyMeasured, lastTime.Format(time.DateOnly))
	case l.countReservedUploads(taskPolicy) == 0:
		return fmt.Errorf("the meter has uploaded %d load profiles, and the task has profile_years %d", l.ProfileCount, taskPolicy.ProfileYears)
	}
	l.ProfileCount++
	l.LastProfileUnix = roundTime.Unix()
	return nil
}
