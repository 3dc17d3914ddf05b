package meter_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

// startSlowLinkFixture slows the link after the first task. Only the second, which has a long revocation list, is large enough for a measurement of the link.
func startSlowLinkFixture(t *testing.T) (*idleFixture, *atomic.Bool) {
	var isSlow atomic.Bool
	f := startIdleFixture(t, idleOptions{isSlow: &isSlow})
	time.Sleep(time.Second)
	isSlow.Store(true)
	f.uploadTime, f.revocations.Sequence = 10*time.Second, 1
	for meterID := range identity.MeterID(8000) {
		f.revocations.MeterIDs = append(f.revocations.MeterIDs, 100+meterID)
	}
	return f, &isSlow
}

func TestSlowDownloadExcludesMeterFromOneRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, isSlow := startSlowLinkFixture(t)
		f.publishPhase(2, protocol.PhaseCheckIn)
		if time.Sleep(2 * time.Minute); len(f.checkedIn) > 0 {
			t.Error("the meter has checked in on the slow link")
		}
		isSlow.Store(false)
		f.publishPhase(2, protocol.PhaseSeal)
		time.Sleep(time.Minute)
		f.roundIndex++
		f.checkStartTime(2, time.Minute)
	})
}

func TestRateOfAnIdleDownloadCountsForTheNextRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := startSlowLinkFixture(t)
		f.publishPhase(2, protocol.PhaseIdle)
		time.Sleep(2 * time.Minute)
		f.roundIndex++ // the opening renumbers the version
		f.publishPhase(2, protocol.PhaseCheckIn)
		if time.Sleep(2 * time.Minute); len(f.checkedIn) > 0 {
			t.Error("the meter has checked in on the slow link")
		}
	})
}

func TestMeterThatRefusedOutdatedLeaseReturnsWithinThreeHours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{isEnrolledForNextLease: true})
		f.checkMonthlyTraffic()
		for range 10 {
			byteCount := f.CountBytes()
			if time.Sleep(protocol.MaxIdleDelay); f.CountBytes() == byteCount {
				t.Fatalf("the meter has sent nothing for %v", protocol.MaxIdleDelay)
			}
		}
		f.revocations = policy.Revocations{Sequence: 1}
		f.checkStartTime(1, protocol.MaxIdleDelay)
	})
}

func TestMeterThatRefusedOutdatedLeaseNoticesTheNextDuringAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{isEnrolledForNextLease: true})
		f.setNextRoundSchedule(control.NextRoundSchedule{IsPaused: true})
		f.checkMonthlyTraffic()
		if count := f.getStatus().SleepingCount; count == 0 {
			t.Error("the next round would not wait for the meter")
		}
		f.revocations, f.roundIndex = policy.Revocations{Sequence: 1}, 1
		f.checkStartTime(1, time.Second)
	})
}

// The meter command cannot refresh its forecast more often than this.
func TestIdleCallsContinueDuringHeldPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		startIdleFixture(t, idleOptions{onIdle: func(context.Context) { callCount.Add(1) }})
		for start := time.Now(); time.Since(start) < 10*time.Minute; {
			if time.Sleep(3 * time.Second); callCount.Swap(0) == 0 {
				t.Fatalf("OnIdle was not called for 3 seconds, after %v", time.Since(start))
			}
		}
	})
}
