package httpapi

import "blindcohort/internal/platform/sendqueue"

// firstFlightSize is about what TCP sends before its first acknowledgment. That rarely overflows the queue of the
// client's own link, unlike the later flights.
const firstFlightSize = 14 << 10

// recordBodyBytes tells the inbound window whether a large body has lost a packet in its first flight.
func (c *Call) recordBodyBytes(size int) {
	previousSize := c.readSize
	if c.readSize += size; previousSize >= firstFlightSize || c.readSize < firstFlightSize {
		return
	}
	if conn := getMeterConn(c.request); conn != nil && conn.admission.Inbound != nil {
		conn.admission.Inbound.RecordFirstFlight(sendqueue.CountOutOfOrderSegments(conn.Conn) > 0)
	}
}
