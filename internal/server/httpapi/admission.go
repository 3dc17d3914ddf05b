package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/protocol"
	"blindcohort/internal/sendqueue"
)

// A meter makes about ten requests per round, and a key holder about a hundred.
const (
	connectionRequestRate  = 50 // per second
	connectionRequestBurst = 200
)

const (
	// MaxActiveCount bounds the connections that are not parked, which take about 50 KB each.
	MaxActiveCount = 6000
	// minActiveReserve is the room that parked connections leave for them, or a quarter of the limit if that is less.
	minActiveReserve = 3000
	// meterConnectionCount is the most connections that one meter opens to a server.
	meterConnectionCount = 3
	// maxComputeQueueLength is how many computations may wait per slot before new connections are deferred.
	// That many handshakes take 0.15 s, and stay within a meter's timeout on a tenth of a core.
	maxComputeQueueLength = 512
	// maxUnsentSize keeps the kernel from buffering megabytes for each client that reads slowly.
	maxUnsentSize = 32 << 10
	// deferralWriteTimeout matters only for a connection without a send buffer.
	deferralWriteTimeout = 10 * time.Millisecond
)

// A deferred connection costs little processor time, but a fifth of the packets of a whole check-in.
var connectionPacing = PacerOptions{Headroom: 1.25, MinRate: 500, InitialRate: 3000, MaxDelay: protocol.MaxReturnDelay}

// Admission bounds what meters can make a server hold and compute, so that its throughput does not depend on
// how many of them want to be served. journal/admission.md has the measurements.
//
//   - Descriptors limit all connections, and memory the active ones. At either limit a new one is deferred before
//     its TLS handshake, unless it may replace another; see [Pool].
//   - A meter that waits for a phase is parked, and becomes active in turn; see parking.go. Once parked
//     connections fill most of the limit the server is crowded, and defers such meters instead; see waiting.go.
//   - Handshakes and [Call.Compute] share one slot fewer than the process has cores. The goroutines that wait for
//     a slot are not runnable, so those of Raft and of the peer listener never queue behind them.
type Admission struct {
	pool         *Pool
	pacer        *Pacer
	queue        *resumeQueue
	resumed      *resumedListener
	computeSlots chan struct{}
	waitingCount atomic.Int64 // for a compute slot
	requestCount atomic.Uint64
}

// NewAdmission returns an admission control for at most maxConnectionCount connections.
func NewAdmission(maxConnectionCount int) *Admission {
	a := &Admission{pool: NewPool(maxConnectionCount), pacer: NewPacer(connectionPacing), computeSlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1))}
	a.pool.gate, a.pool.maxActiveCount, a.queue = a, min(a.pool.maxConnectionCount, MaxActiveCount), newResumeQueue(a.pool)
	return a
}

// CountConnections returns the number of open connections.
func (a *Admission) CountConnections() int { return int(a.pool.connectionCount.Load()) }

// CountRequests returns the number of requests so far.
func (a *Admission) CountRequests() uint64 { return a.requestCount.Load() }

// CountDeferred returns the number of meters that wait for room, whether they are parked or were told to return.
func (a *Admission) CountDeferred() int { return a.pacer.CountDeferred() + a.queue.countRequests() }

func (a *Admission) isBusy() bool {
	return a.waitingCount.Load() > int64(maxComputeQueueLength*cap(a.computeSlots))
}

func (a *Admission) isCrowded() bool {
	return a.pool.parkedCount.Load() >= max(a.pool.maxConnectionCount*3/4, a.pool.maxConnectionCount-minActiveReserve)
}

// isNearlyFull reports whether a request must not be held on an active connection.
func (a *Admission) isNearlyFull() bool { return a.pool.countActive() > a.pool.maxActiveCount*3/4 }

func (a *Admission) refuseConnection(conn *pooledConn) {
	deferral := protocol.NewConnectionDeferral(a.pacer.ScheduleReturn(0))
	if conn.SetWriteDeadline(time.Now().Add(deferralWriteTimeout)) == nil {
		_, _ = conn.Write(deferral[:]) // without it, the meter backs off as after any failed connection
	}
}

func (a *Admission) recordRelease() {
	a.pacer.RecordCompletion()
	a.queue.signalRelease()
}

func (a *Admission) acquireComputeSlot() {
	a.waitingCount.Add(1)
	a.computeSlots <- struct{}{}
	a.waitingCount.Add(-1)
}

