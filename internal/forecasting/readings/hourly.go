// Package readings reads a home's meter readings from the files that meters and utilities export,
// and resamples them to the hourly series that the forecaster uses.
//
// Call [Load], or [LoadGrowingFile] on a meter. A format reader (table.go, nem12.go, greenbutton.go)
// takes lines, numbers and timestamps from package csvfile and streams the values into a collector, one
// channel per meter and register. normalize.go sorts each channel in UTC. interval.go and register.go turn
// its rows into segments, grid.go divides those among hours, and completeness.go voids the hours that lack a channel.
//
// An hour is right or missing: statistics may warn, refuse a file or void an hour, but never supply a value.
// docs/spec/readings.md states the rules. Whatever a file leaves ambiguous is an error that
// names the line and the command-line flag that resolves it. Whatever the reader skips, replaces or
// infers from the values is a [Warning].
//
// The package handles plaintext household data, so servers must never import it.
package readings

import "time"

// HoursPerDay is the number of values that an Hourly series holds for each local day.
const HoursPerDay = 24

// Hourly is one home's net import by local clock hour.
type Hourly struct {
	MeterID string
	// Start is midnight of the first day, in the home's time zone. If only the file's offsets are
	// known, the zone is the fixed offset of the last reading, which is the one that later days continue in.
	Start time.Time
	// KWh holds HoursPerDay values for each local day. Export is negative and a missing hour is NaN.
	// The hour that a 23-hour day skips is NaN; the hour that a 25-hour day repeats is the mean of both.
	KWh []float32
}

// GetDayCount returns the number of days in the series.
func (h *Hourly) GetDayCount() int {
	return len(h.KWh) / HoursPerDay
}

// GetDay returns the values of the day at dayIndex. The result aliases h.KWh.
func (h *Hourly) GetDay(dayIndex int) []float32 {
	return h.KWh[dayIndex*HoursPerDay : (dayIndex+1)*HoursPerDay]
}

// GetDate returns midnight of the day at dayIndex, which may lie outside the series.
func (h *Hourly) GetDate(dayIndex int) time.Time {
	year, month, day := h.Start.Date()
	return findDayStart(time.Date(year, month, day+dayIndex, 12, 0, 0, 0, h.Start.Location()))
}

// findDayStart returns the first instant of noon's day: midnight, or 01:00 where daylight saving
// skips midnight.
func findDayStart(noon time.Time) time.Time {
	year, month, day := noon.Date()
	start := time.Date(year, month, day, 0, 0, 0, 0, noon.Location())
	if start.Day() != day {
		return start.Add(time.Hour)
	}
	return start
}
