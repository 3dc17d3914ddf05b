// Package shardtest runs the replicas of one shard on a log that commits at once, and serves their HTTP
// routes without a network. A stand-in for the coordinator exchanges checkpoints with it.
package shardtest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/server/shard"
)

// ReplicaCount is the size of a [Group].
const ReplicaCount = 3

// SpillingReplicaIndex is the replica that has no upload buffer, and so keeps every transfer on disk.
const SpillingReplicaIndex = ReplicaCount - 1

// Group is shard 0.
type Group struct {
	t             testing.TB
	authority     identity.PublicKey
	receiptSigner *identity.Signer
	log           log
	muxes         [ReplicaCount]*http.ServeMux
	stops         [ReplicaCount]func()

	// Publication is sent with every directive.
	Publication control.Publication

	// StopCoordinator leaves the exchange of checkpoints to the test.
	StopCoordinator  func()
	coordinatorMutex sync.Mutex
	round            protocol.RoundID
	checkpoint       control.Checkpoint // the stored one of round
}

// log applies each entry to every replica before it returns.
type log struct {
	mutex     sync.Mutex
	entries   [][]byte
	services  [ReplicaCount]*shard.Service
	intercept func(entry []byte) error
	changed   chan struct{} // has an element if an entry was applied since the last receive
}

func (l *log) Propose(_ context.Context, parts ...[]byte) (verdict error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entry := slices.Concat(parts...)
	if l.intercept != nil {
		if err := l.intercept(entry); err != nil {
			return err
		}
	}
	if err := l.services[0].GetStateMachine().CheckCommand(entry); err != nil {
		return err
	}
	l.entries = append(l.entries, entry)
	for _, service := range l.services {
		verdict = service.GetStateMachine().Apply(entry)
	}
	select {
	case l.changed <- struct{}{}:
	default:
	}
	return verdict
}

func (*log) Barrier(context.Context) error { return nil }

func (*log) RequestSnapshot()  {}
func (*log) AdvanceWatermark() {}

func (*log) GetStatus() replica.Status { return replica.Status{Serving: true} }

// NewGroup returns a shard that has no directive yet.
func NewGroup(t testing.TB, authority identity.PublicKey, receiptSigner *identity.Signer) *Group {
	g := &Group{t: t, authority: authority, receiptSigner: receiptSigner, log: log{changed: make(chan struct{}, 1)}}
	for index := range ReplicaCount {
		g.RestartReplica(index)
	}
	g.StopCoordinator = start(t, g.runCoordinator)
	t.Cleanup(func() {
		g.StopCoordinator()
		for _, stop := range g.stops {
			stop()
		}
	})
	return g
}

// start runs work in a goroutine until stop is called.
func start(t testing.TB, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	task.Go(func() { work(ctx) })
	return func() { cancel(); task.Wait() }
}

// runCoordinator stores and returns a checkpoint whenever the shard has more uploads than the stored one.
func (g *Group) runCoordinator(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.log.changed:
		}
		g.coordinatorMutex.Lock()
		isOutdated := g.GetStatus(0).ReceiptCount > g.checkpoint.CountReceipts()
		g.coordinatorMutex.Unlock()
		for isOutdated && ctx.Err() == nil {
			isOutdated = g.ExchangeCheckpoint(1)
		}
	}
}

// ExchangeCheckpoint sends the stored checkpoint to a replica, stores the one in its answer, and reports
// whether that has further uploads.
func (g *Group) ExchangeCheckpoint(index int) (isChanged bool) {
	g.coordinatorMutex.Lock()
	round, previous := g.round, wire.Marshal(&control.StoredCheckpoint{Checkpoint: g.checkpoint})
	g.coordinatorMutex.Unlock()
	var comparison control.Comparison
	body, err := g.SendRequest(index, client.Request{Route: control.RouteCheckpoint, Arguments: []any{round}, Body: [][]byte{previous}})
	if err = cmp.Or(err, wire.Unmarshal(body, &comparison)); err != nil && g.t.Context().Err() == nil {
		g.t.Errorf("checkpoint of round %v: %v", round, err)
	}
	g.coordinatorMutex.Lock()
	defer g.coordinatorMutex.Unlock()
	if err != nil || g.round != round {
		return false
	}
	isChanged = comparison.Current.CountReceiptsAbsentFrom(&g.checkpoint) > 0
	g.checkpoint = comparison.Current
	return isChanged
}

// RestartReplica replaces a replica with one that has only the log. No request may be running.
func (g *Group) RestartReplica(index int) {
	uploadBufferSize := 16 << 20
	if index == SpillingReplicaIndex {
		uploadBufferSize = 0
	}
	service := shard.NewService(0, g.authority, g.receiptSigner, uploadBufferSize, g.t.TempDir(), slog.New(slog.DiscardHandler))
	service.Attach(&g.log)
	if stop := g.stops[index]; stop != nil {
		stop()
	}
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	for _, entry := range g.log.entries {
		_ = service.GetStateMachine().Apply(entry) // the verdict was delivered when the entry was new
	}
	g.log.services[index], g.muxes[index] = service, http.NewServeMux()
	router := httpapi.NewRouter(g.muxes[index])
	service.Register(httpapi.Routers{Public: router.Require(service.GetPublisher().CheckReceipt), Server: router})
	g.stops[index] = start(g.t, service.Run)
}

