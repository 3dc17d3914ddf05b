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
