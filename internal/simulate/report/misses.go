package report

import (
	"blindcohort/internal/meter"
	"blindcohort/internal/simulate/load"
)

// classifyMiss returns why a meter has no receipt. Only the cause "charged" has cost privacy budget.
func classifyMiss(result *load.MeterResult) string {
	switch {
	case result.HasEncrypted:
		return "charged"
	case result.Outcome != "" && result.Outcome != meter.OutcomeMissed:
		return string(result.Outcome)
	case result.HasCheckedIn:
		return "late_for_key"
	}
	return "late_for_check_in"
}
