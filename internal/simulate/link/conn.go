package link

import (
	"bytes"
	"errors"
	"math"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// Bytes are released in pieces, after waits of this length. The minimum bounds
// the number of timers on a fast link. The maximum lets inactivity timeouts
// see progress on a slow one, and bounds the delay with which a connection
// notices that its share of a segment has grown.
const (
	minPieceTime = time.Millisecond
	maxPieceTime = 500 * time.Millisecond
)

// conn is a connection over a Link.
type conn struct {
	transport      net.Conn
	link           *Link
	reader, writer endpoint

	// Guarded by reader.callMutex.
	pending     []byte    // read from transport, not yet released
	releaseTime time.Time // of pending

	mutex           sync.Mutex
	closeErr        error // net.ErrClosed or ErrReset
	expectsResponse bool  // the last bytes on the connection were written
}

// endpoint is the reading or the writing half of a conn.
type endpoint struct {
	direction *direction
	wakeup    chan struct{} // signals a change of deadline or closeErr
	deadline  time.Time     // guarded by conn.mutex

	callMutex sync.Mutex // held throughout a Read or Write
	// credit is service, in bytes, that was received and not yet used. It carries
	// over between calls, so that late timers do not lower the average rate.
	credit float64
}

func newConn(link *Link, transport net.Conn) *conn {
	return &conn{
		transport: transport,
		link:      link,
		reader:    endpoint{direction: &link.downlink, wakeup: make(chan struct{}, 1)},
		writer:    endpoint{direction: &link.uplink, wakeup: make(chan struct{}, 1)},
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.writer.callMutex.Lock()
	defer c.writer.callMutex.Unlock()
	offset := 0
	for offset < len(data) {
		pieceSize, err := c.waitForPiece(&c.writer, len(data)-offset)
		if err != nil {
			return offset, err
		}
		c.swapExpectsResponse(true)
		size := c.link.advanceTransfer(pieceSize)
		writtenSize, err := c.transport.Write(data[offset : offset+size])
		offset += writtenSize
		c.link.uplink.byteCount.Add(int64(writtenSize))
		if size < pieceSize {
			c.resetTransport()
			return offset, ErrReset
		}
		if err != nil {
			return offset, c.translateError(err)
		}
	}
	return offset, nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.callMutex.Lock()
	defer c.reader.callMutex.Unlock()
	if len(c.pending) > 0 {
		size, err := c.releaseReceived(min(len(buffer), len(c.pending)))
		c.pending = c.pending[copy(buffer[:size], c.pending):]
		return size, err
	}
	receivedSize, err := c.transport.Read(buffer)
	if receivedSize == 0 {
		// The peer's close does not cross a partition either.
		if waitErr := c.waitForPartitionEnd(&c.reader); waitErr != nil {
			return 0, waitErr
		}
		return 0, c.translateError(err)
	}
	if c.swapExpectsResponse(false) {
		c.releaseTime = time.Now().Add(c.link.rtt)
	}
	// An error that came with bytes is dropped: the transport repeats it.
	size, err := c.releaseReceived(receivedSize)
	c.pending = bytes.Clone(buffer[size:receivedSize])
	return size, err
}

// releaseReceived waits until some of maxSize received bytes have crossed the
// link, and returns their number.
func (c *conn) releaseReceived(maxSize int) (int, error) {
	if !c.releaseTime.IsZero() {
		if err := c.waitUntil(&c.reader, c.releaseTime, nil); err != nil {
			return 0, err
		}
		c.releaseTime = time.Time{}
	}
	pieceSize, err := c.waitForPiece(&c.reader, maxSize)
	if err != nil {
		return 0, err
	}
	size := c.link.advanceTransfer(pieceSize)
	c.link.downlink.byteCount.Add(int64(size))
	if size < pieceSize {
		c.resetTransport()
		return size, ErrReset
	}
	return size, nil
}

// swapExpectsResponse sets expectsResponse and returns its previous value. It
// is always false on a link without RTT.
func (c *conn) swapExpectsResponse(value bool) bool {
	if c.link.rtt == 0 {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.expectsResponse
	c.expectsResponse = value
	return previous
}

// waitForPiece waits until e can pass between 1 and maxSize bytes, and returns
// their number.
func (c *conn) waitForPiece(e *endpoint, maxSize int) (int, error) {
	f := e.direction.flow.Load()
	if f == nil {
		return maxSize, c.waitForPartitionEnd(e)
	}
	for e.credit < float64(maxSize) {
		servedBytes, bytesPerS := f.addWaiter()
		seconds := min((float64(maxSize)-e.credit)/bytesPerS, maxPieceTime.Seconds())
		// Rounding up keeps floating-point error from leaving the last byte unpaid.
		wait := max(time.Duration(seconds*float64(time.Second))+time.Microsecond, minPieceTime)
		err := c.waitUntil(e, time.Now().Add(wait), nil)
		e.credit += f.removeWaiter() - servedBytes
		if err != nil {
			return 0, err
		}
		if e.credit >= 1 {
			break
		}
	}
	if err := c.waitForPartitionEnd(e); err != nil {
		return 0, err
	}
	size := min(math.Floor(e.credit), float64(maxSize))
	e.credit -= size
	return int(size), nil
}

// waitForPartitionEnd waits until the direction of e is not partitioned. Even
// without a wait, it fails if c is closed or the deadline has passed.
func (c *conn) waitForPartitionEnd(e *endpoint) error {
	for {
		if _, err := c.checkEndpoint(e); err != nil {
			return err
		}
		outageChanged, err := c.link.checkOutage(e.direction)
		if err != nil {
			return ErrReset
		}
		if outageChanged == nil {
			return nil
		}
		if err := c.waitUntil(e, time.Time{}, outageChanged); err != nil {
			return err
		}
	}
}

// waitUntil waits until end, unless it is zero, or until event is closed. It
// fails if c is closed or the deadline of e passes first.
func (c *conn) waitUntil(e *endpoint, end time.Time, event <-chan struct{}) error {
	for {
		wakeTime, err := c.checkEndpoint(e)
		if err != nil {
			return err
		}
		if !end.IsZero() {
			if !time.Now().Before(end) {
				return nil
			}
			if wakeTime.IsZero() || end.Before(wakeTime) {
				wakeTime = end
			}
		}
		var timer <-chan time.Time
		if !wakeTime.IsZero() {
			timer = time.After(time.Until(wakeTime))
		}
		select {
		case <-timer:
		case <-e.wakeup:
		case <-event:
			return nil
		}
	}
}

// checkEndpoint returns the deadline of e, and an error if it has passed or c is closed.
func (c *conn) checkEndpoint(e *endpoint) (deadline time.Time, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr == nil && !e.deadline.IsZero() && !time.Now().Before(e.deadline) {
		return e.deadline, os.ErrDeadlineExceeded
	}
	return e.deadline, c.closeErr
}

// translateError replaces a transport error with the reason why c was closed, if any.
func (c *conn) translateError(err error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeErr != nil {
		return c.closeErr
	}
	return err
}

func (e *endpoint) wakeWaiter() {
	select {
	case e.wakeup <- struct{}{}:
	default:
	}
}

func (c *conn) Close() error { return c.closeTransport(net.ErrClosed) }

// resetTransport closes the connection with a TCP reset, if the transport can send one.
func (c *conn) resetTransport() {
	sendqueue.ResetOnClose(c.transport)
	_ = c.closeTransport(ErrReset) // fails only if it is closed already
}

// SyscallConn exposes the transport's socket unless the link emulates a rate or an RTT, which the kernel's measurements would contradict.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if c.link.rtt > 0 || c.link.uplink.flow.Load() != nil || c.link.downlink.flow.Load() != nil {
		return nil, errors.ErrUnsupported
	}
	return sendqueue.GetRawConnection(c.transport)
}

// SetKeepAliveConfig passes the option to the transport, if that has it.
func (c *conn) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	return sendqueue.SetKeepAliveConfig(c.transport, config)
}

