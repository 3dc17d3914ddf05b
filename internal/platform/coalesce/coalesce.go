// Package coalesce gathers the records of a TLS connection into few system calls. crypto/tls writes
// each 16 KiB record separately, and on a fast link those calls cost more than the encryption.
package coalesce

import (
	"crypto/tls"
	"net"
	"sync"
)

// bufferPool has buffers for the connections that write at flushSize held bytes.
type bufferPool struct {
	sync.Pool
	flushSize int
}

func newBufferPool(flushSize int) *bufferPool {
	return &bufferPool{sync.Pool{New: func() any { return new(make([]byte, 0, flushSize+32<<10)) }}, flushSize}
}

var largeBuffers, smallBuffers = newBufferPool(256 << 10), newBufferPool(56 << 10)

// Conn lies beneath a TLS connection. It writes through unless it is held.
type Conn struct {
	net.Conn
	buffers *bufferPool
	mutex   sync.Mutex
	buffer  *[]byte // nil unless held
}

// Wrap wraps a connection that is about to be passed to [tls.Client].
func Wrap(connection net.Conn) *Conn { return &Conn{Conn: connection, buffers: largeBuffers} }

// WrapSmall is [Wrap] for a server, which may hold thousands of connections at once.
func WrapSmall(connection net.Conn) *Conn { return &Conn{Conn: connection, buffers: smallBuffers} }

// Find returns the Conn beneath a TLS connection, or nil.
func Find(connection net.Conn) *Conn {
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	result, _ := connection.(*Conn)
	return result
}

func (c *Conn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		return c.Conn.Write(data)
	}
	if *c.buffer = append(*c.buffer, data...); len(*c.buffer) >= c.buffers.flushSize {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (c *Conn) flush() (err error) {
	if len(*c.buffer) > 0 {
		_, err = c.Conn.Write(*c.buffer)
		*c.buffer = (*c.buffer)[:0]
	}
	return err
}

// Hold gathers the following writes until [Conn.Release]. It does nothing if c is nil.
func (c *Conn) Hold() {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		c.buffer, _ = c.buffers.Get().(*[]byte)
	}
}

// Release writes what has been gathered. It does nothing if c is nil or not held.
func (c *Conn) Release() error {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		return nil
	}
	err := c.flush()
	c.buffers.Put(c.buffer)
	c.buffer = nil
	return err
}
