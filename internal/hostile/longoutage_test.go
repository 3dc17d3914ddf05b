package hostile

import (
	"context"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
)

// After ten minutes the meter turns to the coordinator, which ignores receipts and holds the poll until the round ends.
func TestMeterPresentsItsReceiptToItsShardAfterALongOutage(t *testing.T) {
	getRecording(t).attested.resume(t, func(s *script) {
		const outageStart, outageEnd, shardAddress = 2 * time.Minute, 15 * time.Minute, retiredAddress
		config, start, isPresented := s.newConfig(s.findVictim()), time.Now(), false
		s.announcement.Directory.Shards = [][]string{{shardAddress}}
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if elapsed := time.Since(start); elapsed >= outageEnd {
				isPresented = isPresented || request.Address == shardAddress && request.Receipt != nil
			} else if elapsed >= outageStart {
				return client.Response{}, syscall.ECONNREFUSED
			}
			request.Address = serverAddress
			return s.serve(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, outageStart)
		if s.runMeterFor(booted, time.Hour); !isPresented {
			s.t.Error("the meter has not presented its receipt to its shard since the outage")
		}
	})
}

// The coordinator stays up, so the key holder's role outlasts the outage, which begins with the first request to route.
func TestKeyHolderUploadsAfterALongShardOutage(t *testing.T) {
	for name, route := range map[string]protocol.Route{"check-in": protocol.RouteCheckIn, "record": protocol.RouteRecord, "ciphertext": protocol.RouteCiphertext} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				const outageDuration, shardAddress = 25 * time.Minute, retiredAddress
				holderID := s.listMembers(0, 1)[0]
				s.disks[holderID], s.progress = new(store.Memory), protocol.Progress{}
				s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
				s.announcement.Directory.Shards = [][]string{{shardAddress}}
				config, outageStart := s.newConfig(holderID), time.Time{}
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == route && outageStart.IsZero() {
						outageStart = time.Now()
					}
					if request.Address == shardAddress && time.Since(outageStart) < outageDuration {
						return client.Response{}, syscall.ECONNREFUSED
					}
					request.Address = serverAddress
					return s.serve(ctx, request, send)
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, outageDuration+2*time.Minute)
				ledger := booted.GetLedger()
				if outcome := ledger.GetLastResult().Outcome; outageStart.IsZero() || outcome != meter.OutcomeReceipted {
					s.t.Errorf("outcome is %q after an outage that began at %v, expected a receipt", outcome, outageStart)
				}
			})
		})
	}
}
