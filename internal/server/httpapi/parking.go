package httpapi

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"blindcohort/internal/protocol"
)

// A request that net/http holds keeps two goroutines and their buffers, about 40 KB, whose stacks every garbage
// collection scans. A parked one keeps only its TLS state and a timer: the connection is taken from the server,
// and is later given back to it with a copy of the request in front.
//
// Parked connections do not count as active. When their condition is met they queue for the active limit, so
// a phase starts at the rate at which the server completes its work, and no meter has to reconnect for that.
const (
	// queueRetryInterval is how often a full server looks for an idle connection to replace.
	queueRetryInterval = 100 * time.Millisecond
	// At most resumeRate polls a second resume, in bursts of resumeBurstCount. Thousands of answers at once would overflow the
	// network's queue, and each lost one costs a retransmission timeout. A busy server wakes the queue late, so it may catch up by maxResumeCount.
	resumeRate, resumeBurstCount, maxResumeCount = 3500, 25, 100
	// probeTimeout is the length of the read that tells whether a parked client has closed its connection.
	probeTimeout = time.Millisecond
)

// parkingOptions describes the wait of a parked request.
type parkingOptions struct {
	duration time.Duration // after which the request is served again, unless it is queued
	// Every interval, the request gets an interim response if it is queued or isSignaled is set. With isSignaled, duration starts once no meter is due for check-in.
	interval   time.Duration
	isSignaled bool
	// onEnd is called once, before the request is served again or its connection is closed.
	onEnd func(isClosed bool)
}

type parkedRequest struct {
	parkingOptions
	conn    *meterConn
	replay  string // the request, from [Call.formatReplay]
	endTime time.Time
	// isUnread says that replay is only the start of a request that no handler has seen.
	isUnread, hasBody bool

	mutex            sync.Mutex
	timer            *time.Timer
	stopAvailability func() bool
	hasEnded         bool
}

// park takes the call's connection from the server. The handler must then return nil, and write nothing. It is
// called again, with meterConn.isResumed set, after options.duration, when the replica stops serving, or in turn after
// [parkedRequest.enqueue]. register is called before any of that.
func (c *Call) park(options parkingOptions, register func(*parkedRequest)) error {
	conn := getMeterConn(c.request)
	_, buffers, err := http.NewResponseController(c.writer).Hijack()
	if err != nil {
		return fmt.Errorf("park the request: %w", err)
	}
	pipelined, _ := buffers.Peek(buffers.Reader.Buffered()) // cannot fail
	p := &parkedRequest{
		parkingOptions: options, conn: conn, endTime: time.Now().Add(options.duration),
		replay: c.formatReplay() + string(pipelined),
	}
	conn.admission.pool.park(conn.entry)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = time.AfterFunc(min(options.interval, options.duration), p.handleTimer)
	p.stopAvailability = context.AfterFunc(c.availability, p.resume)
	register(p)
	return nil
}

// formatReplay returns a copy of the request, with only the headers that affect its answer after the wait.
func (c *Call) formatReplay() string {
	replay := fmt.Sprintf("GET %s HTTP/1.1\r\nHost: parked\r\n%s: %d\r\n", c.request.URL.EscapedPath(), protocol.AllowanceHeader, c.GetAllowance()/time.Second)
	if stored, isValid := c.getStoredBundle(); isValid {
		replay += protocol.StoredBundleHeader + ": " + stored.String() + "\r\n"
	}
	return replay + "\r\n"
}

// enqueue resumes the request once the server has room. It does not block.
func (p *parkedRequest) enqueue() { p.conn.admission.queue.add(p) }

func (p *parkedRequest) handleTimer() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var err error
	switch isQueued := p.conn.admission.queue.contains(p); {
	case p.hasEnded:
		return
	case isQueued:
		err = p.sendSignal(p.interval)
	case time.Until(p.endTime) <= 0:
		p.endLocked(false)
	case p.isSignaled:
		arrivalTime := p.conn.admission.estimateArrivalTime()
		if arrivalTime > 0 { // thousands of further polls would take the network from the meters that are due
			p.endTime = time.Now().Add(p.duration + arrivalTime)
		}
		err = p.sendSignal(min(max(p.interval, arrivalTime/2), protocol.MaxWait, time.Until(p.endTime)))
	default:
		err = p.probeClient()
		p.timer.Reset(min(p.interval, time.Until(p.endTime)))
	}
	if err != nil {
		p.endLocked(true)
	}
}

// sendSignal tells the client that the next response comes within delay.
func (p *parkedRequest) sendSignal(delay time.Duration) error {
	p.timer.Reset(delay)
	_, err := fmt.Fprintf(p.conn.secure, "HTTP/1.1 102 Processing\r\n%s: %d\r\n\r\n", protocol.WaitHeader, max(delay.Milliseconds(), 0))
	return err
}

