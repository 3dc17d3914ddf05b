package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/control"
)

// DescribeMeasurement summarizes the last measurement of the load profiles, or returns "" if the task has no budget for one.
func (r *Report) DescribeMeasurement() string {
	m := r.Measurement
	switch {
	case r.IsMeasuring():
		return fmt.Sprintf("%d of at most %d measurement rounds are complete, with %d uploads", m.RoundCount, m.PlannedRoundCount, m.ReceiptCount)
	case m != nil && r.IsMeasurementRound:
		return fmt.Sprintf("measurement round %d is open, and no further one is due", m.RoundCount+1)
	case m != nil && m.IsInterrupted:
		return fmt.Sprintf("the measurement of %s has stopped early, with %d uploads (rounds: %d); `blindcohort operator measure` continues it",
			formatUnixDate(m.StartUnix), m.ReceiptCount, m.RoundCount)
	case m != nil && m.Results != nil && m.Results.StartUnix == m.StartUnix:
		return fmt.Sprintf("measured on %s, with %d uploads (rounds: %d)%s", formatUnixDate(m.StartUnix), m.ReceiptCount, m.RoundCount, describeEarlierGroups(m.Results))
	case m != nil:
		text := fmt.Sprintf("the measurement of %s has stopped after %d uploads, without releasing a group", formatUnixDate(m.StartUnix), m.ReceiptCount+m.LostReceiptCount)
		if m.Results != nil {
			text += fmt.Sprintf("; the latest profiles were measured on %s%s", formatUnixDate(m.Results.StartUnix), describeEarlierGroups(m.Results))
		}
		return text
	case r.Policy != nil && r.Policy.ProfileYears > 0:
		return "not measured yet; run `blindcohort operator measure` once the groups are trained"
	}
	return ""
}

func formatUnixDate(unix int64) string { return time.Unix(unix, 0).UTC().Format(time.DateOnly) }

func describeEarlierGroups(results *control.MeasurementResults) string {
	if results.HasEarlierGroups {
		return "; the models have changed since, so the measured groups may differ from the current slots"
	}
	return ""
}

// LacksPlots reports whether a finished measurement has results that the plots do not show.
func (r *Report) LacksPlots() bool {
	if r.Measurement == nil || r.Measurement.Results == nil || r.IsMeasuring() {
		return false
	}
	results := r.Measurement.Results
	return r.Plots == nil || r.Plots.StartUnix != results.StartUnix || r.Plots.RoundCount != results.RoundCount
}
