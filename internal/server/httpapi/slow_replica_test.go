package httpapi

import (
	"context"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

func TestMeterLeavesASlowReplica(t *testing.T) {
	const queueTime = 100 * time.Second
	holdRequest := func(ctx context.Context, call *Call, _ time.Duration) error {
		return call.SignalDuring(protocol.QueueSignalInterval, func() error { return ctxtime.Sleep(ctx, queueTime) })
	}
	deferRequest := func(_ context.Context, _ *Call, age time.Duration) error {
		if age >= 2*queueTime {
			return nil
		}
		return protocol.NewDeferral(20*time.Second, "too many uploads are waiting")
	}
	for name, test := range map[string]struct {
		serveSlowly         func(context.Context, *Call, time.Duration) error
		areAllSlow          bool
		wait, sendTime      time.Duration
		expectedTime        time.Duration
		expectedSwitchCount int
	}{
		"a queue":                      {serveSlowly: holdRequest, expectedTime: 36 * time.Second, expectedSwitchCount: 1},
		"deferrals":                    {serveSlowly: deferRequest, expectedTime: 40 * time.Second, expectedSwitchCount: 1},
		"a queue on every replica":     {serveSlowly: holdRequest, areAllSlow: true, expectedTime: (36+66)*time.Second + queueTime, expectedSwitchCount: 2},
		"deferrals on every replica":   {serveSlowly: deferRequest, areAllSlow: true, expectedTime: 2 * queueTime, expectedSwitchCount: 2},
		"a held poll":                  {serveSlowly: holdRequest, wait: time.Second, expectedTime: queueTime},
		"a deferred poll":              {serveSlowly: deferRequest, wait: time.Second, expectedTime: 2 * queueTime},
		"a link as slow as that queue": {serveSlowly: holdRequest, sendTime: queueTime, expectedTime: 2 * queueTime},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const slowAddress = "replica.invalid:1"
				s, start, bodySize := startTestServer(t, 100), time.Now(), int(test.sendTime/time.Second)
				s.route(protocol.RouteCheckIn, func(ctx context.Context, call *Call) error {
					if _, err := call.ReadBody(ctx, make([]byte, bodySize)); err != nil || call.request.Host != slowAddress && !test.areAllSlow {
						return err
					}
					return test.serveSlowly(ctx, call, time.Since(start))
				})
				var addresses []string
				session := s.newSession(t, func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
					addresses = append(addresses, request.Address)
					return send(ctx, request)
				})
				session.SetAddresses([]string{slowAddress, "replica.invalid:2"})
				_, err := session.Send(t.Context(), client.Request{Route: protocol.RouteCheckIn, Arguments: []any{testRound}, Wait: test.wait, Stream: newSlowStream(bodySize)})
				elapsed, switchCount := time.Since(start).Round(time.Second), len(slices.Compact(addresses))-1
				if err != nil || elapsed != test.expectedTime || switchCount != test.expectedSwitchCount {
					t.Errorf("the request ended with %v after %v and %d switches, expected %v and %d", err, elapsed, switchCount, test.expectedTime, test.expectedSwitchCount)
				}
			})
		})
	}
}

// newSlowStream returns a body of size bytes, which sends one per second.
func newSlowStream(size int) *client.Stream {
	return &client.Stream{Size: size, WriteTo: func(_ context.Context, writer io.Writer) (err error) {
		for index := 0; index < size && err == nil; index++ {
			time.Sleep(time.Second)
			_, err = writer.Write([]byte{0})
		}
		return err
	}}
}
