//go:build !linux

package sendqueue

import (
	"net"
	"time"
)

// LimitUnsentBytes does nothing.
func LimitUnsentBytes(net.Listener, int) {}

// CountUnacknowledgedBytes returns zero.
func CountUnacknowledgedBytes(net.Conn) int { return 0 }

// MeasureSilence returns zero.
func MeasureSilence(net.Conn) time.Duration { return 0 }

// GetRetransmissionTimeout returns zero.
func GetRetransmissionTimeout(net.Conn) time.Duration { return 0 }

// CountDeliveredSegments returns zero.
func CountDeliveredSegments(net.Conn) uint32 { return 0 }
