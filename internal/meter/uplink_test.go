package meter

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/authority"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/tests/nettest"
	"blindcohort/internal/tests/releasedtest"
)

const testUploadSize = 180 << 10

func newTestTLS(t *testing.T) (serverTLS, clientTLS *tls.Config) {
	issuer, err := authority.New()
	releasedtest.Check(t, err)
	certificate, err := issuer.IssueServer("test")
	releasedtest.Check(t, err)
	node, err := identity.ParseNode(certificate, issuer.GetTrust())
	releasedtest.Check(t, err)
	return node.NewPublicTLS(), issuer.GetTrust().NewClientTLS()
}

// newSlowSession returns a session whose server reads bytesPerSecond, and whose connection closes after transferTime.
func newSlowSession(t *testing.T, bytesPerSecond int64, transferTime time.Duration) *client.Session {
	serverTLS, clientTLS := newTestTLS(t)
	network := nettest.NewNetwork(0)
	go func() {
		conn, _ := network.Accept() // the network is never closed
		defer conn.Close()
		if tls.Server(conn, serverTLS).HandshakeContext(t.Context()) == nil {
			for end := time.Now().Add(transferTime); time.Now().Before(end); time.Sleep(time.Second) {
				_, _ = io.CopyN(io.Discard, conn, bytesPerSecond)
			}
			time.Sleep(time.Second) // the client's side closes first, because the network accepts any number of bytes for a closed server
		}
	}()
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := network.Dial(ctx, address)
		time.AfterFunc(transferTime, func() { _ = conn.Close() })
		return conn, err
	}
	return client.New(client.Options{TLS: clientTLS, Dial: dial}).NewSession([]string{"replica.invalid:1"})
}

func TestMeterRemembersWeakUplink(t *testing.T) {
	const window = 5 * time.Minute
	round := protocol.NewRoundID(1, 1)
	for name, test := range map[string]struct {
		bytesPerSecond           int64
		transferTime, outageTime time.Duration
		hasReceipt, isTooSlow    bool
	}{
		"weak uplink":               {500, 30 * time.Second, 0, false, true},
		"far slower than the fleet": {1500, 30 * time.Second, 0, false, true},
		"nearly finished":           {5000, 30 * time.Second, 0, false, false},
		"outage":                    {1500, 30 * time.Second, 2 * time.Minute, false, false},
		"too short to tell":         {500, 5 * time.Second, 0, false, false},
		"receipt after all":         {500, 30 * time.Second, 0, true, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			m := &Meter{config: Config{Store: new(store.Memory)}, shard: newSlowSession(t, test.bytesPerSecond, test.transferTime), ledger: Ledger{LastRound: round}}
			if m.measureUplink(func() error {
				request := client.Request{Route: protocol.RouteRecord, Arguments: []any{round}, Body: [][]byte{make([]byte, testUploadSize)}}
				return m.tryRequest(t.Context(), request, new(protocol.UploadStatus))
			}) == nil {
				t.Fatalf("%s: the transfer has succeeded", name)
			}
			time.Sleep(test.outageTime + time.Second)
			var ledger Ledger // as after a reboot
			_, err := store.Load(m.config.Store, ledgerName, &ledger)
			releasedtest.Check(t, err)
			if test.hasReceipt {
				ledger.endUpload(new(protocol.Receipt))
			} else {
				ledger.endUpload(nil)
			}
			if isTooSlow := ledger.isUplinkTooSlow(round+1, testUploadSize, window, false); isTooSlow != test.isTooSlow {
				t.Errorf("%s: the meter stays out: %v, with %+v", name, isTooSlow, ledger.Uplink)
			}
			if isTooSlow := ledger.isUplinkTooSlow(round+1, testUploadSize, window, true); isTooSlow != (name == "weak uplink") {
				t.Errorf("%s: a meter that takes turns stays out: %v, with %+v", name, isTooSlow, ledger.Uplink)
			}
			if ledger.isUplinkTooSlow(protocol.NewRoundID(2, 1), testUploadSize, window, false) {
				t.Errorf("%s: the meter stays out of a new task", name)
			}
			if time.Sleep(maxUplinkAge); ledger.isUplinkTooSlow(round+1, testUploadSize, window, false) {
				t.Errorf("%s: the meter stays out after %v", name, maxUplinkAge)
			}
		})
	}
}

// The server's kernel acknowledges the request at once, and nothing arrives afterwards.
func TestOutageIsNoWeakUplink(t *testing.T) {
	t.Parallel()
	serverTLS, clientTLS := newTestTLS(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	server.Listener = tls.NewListener(server.Listener, serverTLS)
	server.Start()
	t.Cleanup(server.Close)
	m := &Meter{config: Config{Store: new(store.Memory)}, shard: client.New(client.Options{TLS: clientTLS}).NewSession([]string{server.Listener.Addr().String()})}
	err := m.measureUplink(func() error {
		request := client.Request{Route: protocol.RouteRecord, Arguments: []any{0}, Body: [][]byte{make([]byte, 4*minUplinkSize)}, Wait: minUplinkTime}
		return m.tryRequest(t.Context(), request, new(protocol.UploadStatus))
	})
	if err == nil || m.ledger.Uplink != nil {
		t.Errorf("the meter remembers %+v after error %v, expected a timeout and no rate", m.ledger.Uplink, err)
	}
}