// RestartWithReceiptKey is [Group.RestartReplica] with another receipt key, which later restarts of any replica also use.
func (g *Group) RestartWithReceiptKey(index int, receiptSigner *identity.Signer) {
	g.receiptSigner = receiptSigner
	g.RestartReplica(index)
}

// RestartProcesses restarts every replica.
func (g *Group) RestartProcesses() {
	for index := range ReplicaCount {
		g.RestartReplica(index)
	}
}

// GetService returns a replica.
func (g *Group) GetService(index int) *shard.Service {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return g.log.services[index]
}

// GetHandler returns a replica's routes.
func (g *Group) GetHandler(index int) http.Handler {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return g.muxes[index]
}

// InterceptEntries passes every later proposal to intercept, which may edit it. An error discards it.
func (g *Group) InterceptEntries(intercept func(entry []byte) error) {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	g.log.intercept = intercept
}

// GetLog returns the log that every replica is attached to.
func (g *Group) GetLog() machine.Log { return &g.log }

// GetEntries returns the log.
func (g *Group) GetEntries() [][]byte {
	g.log.mutex.Lock()
	defer g.log.mutex.Unlock()
	return g.log.entries
}

// GetStatus returns the shard's part of a replica's status.
func (g *Group) GetStatus(index int) (status control.ReplicaStatus) {
	g.GetService(index).FillStatus(&status)
	return status
}

// finalRecorder ignores interim responses.
type finalRecorder struct{ *httptest.ResponseRecorder }

func (r finalRecorder) WriteHeader(status int) {
	if status >= http.StatusOK {
		r.ResponseRecorder.WriteHeader(status)
	}
}

// ServeRequest returns a replica's response. The replica receives only the first bodySize bytes of the
// body, or all if bodySize is negative.
func (g *Group) ServeRequest(index int, request *client.Request, bodySize int) client.Response {
	method, path := request.Route.Expand(request.Arguments...)
	body, recorder := slices.Concat(request.Body...), finalRecorder{httptest.NewRecorder()}
	if bodySize < 0 {
		bodySize = len(body)
	}
	received := httptest.NewRequestWithContext(g.t.Context(), method, path, bytes.NewReader(body[:bodySize]))
	received.ContentLength = int64(len(body))
	if request.Receipt != nil {
		received.Header.Set(protocol.ReceiptHeader, protocol.FormatReceiptHeader(request.Receipt))
	}
	g.GetHandler(index).ServeHTTP(recorder, received)
	response := client.Response{Status: recorder.Code, Body: recorder.Body.Bytes()}
	_, _ = hex.Decode(response.ReplicaNonce[:], []byte(recorder.Header().Get(protocol.NonceHeader))) // absent: zero
	return response
}

// SendRequest returns the body of a replica's response, or its refusal as a [protocol.Error].
func (g *Group) SendRequest(index int, request client.Request) ([]byte, error) {
	response := g.ServeRequest(index, &request, -1)
	if response.Status != http.StatusOK {
		return nil, protocol.Errorf(protocol.Code(response.Status), "%s", response.Body)
	}
	return response.Body, nil
}

// PostMessage fails the test unless replica 0 accepts message.
func (g *Group) PostMessage(route protocol.Route, message wire.Message, arguments ...any) {
	g.t.Helper()
	if _, err := g.SendRequest(0, client.Request{Route: route, Arguments: arguments, Body: [][]byte{wire.Marshal(message)}}); err != nil {
		g.t.Fatalf("%s: %v", route, err)
	}
}

// EnterPhase sends the directive for a phase of round. key is used from the upload phase on.
func (g *Group) EnterPhase(round *protocol.Round, phase protocol.Phase, key *protocol.RoundKey) {
	g.t.Helper()
	g.coordinatorMutex.Lock()
	if round.ID != g.round {
		g.round, g.checkpoint = round.ID, control.Checkpoint{}
	}
	g.coordinatorMutex.Unlock()
	g.PostMessage(control.RouteDirective, &control.Directive{
		Revision: uint64(len(g.GetEntries()) + 1), Task: wire.Marshal(round.Task), RoundKey: wire.Marshal(key),
		Announcement: protocol.Announcement{
			Cursor: protocol.Cursor{Round: round.ID, Phase: phase}, RangeCount: 1, BundleDigest: protocol.HashEncodedBundle(nil),
			Directory: protocol.Directory{Coordinator: []string{"coordinator.invalid:1"}, Shards: [][]string{{"shard.invalid:1"}}},
		},
		Publication: g.Publication,
	})
}

// ListFaults returns the faults that any replica reports.
func (g *Group) ListFaults() (all control.MeterFaults) {
	g.t.Helper()
	for index := range ReplicaCount {
		var faults control.MeterFaults
		body, err := g.SendRequest(index, client.Request{Route: control.RouteFaults})
		if err != nil || wire.Unmarshal(body, &faults) != nil {
			g.t.Fatalf("faults of replica %d are %x, with error %v", index, body, err)
		}
		all, _ = all.Merge(faults...)
	}
	return all
}
