package adversarial

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// After ten minutes the meter turns to the coordinator, which ignores receipts and holds the poll until the round ends.
func TestMeterPresentsItsReceiptToItsShardAfterALongOutage(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		const outageStart, outageEnd, shardAddress = 2 * time.Minute, 15 * time.Minute, retiredAddress
		config, start, isPresented := s.newConfig(s.findTargetMeter()), time.Now(), false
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
	t.Parallel()
	for name, route := range map[string]protocol.Route{
		"check-in": protocol.RouteCheckIn, "record": protocol.RouteRecord, "commitment": protocol.RouteCommitment, "ciphertext": protocol.RouteCiphertext,
	} {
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

// The server handles the first request to route, but its response is lost with the start of the outage.
func TestMeterStaysInItsRoundDuringALongOutage(t *testing.T) {
	t.Parallel()
	const shardAddress = retiredAddress
	for name, test := range map[string]struct {
		route                protocol.Route
		isKeyHolder, isTotal bool
	}{
		"check-in":               {route: protocol.RouteCheckIn},
		"round key":              {route: protocol.RouteRoundKey},
		"key holder":             {route: protocol.RouteRoundKey, isKeyHolder: true},
		"outage of every server": {route: protocol.RouteRoundKey, isTotal: true},
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				const outageDuration = 25 * time.Minute
				meterID := s.findTargetMeter()
				if test.isKeyHolder {
					meterID = s.listMembers(0, 1)[0]
				}
				s.disks[meterID], s.progress = new(store.Memory), protocol.Progress{}
				s.announcement.Phase, s.announcement.Directory.Shards = protocol.PhaseCheckIn, [][]string{{shardAddress}}
				s.announcement.UploadTime, s.opensUploadAtOnce = 5*time.Minute, test.route != protocol.RouteCheckIn
				config, outageStart, checkInBody := s.newConfig(meterID), time.Time{}, []byte(nil)
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					isAffected := request.Address == shardAddress || test.isTotal
					if request.Address = serverAddress; !isAffected {
						return s.serve(ctx, request, send)
					} else if time.Since(outageStart) < outageDuration {
						return client.Response{}, syscall.ECONNREFUSED
					}
					if request.Route == protocol.RouteCheckIn {
						if checkInBody != nil && !bytes.Equal(checkInBody, request.Body[0]) {
							return client.Response{Status: int(protocol.Conflict)}, nil
						}
						s.opensUploadAtOnce, checkInBody = s.opensUploadAtOnce || checkInBody != nil, request.Body[0]
					}
					response, err := s.serve(ctx, request, send)
					if request.Route == test.route && checkInBody != nil && outageStart.IsZero() {
						outageStart = time.Now()
						return client.Response{}, syscall.ECONNRESET
					}
					return response, err
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, outageDuration+2*time.Minute)
				ledger := booted.GetLedger()
				if outageStart.IsZero() || ledger.Receipt == nil {
					s.t.Errorf("the ledger has no receipt after an outage that began at %v", outageStart)
				}
			})
		})
	}
}

// The shard never returns, and the configured server announces the next round on another one.
func TestMeterLeavesItsRoundForAReplacedShard(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		meterID := s.findTargetMeter()
		s.disks[meterID], s.transcript = new(store.Memory), newTranscript()
		s.announcement.Phase, s.announcement.Directory = protocol.PhaseCheckIn, protocol.Directory{Coordinator: []string{retiredAddress}, Shards: [][]string{{retiredAddress}}}
		config, isLost := s.newConfig(meterID), false
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if isLost {
				return s.serve(ctx, request, send)
			}
			request.Address = serverAddress
			response, err := s.serve(ctx, request, send)
			if isLost = request.Route == protocol.RouteCheckIn; isLost {
				s.openRound(&s.task, s.round.ID.GetNumber()+1)
			}
			return response, err
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, 15*time.Minute)
		if _, hasCheckedIn := s.checkIns[meterID]; !isLost || !hasCheckedIn {
			s.t.Errorf("the meter has checked in to the first round: %v, and to the next: %v; expected both", isLost, hasCheckedIn)
		}
	})
}

