package httpapi

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/protocol"
	"blindcohort/internal/server/machine"
)

// A meter makes about ten requests per round, and a key holder about a hundred.
const (
	connectionRequestRate  = 50 // per second
	connectionRequestBurst = 200
)

// meterConnectionCount is the most connections that one meter opens to a server.
const meterConnectionCount = 3

// Admission bounds what meters can make a server hold. Memory is proportional to the number of
// connections, so that is the limit: above three quarters of it the server stops holding requests
// and asks their senders to come back, and at the limit it closes connections; see
// [Pool].
type Admission struct {
	*Pool
	requestCount atomic.Uint64
}

// NewAdmission returns an admission control for at most maxConnectionCount connections.
func NewAdmission(maxConnectionCount int) *Admission {
	return &Admission{Pool: newPool(maxConnectionCount, meterConnectionCount)}
}

// CountConnections returns the number of open connections.
func (a *Admission) CountConnections() int { return int(a.connectionCount.Load()) }

// CountRequests returns the number of requests so far.
func (a *Admission) CountRequests() uint64 { return a.requestCount.Load() }

type connectionKey struct{}

type connectionLimits struct {
	admission *Admission
	limiter   *rate.Limiter
}

// NewConnectionContext is an [http.Server.ConnContext] that attaches the connection's limits.
func (a *Admission) NewConnectionContext(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, connectionLimits{a, rate.NewLimiter(connectionRequestRate, connectionRequestBurst)})
}

// CheckRate refuses a request whose connection exceeds its request rate.
func (a *Admission) CheckRate(request *http.Request) error {
	a.requestCount.Add(1)
	if limits, ok := request.Context().Value(connectionKey{}).(connectionLimits); ok && !limits.limiter.Allow() {
		return protocol.Errorf(protocol.Overloaded, "the connection exceeds %d requests per second", connectionRequestRate)
	}
	return nil
}

// ReleaseIfCrowded closes the connection after the response if the server is short of connections,
// and reports whether it is. Handlers call it when the client's next request is not imminent.
func (c *Call) ReleaseIfCrowded() bool {
	limits, ok := c.request.Context().Value(connectionKey{}).(connectionLimits)
	isCrowded := ok && limits.admission.connectionCount.Load() > limits.admission.maxConnectionCount*3/4
	if isCrowded {
		c.writer.Header().Set("Connection", "close")
	}
	return isCrowded
}

// Hold returns the watched value once isReady accepts it, or when the time that the client allows in
// [protocol.WaitHeader] has passed. It fails as soon as the replica becomes unavailable, since the value may
// then change everywhere else.
func Hold[T any](ctx context.Context, call *Call, watch *machine.Watch[T], isReady func(T) bool) (T, error) {
	value, _ := watch.Get()
	if call.Err() != nil || isReady(value) {
		return value, call.Err()
	}
	if call.ReleaseIfCrowded() {
		return value, protocol.Errorf(protocol.Overloaded, "the server has too many connections to hold this request")
	}
	milliseconds, _ := strconv.ParseUint(call.request.Header.Get(protocol.WaitHeader), 10, 31) // absent: zero
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(milliseconds)*time.Millisecond, protocol.MaxWait))
	defer cancel()
	defer context.AfterFunc(call.availability, cancel)()
	value = watch.WaitUntil(ctx, isReady)
	if call.availability.Err() != nil {
		return value, protocol.Errorf(protocol.Unavailable, "the replica has stopped serving")
	}
	return value, nil
}
