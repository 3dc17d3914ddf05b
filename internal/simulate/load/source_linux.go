package load

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// setSourceAddress makes dialer connect from ip. The kernel picks the port when it knows the
// destination, so that connections to different servers can share one.
func setSourceAddress(dialer *net.Dialer, ip net.IP) {
	dialer.LocalAddr = &net.TCPAddr{IP: ip}
	control := dialer.Control
	dialer.Control = func(network, address string, conn syscall.RawConn) error {
		var optionErr error
		err := conn.Control(func(descriptor uintptr) {
			optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
		return errors.Join(err, optionErr, control(network, address, conn))
	}
}