// The fault begins with the check-in, and the round gets no key unless the key holder deals afterwards.
func TestKeyHolderDealsAfterAFaultBeforeTheUploads(t *testing.T) {
	t.Parallel()
	const shardAddress = retiredAddress
	for name, test := range map[string]struct {
		duration             time.Duration
		unreachableAddresses []string // the disk is full if there are none
	}{
		"outage of every server":    {25 * time.Minute, []string{serverAddress, shardAddress}},
		"outage of the coordinator": {25 * time.Minute, []string{serverAddress}},
		"full disk":                 {20 * time.Second, nil},
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				disk, config, faultStart := &temporarilyFullDisk{Memory: new(store.Memory)}, s.newConfig(s.listMembers(0, 1)[0]), time.Time{}
				s.announcement.Phase, s.announcement.Directory.Shards = protocol.PhaseCheckIn, [][]string{{shardAddress}}
				s.transcript, s.progress = newTranscript(), protocol.Progress{Revision: 1, Phase: protocol.PhaseDeal, DealerCount: 1}
				config.Store = disk
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if slices.Contains(test.unreachableAddresses, request.Address) && time.Since(faultStart) < test.duration {
						return client.Response{}, syscall.ECONNREFUSED
					}
					request.Address = serverAddress
					response, err := s.serve(ctx, request, send)
					if request.Route == protocol.RouteCheckIn {
						s.committee.Tickets = slices.Clone(s.committee.Tickets)
						s.committee.Tickets[0], faultStart = *s.checkIns[config.Credential.MeterID].Ticket, time.Now()
						if test.unreachableAddresses == nil {
							disk.end.Store(faultStart.Add(test.duration).Unix())
						}
					}
					return response, err
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, test.duration+time.Minute)
				if dealCount := len(s.takeMessages(protocol.KindDeal)); dealCount != 1 {
					s.t.Errorf("the coordinator has %d deals a minute after the fault, expected 1", dealCount)
				}
			})
		})
	}
}

// The coordinator never returns, and the shard announces the next round with another one after the key holder's restart.
func TestRestartedKeyHolderYieldsToIdleHandlerAndNextRound(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		holderID := s.listMembers(0, 1)[0]
		s.disks[holderID], s.transcript = new(store.Memory), newTranscript()
		s.announcement.Phase, s.announcement.Directory.Coordinator = protocol.PhaseCheckIn, []string{retiredAddress}
		config, firstRound, outageStart := s.newConfig(holderID), s.round.ID, time.Time{}
		var isIdle, hasIdled atomic.Bool
		config.OnIdle = func(context.Context) {
			if !outageStart.IsZero() && time.Since(outageStart) < 12*time.Minute && !hasIdled.Swap(true) {
				isIdle.Store(true)
				time.Sleep(10 * time.Second)
				isIdle.Store(false)
			}
		}
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if isIdle.Load() {
				s.t.Errorf("the meter sent %q during OnIdle", request.Route)
			}
			if request.Address == retiredAddress || time.Since(outageStart) < 12*time.Minute {
				return client.Response{}, syscall.ECONNREFUSED
			}
			if outageStart.IsZero() && request.Route == protocol.RouteCheckIn {
				outageStart = time.Now()
			} else if !outageStart.IsZero() && s.round.ID == firstRound {
				s.openRound(&s.task, firstRound.GetNumber()+1)
			}
			return s.serve(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, 15*time.Minute)
		if _, hasCheckedIn := s.checkIns[holderID]; s.round.ID == firstRound || !hasCheckedIn || !hasIdled.Load() {
			s.t.Errorf("check-in to round %v: %v, OnIdle during the outage: %v; expected both, in the round after %v", s.round.ID, hasCheckedIn, hasIdled.Load(), firstRound)
		}
	})
}
