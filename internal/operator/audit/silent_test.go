package audit

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/nettest"
)

func TestSilentReplicasDoNotUseUpTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		issuer, node := newTestServerIdentity(t)
		clientTLS, serverTLS := issuer.GetTrust().NewClientTLS(), node.NewPublicTLS()
		network, expected := nettest.NewNetwork(0), &protocol.Announcement{Cursor: protocol.Cursor{Round: 7}}
		server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(wire.Marshal(expected)) })}
		go func() { _ = server.Serve(tls.NewListener(network, serverTLS)) }()
		defer server.Close()
		a := &auditor{client: client.New(client.Options{TLS: clientTLS, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == "silent.example:1" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return network.Dial(ctx, address)
		}})}
		addresses := []string{"silent.example:1", "silent.example:1", "a.example:1", "b.example:1", "c.example:1"}
		for range 100 { // the order is random
			var actual protocol.Announcement
			if err := a.fetch(t.Context(), addresses, client.Request{Route: protocol.RouteEvidence, Arguments: []any{expected.Round}}, &actual); err != nil || actual.Round != expected.Round {
				t.Fatalf("the answer has round %v and error %v, expected round %v", actual.Round, err, expected.Round)
			}
		}
	})
}
