package client

import (
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// TCP fills the queue of a slow link, which can hold minutes of its bytes. Acknowledgments and new connections then wait as long, and
// a loss at its end stalls the transfer. A request with [Request.ByteTime] therefore keeps few bytes in flight. journal/deadline-of-turns.md has the measurements.
const (
	// The window has the bytes of windowQueueTime plus one handshake, which is at least two round trips.
	windowQueueTime = 2 * time.Second
	// minSendWindow is three segments. A link that needs more than maxSendWindow is left to TCP.
	minSendWindow, maxSendWindow = 4 << 10, 32 << 10
	// maxQueuedSize bounds the bytes before an acknowledgment: a window of minSendWindow, and its retransmissions.
	maxQueuedSize = 3 * minSendWindow
	// The kernel signals no room in so small a window.
	windowPollInterval = 20 * time.Millisecond
)

// computeSendWindow returns the limit on unacknowledged bytes for [Request.ByteTime], or zero for none.
func (c *Client) computeSendWindow(byteTime time.Duration) int {
	if byteTime <= 0 {
		return 0
	}
	size := (windowQueueTime + time.Duration(c.handshakeTime.Load())) / byteTime
	if size > maxSendWindow {
		return 0
	}
	return max(int(size), minSendWindow)
}

// writeWithinWindow is the Write of s.Conn, but keeps the unacknowledged bytes within s.sendWindow.
func (s *socket) writeWithinWindow(buffer []byte) (written int, _ error) {
	if s.sendWindow == 0 {
		return s.Conn.Write(buffer)
	}
	for {
		room := max(s.sendWindow-sendqueue.CountUnacknowledgedBytes(s.Conn), 0)
		size, err := s.Conn.Write(buffer[written:min(written+room, len(buffer))]) // an empty write also reports a reset or the deadline
		if written += size; err != nil || written == len(buffer) {
			return written, err
		}
		if room == 0 {
			time.Sleep(windowPollInterval)
		}
	}
}
