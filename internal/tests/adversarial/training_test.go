package adversarial

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

// On one core, a request that is open while the learner runs lets the server measure the learner. This
// server asks for the member's shares at once.
func TestKeyHolderIsSilentDuringPrivateWork(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		meterID := s.listMembers(0, 1)[0]
		s.disks[meterID] = new(store.Memory)
		s.announcement.Phase, s.progress = protocol.PhaseCheckIn, protocol.Progress{Phase: protocol.PhaseCheckIn, Revision: 1, HasMembers: true, DealerCount: 1}
		var openCount, progressCount, workCount atomic.Int32
		checkSilence := func(ctx context.Context) {
			workCount.Add(1)
			<-ctx.Done()
			if count := openCount.Load(); count != 0 {
				s.t.Errorf("%d requests are open during private work", count)
			}
		}
		s.learner = learnerFunc(func(ctx context.Context, _ learner.Input) (learner.Update, error) {
			checkSilence(ctx)
			return learner.Update{}, ctx.Err()
		})
		config := s.newConfig(meterID)
		config.OnIdle = func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			checkSilence(ctx)
		}
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route == protocol.RouteProgress {
				progressCount.Add(1)
			}
			if request.Route == protocol.RouteMembers { // the empty disk gives the member a new ticket
				s.committee.Tickets[0] = *s.checkIns[meterID].Ticket
			}
			openCount.Add(1)
			defer openCount.Add(-1)
			return s.serve(ctx, request, send)
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		(&clustertest.Home{Config: config}).Participate(ctx)
		if len(s.takeMessages(protocol.KindShares)) != 1 {
			s.t.Error("the member sent no shares during check-in")
		}
		if progressCount.Load() == 0 || workCount.Load() != 2 {
			s.t.Errorf("the meter polled the progress %d times and did private work %d times, expected a poll, one idle call and one training",
				progressCount.Load(), workCount.Load())
		}
	})
}

func TestMeterReportsFailedTrainingAndErasesUpdate(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		finish        func(ctx context.Context) error
		expectedError error
	}{
		"in time":         {func(context.Context) error { return nil }, nil},
		"canceled":        {func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, context.DeadlineExceeded},
		"ignores context": {func(context.Context) error { time.Sleep(2 * meter.DefaultTrainingTime); return nil }, meter.ErrLearnerRunning},
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				var values []float32
				s.learner = learnerFunc(func(ctx context.Context, input learner.Input) (learner.Update, error) {
					values = slices.Repeat([]float32{1}, input.Spec.Dimension)
					return learner.Update{Values: values}, test.finish(ctx)
				})
				isObtained, err := probeUpload(s)
				if actual := s.homes[s.findTargetMeter()].Result.TrainingError; !isObtained || err != nil || !errors.Is(actual, test.expectedError) {
					s.t.Errorf("the meter uploaded: %v, with error %v and training error %v, expected %v", isObtained, err, actual, test.expectedError)
				}
				if slices.Max(values) != 0 {
					s.t.Error("the learner's update was not erased")
				}
			})
		})
	}
}
