package audit

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// The receipt's round is published. Shard 1 has lost its receipts, shard 0 never had it, and a third server is behind.
func TestVerifyReceiptDeniesNoUpdateOnTheWordOfAnotherServer(t *testing.T) {
	issuer, node := newTestServerIdentity(t)
	startRefusingServer := func(status int, text string) string {
		return serveTLS(t, node, func(writer http.ResponseWriter, _ *http.Request) { http.Error(writer, text, status) })
	}
	shards := [][]string{{startRefusingServer(http.StatusGone, "ended without this upload")}, {startRefusingServer(http.StatusNotFound, "were lost")}}
	taskPolicy := protocoltest.NewTask(1).Policy
	taskPolicy.ReceiptKey = issuer.GetReceiptKey()
	task, err := issuer.SignPolicy(taskPolicy, shards[0][0], shards[1][0])
	releasedtest.Check(t, err)
	receipt := &protocol.Receipt{Round: protocol.NewRoundID(1, 1)}
	for protocol.AssignPartition(receipt.MeterID, len(shards)) != 1 {
		receipt.MeterID++
	}
	receipt.Signature = node.GetReceiptSigner().Sign(receipt.ComputeDigest())
	announcement := &protocol.Announcement{Cursor: protocol.Cursor{Round: receipt.Round + 1}}
	evidence := &protocol.Evidence{Task: *task, Manifest: protocol.Manifest{Summaries: make([]protocol.RangeSummary, len(shards))}}
	isConfigured := make(chan struct{})
	current := startServer(t, node, map[protocol.Route]wire.Message{
		protocol.RouteTask: task, protocol.RouteAnnouncement: announcement, protocol.RouteEvidence: evidence,
	}, func() { <-isConfigured })
	announcement.Directory = protocol.Directory{Coordinator: []string{current}, Shards: shards}
	close(isConfigured)
	stale := startServer(t, node, map[protocol.Route]wire.Message{protocol.RouteTask: task, protocol.RouteAnnouncement: new(protocol.Announcement)}, func() {})

	for range 20 { // a session starts at a random address
		_, err = VerifyReceipt(t.Context(), issuer.GetTrust(), []string{stale, current}, receipt)
		if err == nil || !strings.Contains(err.Error(), "were lost") || strings.Contains(err.Error(), "ended without") {
			t.Errorf("the error is %v, expected only that the receipts were lost", err)
		}
	}
}

func newTestServerIdentity(t *testing.T) (*authority.Authority, *identity.Node) {
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueServer("test")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	releasedtest.Check(t, err)
	return issuer, node
}

// serveTLS returns the address of a server with node's certificate.
func serveTLS(t *testing.T, node *identity.Node, handler http.HandlerFunc) string {
	server := httptest.NewUnstartedServer(handler)
	server.TLS = node.NewPublicTLS()
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}
