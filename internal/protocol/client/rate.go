package client

// CanMeasureRate reports whether a response body of size bytes gives [Client.EstimateTransferTime] a measurement.
func CanMeasureRate(size int) bool { return size > tlsRecordSize }
