package adversarial

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

// The coordinator sends one ID, and then acts as if it had lost that checkpoint.
func TestKeyHolderPresentsItsAcknowledgedCheckpointAfterAReboot(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		var (
			mutex     sync.Mutex
			presented = map[protocol.MessageKind][]protocol.CheckpointID{}
		)
		sent, config := protocol.CheckpointID{Sequence: 7, Digest: wire.Digest{1}}, s.newConfig(s.listMembers(0, 1)[0])
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Route != protocol.RouteMessage || request.Arguments[1] == protocol.KindReview {
				return s.serve(ctx, request, send)
			}
			var id protocol.CheckpointID
			_ = wire.Unmarshal(request.Body[1], &id) // another kind fails the test anyway
			kind, _ := request.Arguments[1].(protocol.MessageKind)
			mutex.Lock()
			defer mutex.Unlock()
			if presented[kind] = append(presented[kind], id); id == (protocol.CheckpointID{}) {
				return newResponse(&sent), nil
			}
			return client.Response{Status: int(protocol.Closed)}, nil
		}
		for _, phase := range []protocol.Phase{protocol.PhaseAttest, protocol.PhaseAttest, protocol.PhaseEndorse} {
			s.enterPhase(phase)
			booted, err := meter.New(config)
			requireNoError(s.t, err)
			s.runMeterFor(booted, time.Minute)
		}
		if !slices.Equal(presented[protocol.KindCheckpoint], []protocol.CheckpointID{{}, sent, sent}) ||
			!slices.Equal(presented[protocol.KindFetchTally], []protocol.CheckpointID{sent}) || len(presented) != 2 {
			s.t.Errorf("the member has sent %v, expected %v in every request after the first, and no endorsement", presented, sent)
		}
	})
}
