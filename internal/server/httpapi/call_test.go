package httpapi

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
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

// On a link with a long queue, TCP can take over a minute to repair one lost segment.
func TestMeterWithAStalledBodyReturnsToItsReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		s.route(protocol.RouteRecord, func(ctx context.Context, call *Call) error {
			_, err := call.ReadAll(ctx, 2)
			return err
		})
		var addresses []string
		stream := &client.Stream{Size: 1, WriteTo: func(_ context.Context, writer io.Writer) (err error) {
			if len(addresses) == 1 {
				time.Sleep(bodyIdleTimeout + time.Second)
			} else {
				_, err = writer.Write([]byte{2})
			}
			return err
		}}
		session := s.newSession(t, func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			addresses = append(addresses, request.Address)
			return send(ctx, request)
		})
		session.SetAddresses([]string{"first.invalid:1", "second.invalid:1"})
		_, err := session.Send(t.Context(), client.Request{Route: protocol.RouteRecord, Arguments: []any{testRound}, Body: [][]byte{{1}}, Stream: stream})
		if err != nil || len(addresses) != 2 || addresses[0] != addresses[1] {
			t.Errorf("the attempts went to %v and ended with %v, expected two at one replica", addresses, err)
		}
	})
}
