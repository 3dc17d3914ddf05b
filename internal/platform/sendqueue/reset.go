package sendqueue

import "net"

// ResetOnClose makes the Close of conn discard its send queue and send a reset, if [SetLinger] supports conn.
func ResetOnClose(conn net.Conn) {
	_ = SetLinger(conn, 0) // fails only if it is closed already
}

// SetLinger is [net.TCPConn.SetLinger]. It does nothing if conn lacks that method.
func SetLinger(conn net.Conn, seconds int) error {
	if socket, ok := conn.(interface{ SetLinger(seconds int) error }); ok {
		return socket.SetLinger(seconds)
	}
	return nil
}
