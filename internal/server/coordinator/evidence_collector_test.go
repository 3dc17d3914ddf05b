package coordinator

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
	"blindcohort/internal/tests/nettest"
)

// followerLog is a log of which only the status is used.
type followerLog struct{ machine.Log }

func (followerLog) GetStatus() replica.Status { return replica.Status{Serving: true} }

// The shard's replica has 10 meters without the key and 20 with a record when it is killed.
func TestFollowerKeepsTheEvidenceOfAKilledReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.GetTrust())
		requireNoError(err)
		mux, network := http.NewServeMux(), nettest.NewNetwork(0)
		httpapi.NewRouter(mux)(control.RouteUploadEvidence, func(_ context.Context, call *httpapi.Call) error {
			return call.WriteMessage(&control.UploadEvidence{ProcessID: 1, Uptime: time.Second, Meters: append(newMeterEvidence(0, 10, 0, 0), newMeterEvidence(10, 20, isSigned, 0)...)})
		})
		server := &http.Server{Handler: mux}
		go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
		var isKilled atomic.Bool
		peers := control.NewClient(issuer.GetTrust().NewClientTLS(), func(ctx context.Context, address string) (net.Conn, error) {
			if isKilled.Load() {
				return nil, &net.OpError{Op: "dial", Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
			}
			return network.Dial(ctx, address)
		})
		s, state := NewService(identity.PublicKey{}, peers, slog.New(slog.DiscardHandler)), newOpenState()
		state.shards, state.round.shardCount = [][]replica.Member{{{PeerAddress: "shard.invalid:1"}}}, 1
		s.Attach(followerLog{})
		var tasks sync.WaitGroup
		ctx, cancel := context.WithCancel(t.Context())
		defer tasks.Wait()
		defer cancel()
		tasks.Go(func() { s.collectEvidence(ctx) })
		runPhase := func(phase protocol.Phase) {
			state.round.phase = phase
			s.state.Set(new(*state))
			time.Sleep(1100 * time.Millisecond)
		}
		runPhase(protocol.PhaseCertify)
		runPhase(protocol.PhaseUpload)
		isKilled.Store(true)
		_ = server.Close()
		time.Sleep(10 * time.Second)

		var shards shardTotals
		s.evidence.Load().addCounts(&shards, state, time.Now())
		if expected := (pendingCounts{silentCount: 20, pausedCount: 20}); shards.pending != expected {
			t.Errorf("the counts are %+v, expected %+v", shards.pending, expected)
		}
		if runPhase(protocol.PhaseSeal); s.evidence.Load() != nil {
			t.Error("the evidence outlasts the uploads")
		}
	})
}
