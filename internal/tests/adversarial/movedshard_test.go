package adversarial

import (
	"context"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

func TestRunningMeterFollowsAReplacedShardWithinOneCheckInWindow(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		config := s.newConfig(s.findTargetMeter())
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
		s.announcement.Phase = protocol.PhaseIdle
		replacement, start, answer := s.announcement.Directory, time.Now(), config.Network.Intercept
		s.announcement.Directory = protocol.Directory{Coordinator: replacement.Coordinator, Shards: [][]string{{retiredAddress}}}
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if time.Since(start) < 5*time.Minute {
				request.Address = replacement.Coordinator[0]
			}
			return answer(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, 5*time.Minute)
		s.openRound(&s.task, 2)
		s.announcement.Phase, s.announcement.Directory = protocol.PhaseIdle, replacement
		s.runMeterFor(booted, 4*time.Minute)
		if _, bundle := booted.GetBundle(); bundle.Version != s.round.ID || len(s.otherAddresses) == 0 {
			s.t.Errorf("the meter has bundle %v after %d requests to the lost shard, expected %v", bundle.Version, len(s.otherAddresses), s.round.ID)
		}
	})
}

// The configured server is gone. So is one of the two groups, and the other returns after an outage of an hour.
func TestMeterDialsItsShardAgainAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, isCoordinatorGone := range []bool{false, true} {
		getRecording(t).attested.resume(t, func(s *script) {
			config := s.newConfig(s.findTargetMeter())
			s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
			directory := protocol.Directory{Coordinator: []string{retiredAddress}, Shards: [][]string{{serverAddress}}}
			if isCoordinatorGone {
				directory.Coordinator, directory.Shards[0] = directory.Shards[0], directory.Coordinator
			}
			s.announcement.Phase, s.announcement.Directory = protocol.PhaseIdle, directory
			start, answer := time.Now(), config.Network.Intercept
			config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if elapsed := time.Since(start); elapsed >= 5*time.Minute && (elapsed < 65*time.Minute || request.Address == serverAddress) {
					return client.Response{}, syscall.ECONNREFUSED
				}
				request.Address = serverAddress
				return answer(ctx, request, send)
			}
			booted, err := meter.New(config)
			requireNoError(s.t, err)
			s.runMeterFor(booted, 5*time.Minute)
			s.openRound(&s.task, 2)
			s.announcement.Phase = protocol.PhaseIdle
			s.announcement.Directory = protocol.Directory{Coordinator: []string{retiredAddress}, Shards: [][]string{{retiredAddress}}}
			s.runMeterFor(booted, 12*time.Hour)
			if _, bundle := booted.GetBundle(); bundle.Version != s.round.ID {
				s.t.Errorf("the meter has bundle %v with isCoordinatorGone %v, expected %v", bundle.Version, isCoordinatorGone, s.round.ID)
			}
			restarted, err := meter.New(config)
			requireNoError(s.t, err)
			s.runMeterFor(restarted, time.Minute)
			if _, bundle := restarted.GetBundle(); bundle.Version != s.round.ID {
				s.t.Errorf("the restarted meter has bundle %v, expected %v", bundle.Version, s.round.ID)
			}
		})
	}
}

// From the fifth minute on, the configured server, the coordinator and the shard that the meter knows are gone. The cluster has moved to newAddress.
func runMeterWhileTheClusterMoves(t *testing.T, newAddress string) (hasFollowed bool) {
	getRecording(t).attested.resume(t, func(s *script) {
		config := s.newConfig(s.findTargetMeter())
		s.openRound(s.signTask(s.t, s.task.Policy.Sequence+1), 1)
		s.announcement.Phase = protocol.PhaseIdle
		start, answer := time.Now(), config.Network.Intercept
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if time.Since(start) >= 5*time.Minute && request.Address != newAddress {
				return client.Response{}, syscall.ECONNREFUSED
			}
			request.Address = serverAddress
			return answer(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		s.runMeterFor(booted, 5*time.Minute)
		s.openRound(&s.task, 2)
		s.announcement.Phase = protocol.PhaseIdle
		s.announcement.Directory = protocol.Directory{Coordinator: []string{newAddress}, Shards: [][]string{{newAddress}}}
		s.runMeterFor(booted, 12*time.Hour)
		_, bundle := booted.GetBundle()
		hasFollowed = bundle.Version == s.round.ID
	})
	return hasFollowed
}

func TestMeterFindsTheClusterAtAnotherAddressOfItsLease(t *testing.T) {
	t.Parallel()
	if !runMeterWhileTheClusterMoves(t, retiredAddress) {
		t.Errorf("the meter has not fetched the next bundle from %s", retiredAddress)
	}
}

func TestKnownIssueMeterThatKnowsOnlyLostMachinesIsCutOff(t *testing.T) {
	t.Parallel()
	if runMeterWhileTheClusterMoves(t, "unlisted.invalid:1") {
		t.Error("the meter has found an address that its lease does not list")
	}
}
