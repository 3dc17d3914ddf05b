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
	f.setOutlook(control.Outlook{OpeningDelay: roundInterval})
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

// The outlook has no reading of the coordinator's clock, so the replica's may lag by any time. Here it shows the year 2000.
func TestReplicaWithALaggingClockDelaysNoMeter(t *testing.T) {
	for _, roundInterval := range []time.Duration{control.DefaultSchedule.RoundInterval, 85 * time.Second, time.Hour} {
		for _, isCrowded := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				maxDelay := time.Second
				if isCrowded {
					maxDelay = protocol.MaxReturnDelay
				}
				if delay := measureCheckInDelay(t, roundInterval, idleOptions{isCrowded: isCrowded}); delay > maxDelay {
					t.Errorf("the check-in is %v late with roundInterval %v and isCrowded %v, expected at most %v", delay, roundInterval, isCrowded, maxDelay)
				}
			})
		}
	}
}
