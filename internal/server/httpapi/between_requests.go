package httpapi

import (
	"net/http"
	"time"

	"blindcohort/internal/protocol"
)

// A connection is also parked before a request: if it is new and the server has no room, or if its meter computes for
// longer than parkingDelay. The active limit then bounds the server's work, and not the number of meters that train.
const (
	parkingDelay = 2 * time.Second
	// maxIdleTime limits the wait for the handshake or the next request.
	maxIdleTime = 2 * time.Minute
)

// parkIdle takes over a connection whose server has stopped waiting for its next request. If its meter is deferred or the
// server is overloaded, it stays active, which holds back further meters, and may be replaced.
func (c *meterConn) parkIdle() {
	if !c.isDeferred && !c.admission.isOverloaded() {
		c.admission.pool.park(c.entry)
	}
	go c.queueNextRequest()
}

// queueNextRequest completes the handshake if necessary, and gives the connection to the server in turn once a request starts.
func (c *meterConn) queueNextRequest() {
	growStack()
	stop := c.admission.resumed.closeWithListener(c)
	defer stop()
	start := make([]byte, 1)
	_ = c.SetReadDeadline(time.Now().Add(maxIdleTime)) // a closed connection fails the read
	if size, err := c.newSecureConn("").Read(start); size == 0 && err != nil {
		_ = c.Close()
		return
	}
	c.admission.pool.markIdle(c.entry, false)
	p := &parkedRequest{
		parkingOptions: parkingOptions{interval: protocol.QueueSignalInterval, onEnd: func(bool) {}},
		conn:           c, replay: string(start), isUnread: true, hasBody: start[0] != http.MethodGet[0], stopAvailability: func() bool { return true },
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.timer = time.AfterFunc(p.interval, p.handleTimer)
	p.enqueue()
}
