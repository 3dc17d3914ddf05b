package coordinator

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/tests/nettest"
)

const testSumSize, fastLinkRate = 500_000, 100_000_000

// sumReplica models a shard's replica and its link to the coordinator's leader.
type sumReplica struct {
	bytesPerSecond int // 0 makes the replica silent
	isRestarting   bool
	stallOffset    int // unless 0, no later byte of a response arrives
	hasWrongBytes  bool
}

// sumFixture is a leader in the seal, with HTTP connections to modeled replicas, in virtual time.
type sumFixture struct {
	*driver
	sum               []byte
	members           []replica.Member
	networks          []*nettest.Network
	rangeRequestCount atomic.Int64
	directiveCount    atomic.Int64
}

func runSumFixture(t *testing.T, replicas []sumReplica, run func(*testing.T, *sumFixture)) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.GetTrust())
		requireNoError(err)
		links := map[string]*nettest.SlowLink{}
		peers := control.NewClient(issuer.GetTrust().NewClientTLS(), func(ctx context.Context, address string) (net.Conn, error) {
			if links[address].BytesPerSecond == 0 {
				return nil, ctxtime.Sleep(ctx, time.Hour)
			}
			return links[address].Dial(ctx, address)
		})
		f := &sumFixture{sum: make([]byte, testSumSize)}
		f.driver = &driver{Service: NewService(identity.PublicKey{}, peers, slog.New(slog.DiscardHandler)), monitor: &monitor{peers: peers}}
		_, _ = rand.NewChaCha8([32]byte{}).Read(f.sum)
		for index, model := range replicas {
			member, network := replica.Member{ID: uint64(index), PeerAddress: fmt.Sprintf("shard.invalid:%d", index+1)}, nettest.NewNetwork(0)
			f.members, f.networks = append(f.members, member), append(f.networks, network)
			links[member.PeerAddress] = &nettest.SlowLink{Network: network, BytesPerSecond: model.bytesPerSecond}
			server := &http.Server{Handler: f.newHandler(model), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)}
			go func() { _ = server.Serve(tls.NewListener(network, node.NewPublicTLS())) }()
			defer func() { _ = server.Close() }()
		}
		state := newOpenState()
		state.shards[0], state.round.phase = f.members, protocol.PhaseSeal
		f.publishState(state)
		run(t, f)
		peers.Close()
		time.Sleep(2 * time.Minute) // lets the connections close
	})
}

func (f *sumFixture) newHandler(model sumReplica) http.Handler {
	mux := http.NewServeMux()
	route := httpapi.NewRouter(mux)
	route(control.RouteRelay, func(ctx context.Context, call *httpapi.Call) error {
		return call.RelayToMember(ctx, f.peers, control.FormatShardGroup(0), f.members)
	})
	route(control.RouteDirective, func(ctx context.Context, call *httpapi.Call) error {
		err := call.ReadMessage(ctx, control.MaxMessageSize, new(control.Directive))
		if err == nil {
			f.directiveCount.Add(1)
		}
		return err
	})
	route(control.RouteSum, func(_ context.Context, call *httpapi.Call) error {
		if model.isRestarting {
			return protocol.Errorf(protocol.Unavailable, "restarting")
		}
		return call.WriteMessage(new(control.NewDescriptor(f.sum)))
	})
	mux.HandleFunc(control.RouteSummaryRange.FormatPattern(), func(writer http.ResponseWriter, request *http.Request) {
		var offset, size int
		_, err := fmt.Sscan(request.PathValue("offset")+" "+request.PathValue("size"), &offset, &size)
		requireNoError(err)
		f.rangeRequestCount.Add(1)
		writer.Header().Set("Content-Length", fmt.Sprint(size))
		switch body := f.sum[offset : offset+size]; {
		case model.hasWrongBytes:
			_, _ = writer.Write(make([]byte, size))
		case model.stallOffset != 0 && size > model.stallOffset:
			_, _ = writer.Write(body[:model.stallOffset])
			<-request.Context().Done()
		default:
			_, _ = writer.Write(body)
		}
	})
	return mux
}

func (f *sumFixture) countBytes() (byteCount int64) {
	for _, network := range f.networks {
		byteCount += network.CountBytes()
	}
	return byteCount
}

