package adversarial

import (
	"context"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// Each upload phase closes 7 s after the meter's first request to closingRoute, which is too short to measure a rate.
func TestMeterThatIsLateInShortRoundsStaysOut(t *testing.T) {
	t.Parallel()
	skipIfShort(t)
	first := getRecording(t).attested
	var second *snapshot
	first.resume(t, func(s *script) {
		s.openRound(&s.task, s.round.ID.GetNumber()+1)
		s.bundle.Step++
		s.collectCheckIns()
		s.collectDeals()
		s.certifyKey()
		second = s.takeSnapshot()
	})
	for name, test := range map[string]struct {
		closingRoute          protocol.Route
		restarts, isAbandoned bool
		pause                 time.Duration // before the third round
		expectsCheckIn        bool
	}{
		"slow ciphertext":        {closingRoute: protocol.RouteCiphertext},
		"slow record":            {closingRoute: protocol.RouteRecord},
		"slow round key":         {closingRoute: protocol.RouteRoundKey},
		"restart in every round": {closingRoute: protocol.RouteCiphertext, restarts: true},
		"a day later":            {closingRoute: protocol.RouteCiphertext, pause: 24 * time.Hour, expectsCheckIn: true},
		"abandoned round":        {closingRoute: protocol.RouteCiphertext, restarts: true, isAbandoned: true, expectsCheckIn: true},
	} {
		t.Run(name, func(t *testing.T) {
			first.resume(t, func(s *script) {
				targetMeterID := s.findTargetMeter()
				config, isClosed := s.newConfig(targetMeterID), false
				config.Store, s.opensUploadAtOnce = new(store.Memory), true
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == test.closingRoute && !isClosed {
						time.Sleep(7 * time.Second)
						isClosed = true
					}
					if isClosed && (request.Route == protocol.RouteRecord || request.Route == protocol.RouteCiphertext) {
						return client.Response{Status: int(protocol.Closed)}, nil
					}
					return s.serve(ctx, request, send)
				}
				var booted *meter.Meter
				runRound := func() meter.Outcome {
					if booted == nil || test.restarts {
						var err error
						booted, err = meter.New(config)
						requireNoError(s.t, err)
					}
					s.announcement.Phase, s.progress, s.transcript, isClosed = protocol.PhaseCheckIn, protocol.Progress{}, newTranscript(), false
					ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
					defer cancel()
					result, _ := booted.Participate(ctx) // a role ends with the timeout, and the third round has no valid key
					return result.Outcome
				}
				for _, round := range []*snapshot{first, second} {
					s.responses = round.responses
					if outcome := runRound(); outcome != meter.OutcomeNotReceived {
						s.t.Fatalf("outcome of round %v is %q, expected %q", round.round.ID, outcome, meter.OutcomeNotReceived)
					}
				}
				time.Sleep(test.pause)
				s.openRoundAt(0, second.round.ID.GetNumber()+1)
				if s.bundle.Step = second.bundle.Step; !test.isAbandoned {
					s.bundle.Step++
				}
				outcome := runRound()
				if _, hasCheckedIn := s.checkIns[targetMeterID]; hasCheckedIn != test.expectsCheckIn || (outcome == meter.OutcomeSlowLink) == test.expectsCheckIn {
					s.t.Errorf("the third round has outcome %q and a check-in: %v, expected a check-in: %v", outcome, hasCheckedIn, test.expectsCheckIn)
				}
			})
		})
	}
}

// The first upload is late, and the link fails during the next two. Each round starts 50 minutes after the previous one.
func TestMeterReturnsAfterInterruptedUploadsIfItsLinkIsFast(t *testing.T) {
	t.Parallel()
	for probeTime, expectedLastOutcome := range map[time.Duration]meter.Outcome{time.Millisecond: meter.OutcomeNotReceived, 2 * time.Second: meter.OutcomeSlowLink} {
		getRecording(t).attested.resume(t, func(s *script) {
			config, closeTime, probeCount := s.newConfig(s.findTargetMeter()), time.Time{}, 0
			config.Store, s.opensUploadAtOnce = new(store.Memory), true
			config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				switch {
				case request.Route == protocol.RouteUploadProbe:
					probeCount++
					time.Sleep(probeTime)
					return client.Response{Status: http.StatusOK, UploadDeadline: time.Now().Add(time.Hour)}, nil
				case request.Route != protocol.RouteRecord:
					return s.serve(ctx, request, send)
				case time.Now().Before(closeTime):
					return client.Response{}, os.ErrDeadlineExceeded
				}
				return client.Response{Status: int(protocol.Closed)}, nil
			}
			booted, err := meter.New(config)
			requireNoError(s.t, err)
			for index, expected := range append(slices.Repeat([]meter.Outcome{meter.OutcomeNotReceived}, 3), meter.OutcomeSlowLink, expectedLastOutcome) {
				time.Sleep(50 * time.Minute)
				s.renumberRoundAtStep(uint32(index+2), uint32(index+2))
				closeTime = time.Now().Add(time.Duration(min(index, 1)) * 30 * time.Second)
				ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
				result, err := booted.Participate(ctx) // a role ends with the timeout
				if cancel(); result.Outcome != expected || probeCount != index/4 {
					s.t.Fatalf("round %d has outcome %q with error %v after %d probes of %v, expected %q", index, result.Outcome, err, probeCount, probeTime, expected)
				}
			}
		})
	}
}
