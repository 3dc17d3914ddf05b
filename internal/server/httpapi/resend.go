package httpapi

import (
	"bytes"

	"blindcohort/internal/protocol"
)

// A meter whose replica has failed after its ciphertext is waiting for its receipt. A full listener would defer it as often as
// any of the thousands of meters that return meanwhile. Its TLS hello therefore has [protocol.ResendProtocol], with which the connection
// is admitted beyond the limit, and is the first to become active. The listener admits no other until it is below the limit again.
//
// Anyone can send that name. It takes no more than the descriptors for deferrals, and no share of another source address.

func isResend(hello []byte) bool { return bytes.Contains(hello, []byte(protocol.ResendProtocol)) }

// admitResend serves a connection that the pool has refused, and whose hello has been read. It fails if the pool is suspended.
func (a *Admission) admitResend(conn *pooledConn, hello []byte) (isAdmitted bool) {
	conn.mutex.Lock()
	defer conn.mutex.Unlock()
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	if a.pool.isSuspended.Load() {
		return false
	}
	conn.entry = a.pool.insertLocked(conn, getSource(conn.RemoteAddr()).String(), true)
	meter := a.newMeterConn(conn)
	meter.unreadHello = hello
	go meter.queueNextRequest()
	return true
}

// countExcess returns the number of connections beyond the limit.
func (p *Pool) countExcess() int64 { return max(p.connectionCount.Load()-p.maxConnectionCount, 0) }

// readSocket first returns the hello that was read before the connection's admission.
func (c *meterConn) readSocket(buffer []byte) (int, error) {
	if len(c.unreadHello) == 0 {
		return c.pooledConn.Read(buffer)
	}
	size := copy(buffer, c.unreadHello)
	c.unreadHello = c.unreadHello[size:]
	return size, nil
}
