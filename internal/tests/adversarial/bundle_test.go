package adversarial

import (
	"context"
	"slices"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// One bit of the first download flips in a buffer that TLS does not protect. The bundle still decodes.
func TestMeterSavesNoCorruptedBundle(t *testing.T) {
	t.Parallel()
	for name, corrupt := range map[string]func(*protocol.Bundle){
		"models":  func(bundle *protocol.Bundle) { bundle.Models[len(bundle.Models)-1] ^= 1 },
		"version": func(bundle *protocol.Bundle) { bundle.Version |= bundle.Version + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				var savedDigests []wire.Digest
				config, downloadCount := s.newConfig(s.findTargetMeter()), 0
				config.Store, s.announcement.Phase = new(store.Memory), protocol.PhaseIdle
				config.OnBundle = func(_ *policy.Task, bundle *protocol.Bundle) {
					savedDigests = append(savedDigests, bundle.ComputeDigest())
				}
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					if request.Route == protocol.RouteBundle {
						if downloadCount++; downloadCount == 1 {
							bundle := s.bundle
							bundle.Models = slices.Clone(bundle.Models)
							corrupt(&bundle)
							return newResponse(&bundle), nil
						}
					}
					return s.serve(ctx, request, send)
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, time.Minute)
				if expected := []wire.Digest{s.bundle.ComputeDigest()}; !slices.Equal(savedDigests, expected) {
					s.t.Errorf("the meter has saved the bundles %v, expected %v", savedDigests, expected)
				}
			})
		})
	}
}

// The server attaches the bundle to every poll that offers a stored one.
func TestMeterChecksAnAttachedBundle(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*protocol.Bundle){
		"valid":   nil,
		"models":  func(bundle *protocol.Bundle) { bundle.Models[len(bundle.Models)-1] ^= 1 },
		"version": func(bundle *protocol.Bundle) { bundle.Version-- },
	} {
		t.Run(name, func(t *testing.T) {
			getRecording(t).attested.resume(t, func(s *script) {
				var savedDigests []wire.Digest
				config, attachedCount := s.newConfig(s.findTargetMeter()), 0
				s.openRoundAt(time.Minute, 6)
				s.bundle.Step, s.announcement.Phase = 2, protocol.PhaseIdle
				config.OnBundle = func(_ *policy.Task, bundle *protocol.Bundle) {
					savedDigests = append(savedDigests, bundle.ComputeDigest())
				}
				config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					response, err := s.serve(ctx, request, send)
					if err == nil && request.StoredBundle != nil && request.StoredBundle.Version < s.bundle.Version {
						bundle := s.bundle
						if bundle.Models = slices.Clone(bundle.Models); edit != nil {
							edit(&bundle)
						}
						response.Announcement, response.Body = response.Body, wire.Marshal(&bundle)
						attachedCount++
					}
					return response, err
				}
				booted, err := meter.New(config)
				requireNoError(s.t, err)
				s.runMeterFor(booted, time.Minute)
				if expected := []wire.Digest{s.bundle.ComputeDigest()}; !slices.Equal(savedDigests, expected) {
					s.t.Errorf("the meter has saved the bundles %v, expected %v", savedDigests, expected)
				}
				if isFetched := s.hasServed(protocol.RouteBundle); attachedCount != 1 || isFetched != (edit != nil) {
					s.t.Errorf("%d bundles were attached, and one was fetched: %t; expected 1, and a fetch only after an invalid one", attachedCount, isFetched)
				}
			})
		})
	}
}
