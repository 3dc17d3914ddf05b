package audit

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// startServer returns the address of a server that answers the given routes, and 404 otherwise.
func startServer(t *testing.T, node *identity.Node, responses map[protocol.Route]wire.Message, onRequest func()) string {
	mux := http.NewServeMux()
	for route, message := range responses {
		mux.HandleFunc(route.FormatPattern(), func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(wire.Marshal(message)) })
	}
	return serveTLS(t, node, func(writer http.ResponseWriter, request *http.Request) {
		onRequest()
		mux.ServeHTTP(writer, request)
	})
}

func TestVerifyReceiptDialsOnlyAllowedAddresses(t *testing.T) {
	issuer, node := newTestServerIdentity(t)
	taskPolicy := protocoltest.NewTask(1).Policy
	taskPolicy.ReceiptKey = issuer.GetReceiptKey()

	// The server offers task 1. A task that is older than the receipt's allows no address.
	for _, test := range []struct {
		receiptSequence          uint32
		isListed, isDialExpected bool
	}{{1, true, true}, {1, false, false}, {7, true, false}} {
		receipt := &protocol.Receipt{Round: protocol.NewRoundID(test.receiptSequence, 1)}
		receipt.Signature = node.GetReceiptSigner().Sign(receipt.ComputeDigest())
		var isDialed atomic.Bool
		named := []string{startServer(t, node, nil, func() { isDialed.Store(true) })}
		allowed, expected := named, "answered 404"
		if !test.isListed {
			allowed = nil
		}
		if !test.isDialExpected {
			expected = "refusing to dial"
		}
		task, err := issuer.SignPolicy(taskPolicy, allowed...)
		releasedtest.Check(t, err)
		// A receipt stays verifiable after its task has expired.
		task, err = issuer.SignLease(task, authority.LeaseChange{Expiry: time.Now().AddDate(-1, 0, 0)})
		releasedtest.Check(t, err)
		configured := startServer(t, node, map[protocol.Route]wire.Message{
			protocol.RouteTask: task,
			protocol.RouteAnnouncement: &protocol.Announcement{
				Cursor: protocol.Cursor{Round: receipt.Round + 1}, Directory: protocol.Directory{Coordinator: named, Shards: [][]string{named}},
			},
		}, func() {})
		_, err = VerifyReceipt(t.Context(), issuer.GetTrust(), []string{configured}, receipt)
		if isDialed.Load() != test.isDialExpected || err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%+v: the named address was dialed: %v, with error %v; expected %q", test, isDialed.Load(), err, expected)
		}
	}
}
