package adversarial

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

// The server holds a key holder's check-in until one second before its secrets expire. The time of the
// next request must not depend on whether the learner was still running then.
func TestExpiryDuringTrainingKeepsTheTrainingTime(t *testing.T) {
	t.Parallel()
	const stopLatency = 5 * time.Millisecond
	var delays []time.Duration
	for _, trainingTime := range []time.Duration{time.Second / 2, 2 * time.Second} {
		getRecording(t).attested.resume(t, func(s *script) {
			meterID := s.listMembers(0, 1)[0]
			s.disks[meterID] = new(store.Memory)
			s.announcement.Phase, s.progress = protocol.PhaseCheckIn, protocol.Progress{}
			s.learner = learnerFunc(func(ctx context.Context, _ learner.Input) (learner.Update, error) {
				select {
				case <-time.After(trainingTime):
				case <-ctx.Done():
					time.Sleep(stopLatency)
				}
				return learner.Update{}, ctx.Err()
			})
			ctx, cancel := context.WithCancel(s.t.Context())
			defer cancel()
			var answerTime time.Time
			config := s.newConfig(meterID)
			config.Network.Intercept = func(requestContext context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if !answerTime.IsZero() && ctx.Err() == nil && requestContext.Err() == nil {
					delays = append(delays, time.Since(answerTime))
					cancel()
				} else if request.Route == protocol.RouteCheckIn && ctx.Err() == nil {
					time.Sleep(s.task.Policy.ShareLifetime - time.Second)
					answerTime = time.Now()
				}
				return s.serve(requestContext, request, send)
			}
			(&clustertest.Home{Config: config}).Participate(ctx)
		})
	}
	if len(delays) != 2 || delays[0] != delays[1] {
		t.Errorf("the next request came after %v for a fast and a slow learner, expected equal delays", delays)
	}
}
