package httpapi

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

var (
	roundRequest = client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{testRound + 1, protocol.PhaseIdle}, Wait: time.Hour}
	keyRequest   = client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{testRound, protocol.PhaseUpload}, Wait: 3 * time.Second}
)

func TestOverloadedServerDefersInsteadOfHolding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := startTestServer(t, 100), time.Now()
		var held sync.WaitGroup
		for range 75 {
			session := s.newSession(t, nil)
			held.Go(func() {
				if _, err := session.Try(t.Context(), roundRequest); err != nil || time.Since(start) != protocol.MaxWait {
					t.Errorf("a held request ended with %v after %v, expected success after %v", err, time.Since(start), protocol.MaxWait)
				}
			})
		}
		synctest.Wait()
		var refusal client.Response
		_, _ = s.newSession(t, func(ctx context.Context, request *client.Request, send client.Sender) (_ client.Response, err error) {
			refusal, err = send(ctx, request)
			return refusal, err
		}).Try(t.Context(), roundRequest)
		if synctest.Wait(); refusal.Status != http.StatusTooManyRequests || refusal.RetryAfter == 0 || refusal.ReturnDelay == 0 ||
			time.Since(start) > 0 || s.admission.CountConnections() != 75 {
			t.Errorf("the response is %+v after %v with %d connections, expected 429 with a return time at once, and a disconnection",
				refusal, time.Since(start), s.admission.CountConnections())
		}
		held.Wait()
	})
}

// The key appears after 10 s. The server then serves 10 meters at once, for longer than their timeouts.
func TestParkedMetersResumeInTurnOnTheirConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const meterCount, activeCount, serviceTime = 200, 10, time.Second
		s := startTestServer(t, 1000)
		s.admission.pool.maxActiveCount = activeCount
		var (
			meters       sync.WaitGroup
			servingCount atomic.Int64
		)
		s.route(protocol.RouteCheckIn, func(context.Context, *Call) error {
			defer servingCount.Add(-1)
			if count := servingCount.Add(1); count > activeCount {
				t.Errorf("%d meters are served at once, expected at most %d", count, activeCount)
			}
			time.Sleep(serviceTime)
			return nil
		})
		for range meterCount {
			session := s.newSession(t, nil)
			meters.Go(func() {
				defer session.Close()
				for _, request := range []client.Request{keyRequest, checkInRequest} {
					if _, err := session.Try(t.Context(), request); err != nil {
						t.Error(err)
					}
				}
			})
			synctest.Wait()
		}
		time.Sleep(10 * time.Second)
		start := time.Now()
		s.publishPhase(protocol.PhaseUpload)
		if synctest.Wait(); s.getStatus().DeferredCount != meterCount-activeCount {
			t.Errorf("%d meters count as deferred, expected %d", s.getStatus().DeferredCount, meterCount-activeCount)
		}
		meters.Wait()
		if synctest.Wait(); time.Since(start) != meterCount/activeCount*serviceTime || s.handshakeCount.Load() != meterCount ||
			s.admission.CountRequests() != 2*meterCount || s.admission.CountConnections() != 0 {
			t.Errorf("the meters took %v, %d handshakes and %d requests, and left %d connections",
				time.Since(start), s.handshakeCount.Load(), s.admission.CountRequests(), s.admission.CountConnections())
		}
	})
}

func TestParkedRequestEndsWithItsReplicaOrItsClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := s.newSession(t, nil).Try(ctx, keyRequest); err == nil {
			t.Fatal("the request was not held")
		}
		if time.Sleep(2 * keyRequest.Wait); s.admission.CountConnections() != 0 || s.getStatus().WaitingCount != 0 {
			t.Errorf("%d connections are open and %d meters wait after the client has left", s.admission.CountConnections(), s.getStatus().WaitingCount)
		}
		start := time.Now()
		time.AfterFunc(time.Second, s.stopServing)
		if _, err := s.newSession(t, nil).Try(t.Context(), keyRequest); protocol.GetCode(err) != protocol.Unavailable || time.Since(start) != time.Second {
			t.Errorf("the request ended with %v after %v, expected status 503 after 1s", err, time.Since(start))
		}
	})
}

// Each meter trains for longer than a connection may be idle before it is replaced.
func TestMetersBeyondTheActiveLimitNeedOneConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const meterCount, activeCount, trainingTime = 100, 10, 3 * minIdleTime
		s, start := startTestServer(t, 1000), time.Now()
		s.admission.pool.maxActiveCount = activeCount
		s.route(protocol.RouteCheckIn, func(context.Context, *Call) error { return nil })
		var meters sync.WaitGroup
		for range meterCount {
			session := s.newSession(t, nil)
			meters.Go(func() {
				defer session.Close()
				_, bundleErr := session.Try(t.Context(), bundleRequest)
				time.Sleep(trainingTime)
				if _, err := session.Try(t.Context(), checkInRequest); bundleErr != nil || err != nil {
					t.Errorf("the requests ended with %v and %v", bundleErr, err)
				}
			})
		}
		meters.Wait()
		maxTime := trainingTime + meterCount/activeCount*parkingDelay
		if synctest.Wait(); time.Since(start) > maxTime || s.handshakeCount.Load() != meterCount || s.admission.CountRequests() != 2*meterCount ||
			s.admission.CountConnections() != 0 {
			t.Errorf("the meters took %v, %d handshakes and %d requests, and left %d connections",
				time.Since(start), s.handshakeCount.Load(), s.admission.CountRequests(), s.admission.CountConnections())
		}
	})
}

func TestParkedIdleConnectionIsClosedAfterItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		_, err := s.newSession(t, nil).Try(t.Context(), bundleRequest)
		requireNoError(t, err)
		if time.Sleep(2*parkingDelay + maxIdleTime); s.admission.CountConnections() != 0 {
			t.Error("the idle connection is still open")
		}
	})
}