// SetLinger passes the option to the transport, if that has it.
func (c *conn) SetLinger(seconds int) error { return sendqueue.SetLinger(c.transport, seconds) }

// DelayNextAcknowledgments passes the option to the transport.
func (c *conn) DelayNextAcknowledgments() { sendqueue.DelayNextAcknowledgments(c.transport) }

// closeTransport makes current and future calls fail with reason, unless c is
// already closed.
func (c *conn) closeTransport(reason error) error {
	c.mutex.Lock()
	if c.closeErr != nil {
		c.mutex.Unlock()
		return nil
	}
	c.closeErr = reason
	c.mutex.Unlock()
	c.reader.wakeWaiter()
	c.writer.wakeWaiter()
	c.link.removeConnection(c)
	return c.transport.Close()
}

func (c *conn) setDeadline(e *endpoint, deadline time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.deadline = deadline
	e.wakeWaiter()
}

func (c *conn) SetDeadline(deadline time.Time) error {
	c.setDeadline(&c.reader, deadline)
	c.setDeadline(&c.writer, deadline)
	return c.transport.SetDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.setDeadline(&c.reader, deadline)
	return c.transport.SetReadDeadline(deadline)
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.setDeadline(&c.writer, deadline)
	return c.transport.SetWriteDeadline(deadline)
}

func (c *conn) LocalAddr() net.Addr  { return c.transport.LocalAddr() }
func (c *conn) RemoteAddr() net.Addr { return c.transport.RemoteAddr() }
