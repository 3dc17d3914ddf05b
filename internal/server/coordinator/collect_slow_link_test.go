package coordinator

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
	"blindcohort/internal/tests/nettest"
)

// downloadSum fetches a sum of 500 KB from a replica that responds after responseDelay. It returns the elapsed time.
func downloadSum(t *testing.T, bytesPerSecond int, responseDelay time.Duration, isRelayed bool) (elapsed time.Duration, fetchErr error) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.Trust())
		requireNoError(err)
		link := &nettest.SlowLink{Network: nettest.NewNetwork(0), BytesPerSecond: bytesPerSecond}
		m := &monitor{peers: control.NewClient(issuer.Trust().ClientTLS(), link.Dial)}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if _, path, isRelay := strings.Cut(request.URL.Path, "/relay/1/"); isRelay {
				if response, err := m.peers.Forward(request.Context(), request.Method, request.Host, path, nil); err == nil {
					_, _ = writer.Write(response)
				}
			} else if ctxtime.Sleep(request.Context(), responseDelay) == nil {
				_, _ = writer.Write(wire.Marshal(&control.Sum{Ciphertext: make([]byte, 500_000)}))
			}
		})}
		go func() { _ = server.Serve(tls.NewListener(link.Network, node.PublicTLS())) }()

		startTime := time.Now()
		_, fetchErr = fetchFromMajority(t.Context(), []replica.Member{{PeerAddress: "shard.invalid:1"}}, func(ctx context.Context, member replica.Member) (*control.Sum, error) {
			return downloadFromReplica(ctx, m, control.FormatShardGroup(0), member.PeerAddress, func(ctx context.Context, path control.Group) (*control.Sum, error) {
				if isRelayed {
					path = path.RelayTo(1)
				}
				return path.GetSum(ctx, 1)
			})
		})
		elapsed = time.Since(startTime)
		m.peers.Close()
		time.Sleep(time.Minute) // lets the connection close
		_ = server.Close()
	})
	return elapsed, fetchErr
}

func TestSumIsFetchedOverASlowLink(t *testing.T) {
	if elapsed, err := downloadSum(t, 50_000, 0, false); err != nil || elapsed < 10*time.Second {
		t.Errorf("the error is %v after %v, expected the sum after about 10 s", err, elapsed)
	}
}

func TestFetchFromASilentReplicaTimesOutEarly(t *testing.T) {
	if elapsed, err := downloadSum(t, 1_000_000, time.Hour, false); !control.IsTimeout(err) || elapsed > pollTimeout*3/2 {
		t.Errorf("the error is %v after %v, expected a timeout after about %v", err, elapsed, pollTimeout)
	}
}

func TestKnownIssueSumOnAVerySlowLinkTimesOut(t *testing.T) {
	if elapsed, err := downloadSum(t, 12_500, 0, false); !control.IsTimeout(err) || elapsed < fetchTimeout {
		t.Errorf("the error is %v after %v, expected the known timeout after %v", err, elapsed, fetchTimeout)
	}
}

func TestKnownIssueSlowRelayedSumTimesOut(t *testing.T) {
	if elapsed, err := downloadSum(t, 100_000, 0, true); !control.IsTimeout(err) || elapsed > pollTimeout*3/2 {
		t.Errorf("the error is %v after %v, expected the known timeout after about %v", err, elapsed, pollTimeout)
	}
}

const slowSumDuration = 21 * time.Second

// slowReplicaShard has three replicas. The transfers of replica 2 share a link that needs slowSumDuration for one sum.
type slowReplicaShard struct {
	link         chan struct{} // a semaphore of capacity 1
	isRestarting atomic.Bool   // replica 1 refuses the next request
}

func (s *slowReplicaShard) fetchSum(ctx context.Context) error {
	_, err := fetchFromMajority(ctx, []replica.Member{{ID: 0}, {ID: 1}, {ID: 2}}, func(ctx context.Context, member replica.Member) (*control.Sum, error) {
		if member.ID == 1 && s.isRestarting.Swap(false) {
			return nil, errors.New("connection refused")
		}
		for remaining := slowSumDuration; member.ID == 2 && remaining > 0 && ctx.Err() == nil; remaining -= time.Second {
			s.link <- struct{}{}
			time.Sleep(time.Second)
			<-s.link
		}
		return new(control.Sum), ctx.Err()
	})
	return err
}

func TestKnownIssueSlowReplicaDelaysTheRetryOfAFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard, startTime := &slowReplicaShard{link: make(chan struct{}, 1)}, time.Now()
		shard.isRestarting.Store(true)
		if err := shard.fetchSum(t.Context()); err != nil || time.Since(startTime) != slowSumDuration {
			t.Errorf("the error is %v after %v, expected the sum after the known delay of %v", err, time.Since(startTime), slowSumDuration)
		}
	})
}

func TestKnownIssueUncanceledTransferDelaysTheNextFetch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shard := &slowReplicaShard{link: make(chan struct{}, 1)}
		requireNoError(shard.fetchSum(t.Context()))
		shard.isRestarting.Store(true)
		if err := shard.fetchSum(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the error is %v, expected the known timeout", err)
		}
		time.Sleep(fetchTimeout) // lets the first transfer end
	})
}