func TestSumIsTransferredOnceOverDegradedLinks(t *testing.T) {
	fast, slow := sumReplica{bytesPerSecond: fastLinkRate}, sumReplica{bytesPerSecond: 24_000}
	stalling := sumReplica{bytesPerSecond: fastLinkRate, stallOffset: 12*blockSize + 4096}
	for name, test := range map[string]struct {
		replicas        []sumReplica
		maxTime         time.Duration
		maxRequestCount int64
	}{
		"healthy links":                     {[]sumReplica{fast, fast, fast}, hedgeDelay, 1},
		"a silent replica":                  {[]sumReplica{{}, fast, fast}, hedgeDelay, 1},
		"a sum takes 100 s":                 {[]sumReplica{{bytesPerSecond: 5_000}}, 105 * time.Second, 1},
		"a sum takes 21 s on each link":     {[]sumReplica{slow, slow, slow}, 10 * time.Second, 12},
		"one is slow and one restarts":      {[]sumReplica{fast, {bytesPerSecond: fastLinkRate, isRestarting: true}, slow}, time.Second, 1},
		"the first to answer stalls":        {[]sumReplica{stalling, {bytesPerSecond: fastLinkRate / 2}, {}}, time.Second, 8},
		"every response stalls and resumes": {[]sumReplica{stalling}, 12 * time.Second, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runSumFixture(t, test.replicas, func(t *testing.T, f *sumFixture) {
				ctx, cancel := context.WithTimeout(t.Context(), test.maxTime)
				defer cancel()
				var target download
				for computationCount := 0; computationCount < 2; {
					encoding, err := f.fetchSummary(ctx, f.getState(), control.RouteSum, 0, &target)
					if bytes.Equal(encoding, f.sum) {
						computationCount++
					} else if err == nil || ctx.Err() != nil {
						t.Errorf("the error is %v, expected the sum within %v", err, test.maxTime)
						return
					}
				}
				if f.countBytes() > testSumSize*3/2 || f.rangeRequestCount.Load() > test.maxRequestCount {
					t.Errorf("%d requests transferred %d bytes, expected at most %d requests for one copy", f.rangeRequestCount.Load(), f.countBytes(), test.maxRequestCount)
				}
			})
		})
	}
}

func TestFetchFromASilentReplicaTimesOutEarly(t *testing.T) {
	runSumFixture(t, []sumReplica{{}}, func(t *testing.T, f *sumFixture) {
		startTime := time.Now()
		if _, err := f.fetchSummary(t.Context(), f.getState(), control.RouteSum, 0, new(download)); !control.IsTimeout(err) || time.Since(startTime) > pollTimeout*3/2 {
			t.Errorf("the error is %v after %v, expected a timeout after about %v", err, time.Since(startTime), pollTimeout)
		}
	})
}

func TestRelayStreamsASlowSum(t *testing.T) {
	runSumFixture(t, []sumReplica{{bytesPerSecond: fastLinkRate}, {bytesPerSecond: 12_500}}, func(t *testing.T, f *sumFixture) {
		relay := f.peers.NewGroup(f.members[0].PeerAddress).RelayTo(1)
		if encoding, err := new(download).fetchEncoding(t.Context(), control.NewDescriptor(f.sum), []rangeSource{relay}); !bytes.Equal(encoding, f.sum) {
			t.Errorf("the error is %v, expected the sum", err)
		}
	})
}

func TestWrongBytesAreFetchedAgainFromAnotherReplica(t *testing.T) {
	runSumFixture(t, []sumReplica{{bytesPerSecond: fastLinkRate, hasWrongBytes: true}, {bytesPerSecond: fastLinkRate / 10}, {}}, func(t *testing.T, f *sumFixture) {
		var target download
		if _, err := f.fetchSummary(t.Context(), f.getState(), control.RouteSum, 0, &target); !errors.Is(err, errWrongDigest) {
			t.Errorf("the error is %v, expected errWrongDigest", err)
		}
		if encoding, err := f.fetchSummary(t.Context(), f.getState(), control.RouteSum, 0, &target); !bytes.Equal(encoding, f.sum) {
			t.Errorf("the error of the retry is %v, expected the sum", err)
		}
		target.encoding[blockSize] ^= 1
		if _, err := f.fetchSummary(t.Context(), f.getState(), control.RouteSum, 0, &target); !errors.Is(err, errWrongDigest) {
			t.Errorf("the error after a memory fault is %v, expected errWrongDigest", err)
		}
	})
}

func TestPendingFetchIsReportedAndEndsWithItsRound(t *testing.T) {
	runSumFixture(t, []sumReplica{{bytesPerSecond: 12_500}}, func(t *testing.T, f *sumFixture) {
		for _, expected := range []string{"a majority's sum from shard-0: its replicas have not answered yet", "of 500000 bytes have arrived"} {
			observed, startTime := new(observations), time.Now()
			if f.fetch(t.Context(), f.getState(), fetchSums, observed); !strings.HasSuffix(observed.blockingReason, expected) || time.Since(startTime) > pollInterval {
				t.Errorf("the blocking reason is %q after %v, expected %q within %v", observed.blockingReason, time.Since(startTime), expected, pollInterval)
			}
			time.Sleep(5 * time.Second)
		}
		next, endTime := *f.getState(), time.Now()
		next.bundle.Version++
		f.publishState(&next)
		if f.monitor.tasks.Wait(); time.Since(endTime) > time.Second {
			t.Errorf("the fetch ended %v after its round, expected at most 1 s", time.Since(endTime))
		}
	})
}
