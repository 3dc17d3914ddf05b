package sendqueue

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes a write to any connection that listener will accept block while size bytes wait
// beyond those in flight.
func LimitUnsentBytes(listener net.Listener, size int) {
	useDescriptor(listener, func(descriptor int) {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
}

// DelayAcknowledgments is a [net.Dialer.Control]. The kernel then lets the next data carry an acknowledgment from the first
// packet on, which it otherwise does only after a few requests.
func DelayAcknowledgments(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) { disableQuickAcknowledgments(int(descriptor)) })
}

// DelayAcceptedAcknowledgments is [DelayAcknowledgments] for any connection that listener will accept.
func DelayAcceptedAcknowledgments(listener net.Listener) {
	useDescriptor(listener, disableQuickAcknowledgments)
}

// DelayNextAcknowledgments repeats [DelayAcknowledgments] for conn, or calls its method of this name. The kernel returns to immediate
// acknowledgments whenever a delayed one has found no data to travel with.
func DelayNextAcknowledgments(conn net.Conn) {
	if wrapper, ok := conn.(interface{ DelayNextAcknowledgments() }); ok {
		wrapper.DelayNextAcknowledgments()
	} else {
		useDescriptor(conn, disableQuickAcknowledgments)
	}
}

func disableQuickAcknowledgments(descriptor int) {
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}

// Cork makes conn hold back a partial segment for up to 200 ms, or until its sending side is shut down. The segment then carries the FIN.
func Cork(conn net.Conn) {
	useDescriptor(conn, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_CORK, 1) })
}

// SetReceiveWindow lets the peer of any connection that listener will accept send size bytes without waiting for a read.
// The kernel then no longer tunes that window.
func SetReceiveWindow(listener net.Listener, size int) {
	useDescriptor(listener, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, size) })
}

// SetSendWindow limits the unacknowledged bytes of any connection that listener will accept to between size and twice that.
func SetSendWindow(listener net.Listener, size int) {
	useDescriptor(listener, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, size) })
}

// CountUnacknowledgedBytes returns the size of conn's send queue, or zero if conn is no open socket.
func CountUnacknowledgedBytes(conn net.Conn) (size int) {
	useDescriptor(conn, func(descriptor int) { size, _ = unix.IoctlGetInt(descriptor, unix.SIOCOUTQ) })
	return size
}

// MeasureSilence returns the time since conn's last acknowledgment arrived, or zero if conn is no open socket.
func MeasureSilence(conn net.Conn) time.Duration {
	info := readInfo(conn)
	if info.State == 0 {
		return 0
	}
	return max(time.Duration(info.Last_ack_recv)*time.Millisecond, time.Nanosecond) // the kernel reports zero for the current jiffy
}

// MeasureStallTime returns the total time from each retransmission timeout of conn until its recovery. It is zero if conn is no
// open socket, and before Linux 6.7.
func MeasureStallTime(conn net.Conn) time.Duration {
	return time.Duration(readInfo(conn).Total_rto_time) * time.Millisecond
}

// MeasureRoundTripTime returns the kernel's estimate for conn, or zero if conn is no open socket. The TCP handshake is its first sample.
func MeasureRoundTripTime(conn net.Conn) time.Duration {
	return time.Duration(readInfo(conn).Rtt) * time.Microsecond
}

// CountDeliveredSegments returns the number of conn's segments that were acknowledged, even selectively. It is zero
// if conn is no open socket, and before Linux 4.18.
func CountDeliveredSegments(conn net.Conn) (count uint32) { return readInfo(conn).Delivered }

// CountOutOfOrderSegments returns the number of segments that conn has received after a missing one. It is zero
// if conn is no open socket, and before Linux 5.4.
func CountOutOfOrderSegments(conn net.Conn) uint32 { return readInfo(conn).Rcv_ooopack }

// GetRetransmissionTimeout returns the kernel's bound on conn's round trip, without the backoff after a loss, or
// zero if conn is no open socket.
func GetRetransmissionTimeout(conn net.Conn) time.Duration {
	info := readInfo(conn)
	return time.Duration(info.Rto) * time.Microsecond >> info.Backoff
}

// MeasureDelivery returns the zero value if conn is no open socket.
func MeasureDelivery(conn net.Conn) Delivery {
	info := readInfo(conn)
	return Delivery{float64(info.Total_retrans) / float64(max(info.Data_segs_out, 1)), info.Unacked > 0 || info.Notsent_bytes > 0}
}

// MeasurePath returns the zero value if conn is no open socket.
func MeasurePath(conn net.Conn) PathState {
	info := readInfo(conn)
	return PathState{time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond, int32(info.Total_retrans - info.Dsack_dups), info.Unacked > 0 || info.Notsent_bytes > 0}
}

// readInfo returns zeros if conn is no open socket.
func readInfo(conn net.Conn) (info unix.TCPInfo) {
	useDescriptor(conn, func(descriptor int) {
		if current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *current
		}
	})
	return info
}

func useDescriptor(socket any, use func(descriptor int)) {
	if conn, ok := socket.(syscall.Conn); ok {
		if raw, err := conn.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // fails if it is closed
		}
	}
}
