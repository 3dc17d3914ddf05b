package transport

import (
	"crypto/tls"
	"net"
	"sync"
)

// coalesceSize is the number of held bytes at which a coalescingConn writes.
const coalesceSize = 256 << 10

// coalescingConn lies beneath a TLS connection, which writes each 16 KiB record separately. While a
// link sends, it gathers those records into few system calls. At other times, as during the
// handshake, it writes through.
type coalescingConn struct {
	net.Conn
	mutex  sync.Mutex
	isHeld bool
	buffer []byte
}

// CoalesceWrites wraps a dialed connection that is about to be passed to tls.Client.
func CoalesceWrites(connection net.Conn) net.Conn { return &coalescingConn{Conn: connection} }

// findCoalescingConn returns the result of CoalesceWrites beneath connection, or nil.
func findCoalescingConn(connection net.Conn) *coalescingConn {
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	result, _ := connection.(*coalescingConn)
	return result
}

func (c *coalescingConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isHeld {
		return c.Conn.Write(data)
	}
	if c.buffer = append(c.buffer, data...); len(c.buffer) >= coalesceSize {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c *coalescingConn) flush() (err error) {
	if len(c.buffer) > 0 {
		_, err = c.Conn.Write(c.buffer)
		c.buffer = c.buffer[:0]
	}
	return err
}

// setHeld writes what has been gathered, and sets whether to gather the following writes. It does
// nothing if c is nil.
func (c *coalescingConn) setHeld(isHeld bool) error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isHeld = isHeld
	return c.flush()
}
