package coordinator

import (
	"context"
	"crypto/tls"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/control"
	"blindcohort/internal/ctxtime"
	"blindcohort/internal/identity"
	"blindcohort/internal/nettest"
	"blindcohort/internal/replica"
	"blindcohort/internal/wire"
)

// downloadSum fetches a sum of 500 KB from a replica that responds after responseDelay. It returns the elapsed time.
func downloadSum(t *testing.T, bytesPerSecond int, responseDelay time.Duration) (elapsed time.Duration, fetchErr error) {
	synctest.Test(t, func(t *testing.T) {
		issuer, err := authority.New()
		requireNoError(err)
		certificate, err := issuer.IssueServer("test")
		requireNoError(err)
		node, err := identity.ParseNode(certificate, issuer.Trust())
		requireNoError(err)
		link := &nettest.SlowLink{Network: nettest.NewNetwork(0), BytesPerSecond: bytesPerSecond}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if ctxtime.Sleep(request.Context(), responseDelay) == nil {
				_, _ = writer.Write(wire.Marshal(&control.Sum{Ciphertext: make([]byte, 500_000)}))
			}
		})}
		go func() { _ = server.Serve(tls.NewListener(link.Network, node.PublicTLS())) }()
		m := &monitor{peers: control.NewClient(issuer.Trust().ClientTLS(), link.Dial)}

		startTime := time.Now()
		_, fetchErr = fetchFromMajority(t.Context(), []replica.Member{{PeerAddress: "shard.invalid:1"}}, func(ctx context.Context, member replica.Member) (*control.Sum, error) {
			return downloadFromReplica(ctx, m, control.FormatShardGroup(0), member.PeerAddress, func(ctx context.Context, path control.Group) (*control.Sum, error) {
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
	if elapsed, err := downloadSum(t, 50_000, 0); err != nil || elapsed < 10*time.Second {
		t.Errorf("the error is %v after %v, expected the sum after about 10 s", err, elapsed)
	}
}

func TestFetchFromASilentReplicaTimesOutEarly(t *testing.T) {
	if elapsed, err := downloadSum(t, 1_000_000, time.Hour); !control.IsTimeout(err) || elapsed > pollTimeout*3/2 {
		t.Errorf("the error is %v after %v, expected a timeout after about %v", err, elapsed, pollTimeout)
	}
}

func TestKnownIssueSumOnAVerySlowLinkTimesOut(t *testing.T) {
	if elapsed, err := downloadSum(t, 12_500, 0); !control.IsTimeout(err) || elapsed < fetchTimeout {
		t.Errorf("the error is %v after %v, expected the known timeout after %v", err, elapsed, fetchTimeout)
	}
}
