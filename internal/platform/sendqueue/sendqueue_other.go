//go:build !linux

package sendqueue

import (
	"net"
	"syscall"
	"time"
)

// LimitUnsentBytes does nothing.
func LimitUnsentBytes(net.Listener, int) {}

// DelayAcknowledgments does nothing.
func DelayAcknowledgments(_, _ string, _ syscall.RawConn) error { return nil }

// DelayAcceptedAcknowledgments does nothing.
func DelayAcceptedAcknowledgments(net.Listener) {}

// Cork does nothing.
func Cork(net.Conn) {}

// DelayNextAcknowledgments does nothing.
func DelayNextAcknowledgments(net.Conn) {}

// SetReceiveWindow does nothing.
func SetReceiveWindow(net.Listener, int) {}

// CountOutOfOrderSegments returns zero.
func CountOutOfOrderSegments(net.Conn) uint32 { return 0 }

// SetSendWindow does nothing.
func SetSendWindow(net.Listener, int) {}

// CountUnacknowledgedBytes returns zero.
func CountUnacknowledgedBytes(net.Conn) int { return 0 }

// MeasureSilence returns zero.
func MeasureSilence(net.Conn) time.Duration { return 0 }

// MeasureStallTime returns zero.
func MeasureStallTime(net.Conn) time.Duration { return 0 }

// MeasureRoundTripTime returns zero.
func MeasureRoundTripTime(net.Conn) time.Duration { return 0 }

// GetRetransmissionTimeout returns zero.
func GetRetransmissionTimeout(net.Conn) time.Duration { return 0 }

// CountDeliveredSegments returns zero.
func CountDeliveredSegments(net.Conn) uint32 { return 0 }

// MeasureDelivery returns the zero value.
func MeasureDelivery(net.Conn) Delivery { return Delivery{} }

// MeasurePath returns the zero value.
func MeasurePath(net.Conn) PathState { return PathState{} }
