package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"blindcohort/internal/protocol/wire"
)

func TestCancellationEndsAnUnreadResponse(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	body, mux, returned := make([]byte, 64<<20), http.NewServeMux(), make(chan struct{}) // more than the socket buffers
	NewRouter(mux)("GET /large", func(_ context.Context, call *Call) error {
		defer close(returned)
		return call.WriteMessageUntil(ctx, wire.Func(func(c *wire.Codec) { c.Bytes(&body) }))
	})
	server := httptest.NewUnstartedServer(mux)
	server.Listener = NewPool(1).WrapListener(server.Listener, slog.Default())
	server.StartTLS()
	defer server.Close()

	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.URL+"/v5/large", nil)
	response, err := server.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	cancel()
	<-returned
	if size, err := io.Copy(io.Discard, response.Body); err == nil || errors.Is(err, context.Canceled) {
		t.Errorf("the client read %d bytes with the error %v, expected a truncated response", size, err)
	}
}
