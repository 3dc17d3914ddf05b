//go:build !linux

package sendqueue

import "net"

// LimitUnsentBytes does nothing.
func LimitUnsentBytes(net.Listener, int) {}

// CountUnacknowledgedBytes returns zero.
func CountUnacknowledgedBytes(net.Conn) int { return 0 }
