//go:build !linux

package load

import "net"

// setSourceAddress does nothing: only Linux has more than one loopback address by default.
func setSourceAddress(*net.Dialer, net.IP) {}
