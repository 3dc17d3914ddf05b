package meter_test

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
)

// replicaClockLag is how far the clock of the shard's replica is behind that of the coordinator's leader.
const replicaClockLag = 50 * time.Minute

// measureCheckInDelay opens a round after roundInterval, and returns the time from then to the meter's check-in.
func measureCheckInDelay(t *testing.T, roundInterval time.Duration, options idleOptions) time.Duration {
	t.Helper()
	f := startIdleFixture(t, options)
	f.setOutlook(control.Outlook{OpeningUnix: time.Now().Add(replicaClockLag + roundInterval).Unix()})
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

func TestReplicaWithALaggingClockSendsNoMeterToSleepInAShortInterval(t *testing.T) {
	for _, roundInterval := range []time.Duration{control.DefaultSchedule.RoundInterval, 85 * time.Second} {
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

func TestKnownIssueLaggingClockDelaysMetersAfterALongInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if delay := measureCheckInDelay(t, time.Hour, idleOptions{}); delay < replicaClockLag-time.Minute || delay > replicaClockLag {
			t.Errorf("the check-in is %v late, expected the known delay of about %v", delay, replicaClockLag)
		}
	})
}
