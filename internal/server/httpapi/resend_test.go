package httpapi

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// New meters arrive at three times the capacity, so the listener stays full and its parked connections wait for their turn.
func TestResentUploadPassesAFullListener(t *testing.T) {
	const maxConnectionCount, maxActiveCount, serviceTime, resendCount = 128, 16, 400 * time.Millisecond, 20
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, maxConnectionCount)
		s.admission.pool.maxActiveCount = maxActiveCount
		s.route(protocol.RouteRecord, func(context.Context, *Call) error { time.Sleep(serviceTime); return nil })
		ctx, cancel := context.WithCancel(t.Context())
		var others sync.WaitGroup
		defer time.Sleep(time.Minute) // until the queued requests have ended
		defer others.Wait()
		defer cancel()
		request := client.Request{Route: protocol.RouteRecord, Arguments: []any{testRound}}
		for index := range 450 {
			session := s.newSession(t, nil)
			others.Go(func() {
				defer session.Close()
				time.Sleep(time.Duration(index) * serviceTime / (3 * maxActiveCount))
				_, _ = session.Send(ctx, request) // canceled at the end
			})
		}
		time.Sleep(3 * time.Second)
		resend := request
		resend.IsResend = true
		for range resendCount {
			session, start := s.newSession(t, nil), time.Now()
			if _, err := session.Send(ctx, resend); err != nil || time.Since(start) > 2*serviceTime {
				t.Errorf("error is %v after %v, expected an answer within %v", err, time.Since(start), 2*serviceTime)
			}
			session.Close()
		}
	})
}

func TestResendsTakeOnlyTheDescriptorsForDeferrals(t *testing.T) {
	const maxConnectionCount = 2 * RefusalShare
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, maxConnectionCount)
		s.route(protocol.RouteRecord, func(context.Context, *Call) error { return nil })
		for range 2 * maxConnectionCount {
			session := s.newSession(t, nil)
			go func() {
				_, _ = session.Try(t.Context(), client.Request{Route: protocol.RouteRecord, Arguments: []any{testRound}, IsResend: true})
			}()
			synctest.Wait()
		}
		if count := s.admission.CountConnections(); count != maxConnectionCount+2 {
			t.Errorf("the server has %d connections, expected %d", count, maxConnectionCount+2)
		}
		time.Sleep(time.Minute) // until the queued requests have ended
	})
}
