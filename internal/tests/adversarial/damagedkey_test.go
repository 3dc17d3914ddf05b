package adversarial

import (
	"context"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/tests/clustertest"
)

// The first replica that the meter asks has a damaged copy of the round key.
func TestMeterFetchesDamagedKeyFromAnotherReplica(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		targetID := s.findTargetMeter()
		s.disks[targetID] = new(store.Memory)
		s.announcement.Phase, s.opensUploadAtOnce = protocol.PhaseCheckIn, true
		s.announcement.Directory.Shards = [][]string{{serverAddress, retiredAddress}}
		config, damagedAddress := s.newConfig(targetID), ""
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			address := request.Address
			request.Address = serverAddress
			response, err := s.serve(ctx, request, send)
			if request.Route == protocol.RouteRoundKey && (damagedAddress == "" || damagedAddress == address) {
				damagedAddress = address
				response.Body[len(response.Body)/2] ^= 1
			}
			return response, err
		}
		home := clustertest.Home{Config: config}
		if home.Participate(s.t.Context()); home.Result.Outcome != meter.OutcomeReceipted || damagedAddress == "" {
			s.t.Errorf("outcome is %q with error %v, expected a receipt after a damaged key", home.Result.Outcome, home.Err)
		}
	})
}
