package adversarial

import (
	"context"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// runMeterFor runs the meter for duration, as the meter command does.
func (s *script) runMeterFor(booted *meter.Meter, duration time.Duration) {
	ctx, cancel := context.WithTimeout(s.t.Context(), duration)
	defer cancel()
	for ctx.Err() == nil {
		if _, err := booted.Participate(ctx); err != nil {
			_ = booted.BackOff(ctx, err) // fails only with ctx
		}
	}
}

// One announcement has a round that never comes. The server is correct before and after it.
func TestFalseAnnouncementHasNoLastingEffect(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		pollIndex    int
		bundleStatus protocol.Code // for the false round
	}{
		"after the check-in":     {1, protocol.Unavailable},
		"without a bundle":       {0, protocol.Unavailable},
		"with a refused request": {0, protocol.Malformed},
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				falseRound, pollCount := s.round.ID|1<<62, 0
				config := s.newConfig(s.findTargetMeter())
				config.Store, s.announcement.Phase = new(store.Memory), protocol.PhaseCheckIn
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == protocol.RouteBundle && getArgument[protocol.RoundID](request, 0) == falseRound-1 {
						return client.Response{Status: int(test.bundleStatus)}, nil
					}
					if request.Route == protocol.RouteAnnouncement {
						if pollCount++; pollCount == test.pollIndex+1 {
							announcement := s.announcement
							announcement.Round = falseRound
							return newResponse(&announcement), nil
						}
					}
					return s.serve(ctx, request, send)
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, time.Minute)
				if _, bundle := booted.GetBundle(); bundle == nil {
					s.t.Fatal("the meter has no bundle a minute after the false announcement")
				}
				s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
				s.runMeterFor(booted, time.Minute)
				if _, bundle := booted.GetBundle(); bundle.Version != s.round.ID {
					s.t.Errorf("the meter has bundle %v, expected %v", bundle.Version, s.round.ID)
				}
			})
		})
	}
}

func TestRestartedMeterLeavesOutdatedDirectory(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		config := s.newConfig(s.findTargetMeter())
		outdated := protocol.Directory{Coordinator: []string{retiredAddress}, Shards: [][]string{{retiredAddress}}}
		requireNoError(s.t, store.Save(config.Store, "directory", &outdated))
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, 2*time.Minute)
		if _, bundle := booted.GetBundle(); bundle.Version != s.round.ID || len(s.otherAddresses) == 0 {
			s.t.Errorf("the meter has bundle %v after %d requests to the outdated address, expected %v", bundle.Version, len(s.otherAddresses), s.round.ID)
		}
	})
}

// damagedDirectoryStore reports the value "directory" as damaged.
type damagedDirectoryStore struct{ store.Store }

func (s damagedDirectoryStore) Load(name string) ([]byte, error) {
	if name == "directory" {
		return nil, store.ErrDamaged
	}
	return s.Store.Load(name)
}

func TestMeterFetchesADamagedDirectoryAgain(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		config := s.newConfig(s.findTargetMeter())
		config.Store = damagedDirectoryStore{config.Store}
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, time.Minute)
		if _, bundle := booted.GetBundle(); bundle.Version != s.round.ID {
			s.t.Errorf("the meter has bundle %v, expected %v", bundle.Version, s.round.ID)
		}
	})
}
