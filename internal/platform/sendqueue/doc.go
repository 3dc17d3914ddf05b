// Package sendqueue limits and measures the kernel's send queue of a TCP socket. It does nothing on systems
// other than Linux, and for connections that are no sockets.
package sendqueue

// Delivery describes what a connection has sent.
type Delivery struct {
	RetransmittedFraction float64 // of its segments
	IsPending             bool    // some of its bytes are not acknowledged
}
