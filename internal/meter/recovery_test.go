package meter_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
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

// A round without a result leaves the bundle's content unchanged.
func TestRetryOfARoundHasTheSameVerdictOnTheLink(t *testing.T) {
	model := recipe.Model{Name: "forecaster-32x72", WeightCount: 4064, Parameters: `{"hidden_count":32,"context_count":72,"local_rate":0.1}`}
	training, err := recipe.New(model, 8, 50) // for a bundle of over 16 KiB
	releasedtest.Check(t, err)
	planned, err := policy.Plan(policy.Request{
		MinRosterSize: 6000, MaxRosterSize: 12_000, EligibleFraction: 1, Recipe: training, ReceiptKey: identity.PublicKey{1}, Sequence: 1, MaxParticipations: 8,
	})
	releasedtest.Check(t, err)
	for isLinkSlow, expected := range map[bool]struct{ checkInCount, reuseCount int }{true: {0, 0}, false: {3, 2}} {
		synctest.Test(t, func(t *testing.T) {
			var (
				isSlow     atomic.Bool
				reuseCount atomic.Int64
			)
			isSlow.Store(isLinkSlow)
			f := startIdleFixture(t, idleOptions{
				isSlow: &isSlow,
				editPolicy: func(p *policy.Policy) {
					edited := planned
					edited.ReceiptKey, edited.SigningUnixNano, edited.MaxRound = p.ReceiptKey, p.SigningUnixNano, p.MaxRound
					*p = edited
				},
				onRequest: func(request *http.Request) {
					if strings.Contains(request.URL.Path, "/bundle/unchanged/") {
						reuseCount.Add(1)
					}
				},
			})
			f.uploadTime = 10 * time.Second
			checkInCount := 0
			for range 3 {
				f.publishPhase(1, protocol.PhaseCheckIn)
				if time.Sleep(policy.MaxClockOffset); len(f.checkedIn) > 0 {
					<-f.checkedIn
					checkInCount++
				}
			}
			if checkInCount != expected.checkInCount || int(reuseCount.Load()) != expected.reuseCount {
				t.Errorf("with isLinkSlow %v, the meter has checked in %d times and reused its bundle %d times, expected %+v", isLinkSlow, checkInCount, reuseCount.Load(), expected)
			}
		})
	}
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
