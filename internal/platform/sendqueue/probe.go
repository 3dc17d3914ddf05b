package sendqueue

import (
	"net"
	"time"
)

// ProbePeer sends one keep-alive probe once conn has been silent for a second, which a peer without that connection answers with
// a reset. Call stop when data has arrived.
func ProbePeer(conn net.Conn) (stop func()) {
	_ = SetKeepAliveConfig(conn, net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Hour}) // fails only if it is closed
	return func() { _ = SetKeepAliveConfig(conn, net.KeepAliveConfig{Idle: -1, Interval: -1, Count: -1}) }
}

// SetKeepAliveConfig is [net.TCPConn.SetKeepAliveConfig]. It does nothing if conn lacks that method.
func SetKeepAliveConfig(conn net.Conn, config net.KeepAliveConfig) error {
	if socket, ok := conn.(interface {
		SetKeepAliveConfig(config net.KeepAliveConfig) error
	}); ok {
		return socket.SetKeepAliveConfig(config)
	}
	return nil
}
