package meter

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// The request's Wait stands for the margins of a slow link, and the server for a sender's wait for its retransmission timeout.
func TestTurnEndsASilentTransfer(t *testing.T) {
	t.Parallel()
	state := proofState{takesTurn: true}
	firstLimit := state.computeTurnSilence()
	if state.timing.failureCount++; firstLimit != protocol.MaxRetryGap || state.computeTurnSilence() <= firstLimit || new(proofState).computeTurnSilence() != 0 {
		t.Errorf("the limit is %v and then %v, expected %v, a longer one, and none without a turn", firstLimit, state.computeTurnSilence(), protocol.MaxRetryGap)
	}
	serverTLS, clientTLS := newTestTLS(t)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() }))
	server.Listener = tls.NewListener(server.Listener, serverTLS)
	server.Start()
	t.Cleanup(server.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	session := client.New(client.Options{TLS: clientTLS}).NewSession([]string{server.Listener.Addr().String()})
	_, err := session.Try(ctx, client.Request{Route: protocol.RouteRecord, Arguments: []any{0}, Wait: time.Hour, MaxSilence: firstLimit / 100})
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error is %v, expected a timeout", err)
	}
}
