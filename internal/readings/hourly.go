// Package readings reads a home's meter readings from the files that meters and utilities export,
// and resamples them to the hourly series that the forecaster uses.
//
// The package handles plaintext household data, so servers must never import it.
package readings

import "time"

// HoursPerDay is the number of values that an Hourly series holds for each local day.
const HoursPerDay = 24

// Hourly is one home's net import by local clock hour.
type Hourly struct {
	MeterID string
	// Start is midnight of the first day, in the home's time zone.
	Start time.Time
	// KWh holds HoursPerDay values for each local day. Export is negative and a missing hour is NaN.
	// The hour that a 23-hour day skips is NaN; the hour that a 25-hour day repeats is the mean of both.
	KWh []float32
}

// DayCount returns the number of days in the series.
func (h *Hourly) DayCount() int {
	return len(h.KWh) / HoursPerDay
}

// Day returns the values of the day at dayIndex. The result aliases h.KWh.
func (h *Hourly) Day(dayIndex int) []float32 {
	return h.KWh[dayIndex*HoursPerDay : (dayIndex+1)*HoursPerDay]
}

// Date returns midnight of the day at dayIndex, which may lie outside the series.
func (h *Hourly) Date(dayIndex int) time.Time {
	return h.Start.AddDate(0, 0, dayIndex)
}