func (a *Admission) releaseComputeSlot() { <-a.computeSlots }

// NewListener makes server serve meters under the admission control, and returns the listener to pass to it.
func (a *Admission) NewListener(server *http.Server, socket net.Listener, config *tls.Config, logger *slog.Logger) net.Listener {
	sendqueue.LimitUnsentBytes(socket, maxUnsentSize)
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, findMeterConn(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle || state == http.StateActive {
			a.pool.markIdle(findMeterConn(conn).entry, state == http.StateIdle)
		}
	}
	a.resumed = &resumedListener{address: socket.Addr(), conns: make(chan net.Conn), closed: make(chan struct{})}
	go func() { _ = server.Serve(a.resumed) }() // until the server is closed
	return meterListener{a.pool.WrapListener(socket, logger), a, config}
}

type meterListener struct {
	net.Listener
	admission *Admission
	config    *tls.Config
}

func (l meterListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if pooled, ok := conn.(*pooledConn); ok {
		meter := l.admission.newMeterConn(pooled)
		meter.secure = tls.Server(meter, l.config)
		return meter.secure, nil
	}
	return nil, err
}

type connectionKey struct{}

// meterConn is a connection of the public listener. It holds a compute slot from the arrival of the client's
// first bytes until the server's first answer, which is the time of the key exchange and the signature.
type meterConn struct {
	*pooledConn
	admission   *Admission
	limiter     *rate.Limiter
	hasAnswered atomic.Bool
	holdsSlot   atomic.Bool
	secure      *tls.Conn // above this connection

	// These belong to the connection's handler, or to its parked request.
	hasReplay     bool   // the next request is the copy of a parked one
	isResumed     bool   // the current one is
	onNextRequest func() // unless nil, is called once, at the client's next request
}

func (a *Admission) newMeterConn(conn *pooledConn) *meterConn {
	return &meterConn{pooledConn: conn, admission: a, limiter: rate.NewLimiter(connectionRequestRate, connectionRequestBurst)}
}

// findMeterConn returns the connection beneath one from [Admission.NewListener].
func findMeterConn(conn net.Conn) (found *meterConn) {
	switch conn := conn.(type) {
	case *tls.Conn:
		found, _ = conn.NetConn().(*meterConn)
	case *resumedConn:
		found = conn.meter
	}
	return found
}

// getMeterConn returns the connection of request, or nil if it is not from [Admission.NewListener].
func getMeterConn(request *http.Request) *meterConn {
	conn, _ := request.Context().Value(connectionKey{}).(*meterConn)
	return conn
}

func (c *meterConn) Read(buffer []byte) (int, error) {
	if c.hasAnswered.Load() {
		return c.pooledConn.Read(buffer)
	}
	c.releaseSlot()
	size, err := c.pooledConn.Read(buffer)
	if err == nil {
		c.admission.acquireComputeSlot()
		c.holdsSlot.Store(true)
	}
	return size, err
}

func (c *meterConn) Write(data []byte) (int, error) {
	c.hasAnswered.Store(true)
	c.releaseSlot()
	return c.pooledConn.Write(data)
}

func (c *meterConn) Close() error {
	c.releaseSlot()
	return c.pooledConn.Close()
}

func (c *meterConn) releaseSlot() {
	if c.holdsSlot.Swap(false) {
		c.admission.releaseComputeSlot()
	}
}

// CheckRate refuses a request whose connection exceeds its request rate. It must precede every handler of
// [Admission.NewListener].
func (a *Admission) CheckRate(request *http.Request) error {
	conn := getMeterConn(request)
	if conn.isResumed, conn.hasReplay = conn.hasReplay, false; conn.isResumed {
		return nil
	}
	a.requestCount.Add(1)
	if notify := conn.onNextRequest; notify != nil {
		conn.onNextRequest = nil
		notify()
	}
	if !conn.limiter.Allow() {
		return protocol.Errorf(protocol.Overloaded, "the connection exceeds %d requests per second", connectionRequestRate)
	}
	return nil
}

// Compute calls work, which must not block, in one of the server's compute slots; see [Admission].
func (c *Call) Compute(work func() error) error {
	if conn := getMeterConn(c.request); conn != nil {
		conn.admission.acquireComputeSlot()
		defer conn.admission.releaseComputeSlot()
	}
	return work()
}
