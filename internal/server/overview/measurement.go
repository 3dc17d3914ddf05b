package overview

import (
	"fmt"
	"time"
)

// DescribeMeasurement summarizes the last measurement of the load profiles, or returns "" if the task has no budget for one.
func (r *Report) DescribeMeasurement() string {
	m := r.Measurement
	switch {
	case r.IsMeasuring():
		return fmt.Sprintf("%d of at most %d measurement rounds are complete, with %d uploads", m.RoundCount, m.PlannedRoundCount, m.ReceiptCount)
	case m != nil && m.RoundCount > 0:
		return fmt.Sprintf("measured on %s, with %d uploads (rounds: %d)", time.Unix(m.StartUnix, 0).UTC().Format(time.DateOnly), m.ReceiptCount, m.RoundCount)
	case r.Policy != nil && r.Policy.ProfileYears > 0:
		return "not measured yet; run `blindcohort operator measure` once the groups are trained"
	}
	return ""
}

// LacksPlots reports whether a finished measurement has results that the plots do not show.
func (r *Report) LacksPlots() bool {
	m := r.Measurement
	return m != nil && m.RoundCount > 0 && !r.IsMeasuring() && (r.Plots == nil || r.Plots.StartUnix != m.StartUnix || r.Plots.RoundCount != m.RoundCount)
}
