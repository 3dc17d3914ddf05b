package meter_test

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// measureCheckInDelay opens a round after roundInterval, and returns the time from then to the meter's check-in.
func measureCheckInDelay(t *testing.T, roundInterval time.Duration, options idleOptions) time.Duration {
	t.Helper()
	f := startIdleFixture(t, options)
	f.setNextRoundSchedule(control.NextRoundSchedule{OpeningDelay: roundInterval})
	time.Sleep(roundInterval)
	f.publishPhase(1, protocol.PhaseCheckIn)
	openingTime := time.Now()
	select {
	case <-f.checkedIn:
	case <-time.After(protocol.MaxIdleDelay):
		t.Fatalf("the meter has not checked in %v after the opening", protocol.MaxIdleDelay)
	}
	return time.Since(openingTime)
}

// The next-round schedule has no reading of the coordinator's clock, so the replica's may lag by any time. Here it shows the year 2000.
func TestReplicaWithALaggingClockDelaysNoMeter(t *testing.T) {
	for _, roundInterval := range []time.Duration{control.DefaultSchedule.RoundInterval, 85 * time.Second, time.Hour} {
		for _, isOverloaded := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				maxDelay := time.Second
				if isOverloaded {
					maxDelay = protocol.BaseReturnLimit
				}
				if delay := measureCheckInDelay(t, roundInterval, idleOptions{isOverloaded: isOverloaded}); delay > maxDelay {
					t.Errorf("the check-in is %v late with roundInterval %v and isOverloaded %v, expected at most %v", delay, roundInterval, isOverloaded, maxDelay)
				}
			})
		}
	}
}
