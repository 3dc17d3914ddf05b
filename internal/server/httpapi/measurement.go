package httpapi

import (
	"strconv"

	"blindcohort/internal/protocol"
)

// GetMeasurementVersion returns the value of [protocol.MeasurementVersionHeader], or 1 if the request has none.
func (c *Call) GetMeasurementVersion() int {
	version, _ := strconv.Atoi(c.request.Header.Get(protocol.MeasurementVersionHeader))
	return max(version, 1)
}
