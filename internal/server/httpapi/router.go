// Package httpapi is the HTTP plumbing that the coordinator and the shards share: routing, decoding,
// admission control and the resources that every server publishes.
package httpapi

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// Handler serves a call. It writes a response with one of the Write methods, or none for an empty
// one, or returns an error.
type Handler func(ctx context.Context, call *Call) error

// Router registers a handler for a route.
type Router func(route protocol.Route, handler Handler)

// NewRouter returns a router that adds to mux.
func NewRouter(mux *http.ServeMux) Router {
	return func(route protocol.Route, handler Handler) {
		mux.HandleFunc(route.FormatPattern(), func(writer http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Prefer") != "date" {
				writer.Header()["Date"] = nil // 37 bytes per response on a metered link
			}
			if err := handler(request.Context(), &Call{writer: writer, request: request, availability: context.Background()}); err != nil {
				if conn := getMeterConn(request); conn != nil {
					conn.isDeferred = protocol.GetReturnDelay(err) > 0
				}
				writeError(writer, err)
			}
		})
	}
}

// RefuseUnknownRoute is the handler of [protocol.RouteUnknown].
func RefuseUnknownRoute(_ context.Context, call *Call) error {
	return protocol.RefusePath(call.request.URL.Path)
}

// Require returns a router whose handlers run only if check returns nil.
func (r Router) Require(check func(*http.Request) error) Router {
	return func(route protocol.Route, handler Handler) {
		r(route, func(ctx context.Context, call *Call) error {
			if err := check(call.request); err != nil {
				return err
			}
			return handler(ctx, call)
		})
	}
}

// RequireAvailable returns a router whose handlers run, and hold requests, only while node is available.
func (r Router) RequireAvailable(node Replica) Router {
	return func(route protocol.Route, handler Handler) {
		r(route, func(ctx context.Context, call *Call) error {
			if call.availability = node.WatchAvailability(); call.availability.Err() != nil {
				status := node.GetStatus()
				return protocol.Errorf(protocol.Unavailable, "the replica is not serving: %s", status.ExplainRefusal())
			}
			return handler(ctx, call)
		})
	}
}

// Replica is the part of a [replica.Node] that decides whether requests are served.
type Replica interface {
	WatchAvailability() context.Context
	GetStatus() replica.Status
}

// ClassifyError returns the code with which a handler's error is answered.
func ClassifyError(err error) protocol.Code {
	switch code := protocol.GetCode(err); {
	case code != 0:
		return code
	case errors.Is(err, wire.ErrMalformed):
		return protocol.Malformed
	}
	return http.StatusInternalServerError
}

func writeError(writer http.ResponseWriter, err error) {
	code := ClassifyError(err)
	if code == protocol.Overloaded {
		writer.Header().Set("Retry-After", "1")
	}
	if delay := protocol.GetReturnDelay(err); delay > 0 {
		writer.Header().Set("Retry-After", strconv.FormatInt(int64((delay+time.Second-1)/time.Second), 10))
		setReturnTime(writer.Header(), delay)
	}
	if refusal, ok := errors.AsType[*protocol.Error](err); ok && refusal.NextAddress != "" {
		writer.Header().Set(protocol.NextReplicaHeader, refusal.NextAddress)
	}
	http.Error(writer, err.Error(), int(code))
}

func setReturnTime(header http.Header, delay time.Duration) {
	header.Set(protocol.ReturnHeader, strconv.FormatInt(max(delay.Milliseconds(), 1), 10))
}

// disconnect closes the connection after the response. A deferred meter that keeps its connection stays active, and
// so keeps further meters from being admitted to a queue that is already long.
func (c *Call) disconnect() {
	c.writer.Header().Set("Connection", "close")
	if conn := getMeterConn(c.request); conn != nil {
		conn.corkUntilClose()
	}
}

// Routers holds a server's routers, by who may call.
type Routers struct {
	Public   Router // anyone, on the public listener
	Server   Router // servers
	Operator Router // operators
	Peer     Router // servers and operators
}
