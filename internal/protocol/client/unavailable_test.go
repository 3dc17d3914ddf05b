package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// Each attempt costs a leaderless group a handshake.
func TestFleetBacksOffToItsSpreadWhileNoReplicaServes(t *testing.T) {
	const spread, duration = 25 * time.Second, 2 * time.Minute
	for _, isCharged := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			session := New(Options{}).NewSession([]string{"a", "b", "c"})
			session.IsCharged, session.GetRetrySpread = isCharged, func() (time.Duration, bool) { return spread, true }
			attemptCount, maxDelay, lastTime := 0, time.Duration(0), time.Now()
			_ = session.Retry(ctx, func() error {
				attemptCount, maxDelay, lastTime = attemptCount+1, max(maxDelay, time.Since(lastTime)), time.Now()
				return NewReplicaError(protocol.Errorf(protocol.Unavailable, "no leader"))
			}, nil)
			// The delay at least grows by half with each attempt, up to half of the spread.
			if isCharged && maxDelay > maxChargedBackoff || !isCharged && (attemptCount > 32 || maxDelay > ComputeReturnLimit(spread)) {
				t.Errorf("there are %d attempts, at most %v apart, when IsCharged is %t", attemptCount, maxDelay, isCharged)
			}
		})
	}
}
