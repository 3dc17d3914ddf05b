package audit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/nettest"
)

// newSlowLinkAuditor returns an auditor that reaches handler at every address, at 24 kbit/s.
func newSlowLinkAuditor(t *testing.T, handler http.HandlerFunc) *auditor {
	issuer, node := newTestServerIdentity(t)
	link, server := &nettest.SlowLink{Network: nettest.NewNetwork(0), BytesPerSecond: 3000}, &http.Server{Handler: handler}
	go func() { _ = server.Serve(tls.NewListener(link.Network, node.NewPublicTLS())) }()
	t.Cleanup(func() {
		_ = server.Close()
		time.Sleep(time.Minute) // for the segments on the link
	})
	return newAuditor(issuer.GetTrust(), func(ctx context.Context, _, address string) (net.Conn, error) { return link.Dial(ctx, address) })
}

// trickleResponse sends a few bytes per second until the request ends.
func trickleResponse(writer http.ResponseWriter, request *http.Request) {
	for ctxtime.Sleep(request.Context(), hedgeDelay/4) == nil {
		_, _ = writer.Write([]byte{0})
		_ = http.NewResponseController(writer).Flush()
	}
}

// fetchOverSlowLink downloads size bytes from three replicas at 24 kbit/s. If isFirstTrickling, the first replica that
// is asked sends only a few bytes per second.
func fetchOverSlowLink(t *testing.T, size int, isFirstTrickling bool) (requestCount int64, elapsed time.Duration) {
	var counter atomic.Int64
	a := newSlowLinkAuditor(t, func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", strconv.Itoa(size))
		if counter.Add(1) > 1 || !isFirstTrickling {
			_, _ = writer.Write(make([]byte, size))
			return
		}
		trickleResponse(writer, request)
	})
	startTime := time.Now()
	err := a.fetch(t.Context(), []string{"a.example:1", "b.example:1", "c.example:1"}, client.Request{Route: protocol.RouteEvidence, Arguments: []any{1}},
		wire.Func(func(c *wire.Codec) {
			for range size {
				c.Bool(new(bool))
			}
		}))
	if err != nil {
		t.Errorf("the download of %d bytes has failed: %v", size, err)
	}
	return counter.Load(), time.Since(startTime)
}

func TestSlowDownloadIsNotRepeatedAtOtherReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if requestCount, _ := fetchOverSlowLink(t, 18_000, false); requestCount != 1 {
			t.Errorf("%d replicas were asked, expected 1", requestCount)
		}
	})
}

func TestSlowDownloadOutlastsTheRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, elapsed := fetchOverSlowLink(t, 60_000, false); elapsed < 2*requestTimeout {
			t.Errorf("the download ended after %v, expected at least %v", elapsed, 2*requestTimeout)
		}
	})
}

func TestTricklingReplicaDoesNotBlockTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, elapsed := fetchOverSlowLink(t, 3000, true); elapsed > 2*requestTimeout {
			t.Errorf("the download took %v, expected at most %v", elapsed, 2*requestTimeout)
		}
	})
}

func TestRetriesEndAtTheRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newSlowLinkAuditor(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
		startTime := time.Now()
		_, err := a.sendToReplica(t.Context(), "a.example:1", client.Request{Route: protocol.RouteEvidence, Arguments: []any{1}})
		if elapsed := time.Since(startTime); err == nil || elapsed < requestTimeout || elapsed > 2*requestTimeout {
			t.Errorf("the error is %v after %v, expected one after about %v", err, elapsed, requestTimeout)
		}
	})
}

// No server announces a later round than the receipt's, so announcementGracePeriod does not apply.
func TestTricklingServerDelaysTheAnnouncementOnlyByTheRequestTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		round := protocol.NewRoundID(1, 1)
		var counter atomic.Int64
		a := newSlowLinkAuditor(t, func(writer http.ResponseWriter, request *http.Request) {
			if counter.Add(1) > 1 {
				_, _ = writer.Write(wire.Marshal(&protocol.Announcement{Cursor: protocol.Cursor{Round: round}}))
				return
			}
			writer.Header().Set("Content-Length", "3000")
			trickleResponse(writer, request)
		})
		startTime := time.Now()
		announcement, err := a.fetchLatestAnnouncement(t.Context(), []string{"a.example:1", "b.example:1"}, round)
		if elapsed := time.Since(startTime); err != nil || announcement.Round != round || elapsed > 2*requestTimeout {
			t.Errorf("the announcement is %v with the error %v after %v, expected round %v within %v", announcement, err, elapsed, round, 2*requestTimeout)
		}
	})
}
