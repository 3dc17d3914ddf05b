package client

import (
	"time"

	"blindcohort/internal/platform/sendqueue"
)

// GetStallTime returns the total time that the connections of the session's client have spent recovering from retransmission
// timeouts. Unlike [Session.GetSilentTime], it includes an outage that a connection has survived.
func (s *Session) GetStallTime() time.Duration { return time.Duration(s.client.stallTime.Load()) }

// recordStallTime adds the stalls since its last call to the client's total.
func (c *connection) recordStallTime() {
	total := max(c.stallTime, sendqueue.MeasureStallTime(c.socket.Conn)) // The socket may be closed.
	c.client.stallTime.Add(int64(total - c.stallTime))
	c.stallTime = total
}
