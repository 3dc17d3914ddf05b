// Package sendqueue limits and measures the kernel's send queue of a TCP socket. It does nothing on systems
// other than Linux, and for connections that are no sockets.
package sendqueue

import "time"

// Delivery describes what a connection has sent.
type Delivery struct {
	RetransmittedFraction float64 // of its segments
	IsPending             bool    // some of its bytes are not acknowledged
}

// PathState describes the network between a connection's two kernels.
type PathState struct {
	MinRoundTripTime time.Duration
	// LostCount is the number of its retransmitted segments, less those that the peer has reported as duplicates. A sudden delay causes such ones.
	LostCount int32
	IsPending bool // some of its bytes are not acknowledged
}
