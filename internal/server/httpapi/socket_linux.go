package httpapi

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentSize is how much of a response waits in a socket beyond what is in flight. The kernel would
// otherwise buffer megabytes for each client that reads slowly.
const maxUnsentSize = 32 << 10

// limitUnsentBytes applies maxUnsentSize to the connections that listener will accept, if it is a TCP socket.
func limitUnsentBytes(listener net.Listener) {
	useDescriptor(listener, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
}

// countUnacknowledgedBytes returns the size of conn's send queue, or zero if conn is no open socket.
func countUnacknowledgedBytes(conn net.Conn) (size int) {
	useDescriptor(conn, func(descriptor int) { size, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
	return size
}

func useDescriptor(socket any, use func(descriptor int)) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // fails if it is closed
		}
	}
}
