package hostile

import (
	"context"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// The meter starts with a receipt. Its shard fails at once, and serves again after outageTime. The configured server, which
// ignores receipts like a coordinator, has the same outage unless only the shard is down.
func TestMeterPresentsItsReceiptWithinTheWindow(t *testing.T) {
	t.Parallel()
	const shardAddress = retiredAddress
	for name, test := range map[string]struct {
		isOnlyShardDown bool
		delay           time.Duration
		response        client.Response
		err             error
	}{
		"refused connections": {err: syscall.ECONNREFUSED},
		"only the shard":      {isOnlyShardDown: true, err: syscall.ECONNREFUSED},
		"timeouts":            {delay: 4 * time.Minute, err: context.DeadlineExceeded},
		"return times":        {response: client.Response{Status: int(protocol.Overloaded), ReturnDelay: protocol.MaxReturnDelay}},
		"final errors":        {response: client.Response{Status: int(protocol.Malformed)}},
	} {
		for _, outageTime := range []time.Duration{10 * time.Second, 45 * time.Second, 490 * time.Second, 25 * time.Minute} {
			t.Run(fmt.Sprint(name, " for ", outageTime), func(t *testing.T) {
				getRecording(t).attested.resume(t, func(s *script) {
					var isPresented atomic.Bool
					config, start := s.newConfig(s.findVictim()), time.Now()
					s.announcement.Directory.Shards = [][]string{{shardAddress}}
					config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
						if elapsed := time.Since(start) - time.Minute; elapsed >= outageTime {
							isPresented.CompareAndSwap(false, request.Address == shardAddress && request.Receipt != nil)
						} else if elapsed >= 0 && (request.Address == shardAddress || !test.isOnlyShardDown) {
							_ = ctxtime.Sleep(ctx, test.delay)
							return test.response, test.err
						}
						request.Address = serverAddress
						return s.serve(ctx, request, send)
					}
					for _, duration := range []time.Duration{time.Minute, outageTime + protocol.ComputePresentationWindow(&s.task.Policy)} {
						booted, err := meter.New(config)
						requireNoError(s.t, err)
						stop := booted.StartPresenting(s.t.Context(), func(attempt func()) { attempt() })
						s.runMeterFor(booted, duration)
						stop()
					}
					if !isPresented.Load() {
						s.t.Error("the meter has not presented its receipt to its shard within the window")
					}
				})
			})
		}
	}
}

// A key holder waits at the coordinator, and does not poll its shard.
func TestKeyHolderPresentsItsReceiptUntilTheRoundEnds(t *testing.T) {
	t.Parallel()
	getRecording(t).attested.resume(t, func(s *script) {
		var presentationCount atomic.Int64
		var hasRoundEnded atomic.Bool
		config := s.newConfig(s.listMembers(0, 1)[0])
		config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			if request.Receipt != nil {
				if presentationCount.Add(1); hasRoundEnded.Load() {
					return newResponse(&protocol.Announcement{Cursor: protocol.Cursor{Round: s.round.ID + 1}}), nil
				}
			}
			return s.serve(ctx, request, send)
		}
		booted, err := meter.New(config)
		requireNoError(s.t, err)
		defer booted.StartPresenting(s.t.Context(), func(attempt func()) { attempt() })()
		interval := protocol.ComputePresentationInterval(&s.task.Policy)
		time.AfterFunc(5*interval/2, func() { hasRoundEnded.Store(true) })
		if s.runMeterFor(booted, 10*interval); presentationCount.Load() != 4 {
			s.t.Errorf("the key holder has presented its receipt %d times, expected 1 at its start, 2 in the round and 1 after it", presentationCount.Load())
		}
	})
}
