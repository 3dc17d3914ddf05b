package client

import "time"

// CanMeasureRate reports whether a response body of size bytes gives [Client.EstimateTransferTime] a measurement.
func CanMeasureRate(size int) bool { return size > tlsRecordSize }

// recordTransfer takes the rate of a body of size bytes, unless that is too small for a measurement.
func (c *Client) recordTransfer(size int, bodyTime time.Duration) {
	if CanMeasureRate(size) {
		c.byteTime.Store(int64(bodyTime) / int64(size-firstRecordSize))
		c.isRateCurrent.Store(true)
	}
}