// probeClient returns an error if the client has closed the connection, or has sent a request out of turn.
func (p *parkedRequest) probeClient() error {
	_ = p.conn.SetReadDeadline(time.Now().Add(probeTimeout)) // a closed connection fails the read
	if _, err := p.conn.secure.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		return errors.Join(err, errors.New("the client has stopped waiting"))
	}
	return nil
}

func (p *parkedRequest) resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endLocked(false)
}

func (p *parkedRequest) endLocked(isClosed bool) {
	if p.hasEnded {
		return
	}
	p.hasEnded = true
	p.timer.Stop()
	p.stopAvailability()
	admission := p.conn.admission
	p.onEnd(isClosed)
	admission.queue.remove(p)
	admission.pool.unpark(p.conn.entry)
	p.conn.hasReplay = !p.isUnread
	if isClosed || !admission.resumed.send(p.conn.newSecureConn(p.replay)) {
		_ = p.conn.Close()
	}
}

// resumeQueue holds the parked requests whose condition is met, in order. Resent uploads come first. Then come those with a body, because
// their meters have already been admitted once, and because their answers are small.
type resumeQueue struct {
	pool     *Pool
	limiter  *rate.Limiter
	released chan struct{} // signals that the pool may have room

	mutex                     sync.Mutex
	resends, withBody, others list.List // of *parkedRequest
	elements                  map[*parkedRequest]*list.Element
	isRunning                 bool
}

func newResumeQueue(pool *Pool) *resumeQueue {
	return &resumeQueue{pool: pool, limiter: rate.NewLimiter(resumeRate, maxResumeCount), released: make(chan struct{}, 1), elements: map[*parkedRequest]*list.Element{}}
}

func (q *resumeQueue) selectList(p *parkedRequest) *list.List {
	switch {
	case !p.hasBody:
		return &q.others
	case p.conn.isResend:
		return &q.resends
	}
	return &q.withBody
}

func (q *resumeQueue) add(p *parkedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.elements[p] = q.selectList(p).PushBack(p); !q.isRunning {
		q.isRunning = true
		go q.resumeRequests()
	}
}

func (q *resumeQueue) remove(p *parkedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if element := q.elements[p]; element != nil {
		q.selectList(p).Remove(element)
		delete(q.elements, p)
	}
}

func (q *resumeQueue) contains(p *parkedRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.elements[p] != nil
}

func (q *resumeQueue) countRequests() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.elements)
}

func (q *resumeQueue) countPolls() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.others.Len()
}

func (q *resumeQueue) signalRelease() {
	select {
	case q.released <- struct{}{}:
	default:
	}
}

// resumeRequests runs until the queue is empty.
func (q *resumeQueue) resumeRequests() {
	for burstCount := 0; ; {
		q.mutex.Lock()
		next := cmp.Or(getFront[parkedRequest](&q.resends), getFront[parkedRequest](&q.withBody), getFront[parkedRequest](&q.others))
		q.isRunning = next != nil
		q.mutex.Unlock()
		if next == nil {
			return
		}
		hasRoom, evicted := q.pool.tryUnpark(next.conn.entry)
		if evicted != nil {
			_ = evicted.Close()
		}
		if hasRoom {
			q.remove(next)
			go next.resume() // which may wait for a signal that the client does not read
			// Only polls become ready all at once. The other requests resume as fast as active connections end.
			if burstCount++; burstCount >= resumeBurstCount && !next.isUnread {
				burstCount = 0
				time.Sleep(q.limiter.ReserveN(time.Now(), resumeBurstCount).Delay())
			}
			continue
		}
		burstCount = 0
		select {
		case <-q.released:
		case <-time.After(queueRetryInterval):
		}
	}
}

// resumedListener gives parked connections back to the server.
type resumedListener struct {
	address net.Addr
	conns   chan net.Conn
	ctx     context.Context // ends with Close
	cancel  context.CancelFunc
}

func newResumedListener(address net.Addr) *resumedListener {
	ctx, cancel := context.WithCancel(context.Background())
	return &resumedListener{address, make(chan net.Conn), ctx, cancel}
}

// closeWithListener closes conn if the listener is closed before stop is called.
func (l *resumedListener) closeWithListener(conn net.Conn) (stop func() bool) {
	return context.AfterFunc(l.ctx, func() { _ = conn.Close() })
}

// send reports whether the server has taken conn.
func (l *resumedListener) send(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *resumedListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *resumedListener) Addr() net.Addr { return l.address }

func (l *resumedListener) Close() error {
	l.cancel()
	return nil
}
