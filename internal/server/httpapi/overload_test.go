package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/tests/nettest"
)

var testRound = protocol.NewRoundID(1, 1)

// testServer is a publisher behind the admission control, on a network in memory.
type testServer struct {
	*DirectivePublisher
	availability                    context.Context
	stopServing                     context.CancelFunc
	admission                       *Admission
	route                           Router
	network                         *nettest.Network
	clientTLS                       *tls.Config
	handshakeCount, resumptionCount atomic.Int64
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startTestServer(t *testing.T, maxConnectionCount int) *testServer {
	network := nettest.NewNetwork(0)
	s := startTestServerOn(t, network, maxConnectionCount)
	s.network = network
	return s
}

func startTestServerOn(t testing.TB, socket net.Listener, maxConnectionCount int) *testServer {
	issuer, err := authority.New()
	requireNoError(t, err)
	certificate, err := issuer.IssueServer("test")
	requireNoError(t, err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	requireNoError(t, err)

	mux, config, logger := http.NewServeMux(), node.NewPublicTLS(), slog.New(slog.DiscardHandler)
	s := &testServer{DirectivePublisher: NewDirectivePublisher(), admission: NewAdmission(maxConnectionCount), clientTLS: issuer.GetTrust().NewMeterTLS()}
	s.availability, s.stopServing = context.WithCancel(t.Context())
	s.route = NewRouter(mux).Require(s.admission.CheckRate).RequireAvailable(s)
	s.Register(s.route)
	s.admission.SetPublisher(s.DirectivePublisher)
	s.publishPhase(protocol.PhaseCheckIn)
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if s.handshakeCount.Add(1); state.DidResume {
			s.resumptionCount.Add(1)
		}
		return nil
	}
	server := &http.Server{Handler: mux, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	listener := s.admission.NewListener(server, socket, config, logger)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return s
}

func (s *testServer) WatchAvailability() context.Context { return s.availability }

func (s *testServer) GetStatus() replica.Status { return replica.Status{} }

func (s *testServer) publishPhase(phase protocol.Phase) {
	s.Publish(&control.Directive{
		Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: phase}}, Bundle: make([]byte, 50<<10),
	})
}

func (s *testServer) newSession(t *testing.T, intercept client.Interceptor) *client.Session {
	session := client.New(client.Options{TLS: s.clientTLS, Dial: s.network.Dial, Intercept: intercept}).NewSession([]string{"replica.invalid:1"})
	t.Cleanup(session.Close)
	return session
}

func (s *testServer) getStatus() control.ReplicaStatus {
	status := control.ReplicaStatus{DeferredCount: s.admission.CountDeferred()}
	s.FillStatus(&status)
	return status
}

var (
	bundleRequest  = client.Request{Route: protocol.RouteBundle, Arguments: []any{0}}
	checkInRequest = client.Request{Route: protocol.RouteCheckIn, Arguments: []any{testRound}}
)

// The server has 40 connections and needs 400 ms per check-in, so it completes 100 meters a second.
func TestThroughputStaysFlatAtTenTimesCapacity(t *testing.T) {
	const maxConnectionCount, serviceTime, capacity = 40, 400 * time.Millisecond, 100
	measureThroughput := func(t *testing.T, arrivalRate int) float64 {
		const meterCount = 8 * capacity
		s := startTestServer(t, maxConnectionCount)
		s.route(protocol.RouteCheckIn, func(context.Context, *Call) error { time.Sleep(serviceTime); return nil })
		var (
			meters       sync.WaitGroup
			failureCount atomic.Int64
			start        = time.Now()
		)
		for index := range meterCount {
			session := s.newSession(t, func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				response, err := send(ctx, request)
				if err != nil {
					failureCount.Add(1)
				}
				return response, err
			})
			meters.Go(func() {
				defer session.Close()
				time.Sleep(time.Duration(index) * time.Second / time.Duration(arrivalRate))
				for _, request := range []client.Request{bundleRequest, checkInRequest} {
					if _, err := session.Send(t.Context(), request); err != nil {
						t.Error(err)
					}
				}
			})
		}
		meters.Wait()
		// A deferral must cost no handshake, and must not look like a failure of the replica.
		if handshakeCount, status := s.handshakeCount.Load(), s.getStatus(); handshakeCount != meterCount || failureCount.Load() > 0 ||
			status.BundleRequestCount != meterCount {
			t.Errorf("%d meters at %d a second caused %d handshakes, %d failed attempts and %d bundle requests",
				meterCount, arrivalRate, handshakeCount, failureCount.Load(), status.BundleRequestCount)
		}
		return meterCount / time.Since(start).Seconds()
	}
	var atCapacity, overloaded float64
	synctest.Test(t, func(t *testing.T) { atCapacity = measureThroughput(t, capacity) })
	synctest.Test(t, func(t *testing.T) { overloaded = measureThroughput(t, 10*capacity) })
	t.Logf("%.0f meters a second at capacity, and %.0f at ten times that", atCapacity, overloaded)
	if overloaded < 0.9*atCapacity {
		t.Errorf("the throughput fell from %.0f to %.0f meters a second", atCapacity, overloaded)
	}
}

// Most of the meters have no connection when the key appears.
func TestDeferredMetersReturnForTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxConnectionCount, meterCount = 40, 200
		s := startTestServer(t, maxConnectionCount)
		uploading := protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}
		var checkedIn, meters sync.WaitGroup
		s.route(protocol.RouteCheckIn, func(_ context.Context, call *Call) error {
			s.DeferIfOverloaded(call, uploading)
			return nil
		})
		for range meterCount {
			session := s.newSession(t, nil)
			checkedIn.Add(1)
			meters.Go(func() {
				defer session.Close()
				_, checkInErr := session.Send(t.Context(), checkInRequest)
				checkedIn.Done()
				var announcement protocol.Announcement
				request := client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{uploading.Round, uploading.Phase}}
				if err := errors.Join(checkInErr, session.WaitForReturnTime(t.Context(), nil),
					session.Poll(t.Context(), request, &announcement, func() bool { return announcement.Cursor == uploading })); err != nil {
					t.Error(err)
				}
			})
		}
		checkedIn.Wait()
		time.Sleep(3 * time.Second)
		s.publishPhase(protocol.PhaseUpload)
		if count := s.getStatus().DeferredCount; count == 0 {
			t.Errorf("the status counts no deferred meter, expected about %d", meterCount-maxConnectionCount*3/4)
		}
		meters.Wait()
		if fullCount := s.handshakeCount.Load() - s.resumptionCount.Load(); fullCount != meterCount || s.resumptionCount.Load() > 3*meterCount {
			t.Errorf("%d handshakes were full and %d resumed, expected one and at most three per meter", fullCount, s.resumptionCount.Load())
		}
	})
}

func TestIdleConnectionMakesRoomAtTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 1)
		_, err := s.newSession(t, nil).Send(t.Context(), bundleRequest)
		requireNoError(t, err)
		start, second := time.Now(), s.newSession(t, nil)
		if _, err := second.Try(t.Context(), bundleRequest); protocol.GetCode(err) != protocol.Overloaded {
			t.Errorf("the second connection ended with %v, expected a deferral", err)
		}
		_, err = second.Send(t.Context(), bundleRequest)
		if elapsed := time.Since(start); err != nil || elapsed < minIdleTime/2 {
			t.Errorf("the second meter ended with %v after %v, expected success after about %v", err, elapsed, minIdleTime)
		}
	})
}
