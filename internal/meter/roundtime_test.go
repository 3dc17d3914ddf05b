package meter_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func TestDeferredCheckInEndsAnHourAfterTheTimeOfItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startIdleFixture(t, idleOptions{})
		config := f.config
		config.Store = new(store.Memory)
		var lastCheckInTime time.Time
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route != protocol.RouteCheckIn {
				return send(ctx, request)
			}
			lastCheckInTime = time.Now()
			return client.Response{Status: http.StatusTooManyRequests, ReturnDelay: time.Minute}, nil
		}
		f.publishPhase(1, protocol.PhaseCheckIn)
		m, err := meter.New(config)
		releasedtest.Check(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), day)
		defer cancel()
		result, err := m.Participate(ctx)
		if age := lastCheckInTime.Sub(f.task.Policy.GetRoundTime(f.round.GetNumber())); err != nil || result.Outcome != meter.OutcomeMissed || age <= 0 || age > policy.MaxClockOffset {
			t.Errorf("the outcome is %q with error %v, after a check-in at the age %v; expected a missed round within an hour", result.Outcome, err, age)
		}
	})
}
