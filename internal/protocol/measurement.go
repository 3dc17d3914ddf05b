package protocol

// MeasurementVersionHeader gives, on a check-in, the latest format version of a measurement that the meter can upload to. A meter
// without it knows only version 1, and would be charged for an upload of zeros.
const MeasurementVersionHeader = "Measurement-Version"

// GetMeasurementVersion returns the format version of the bundle's measurement, or 0 in a training round.
func (b *Bundle) GetMeasurementVersion() int {
	if !b.IsMeasurement() {
		return 0
	}
	return int(b.Measurement[0])
}
