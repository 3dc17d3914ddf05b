package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// maxStatusAge exceeds the time that a status spends on a slow link, so a larger offset is that of a clock.
const maxStatusAge = 5 * time.Minute

// ListClockWarnings names the replicas whose clocks are wrong, and this machine if its time now is. Each warning ends with its remedy.
func ListClockWarnings(status *control.Status, now time.Time) (warnings []string) {
	for _, member := range ListReplicas(status) {
		if member.HasWrongClock() {
			warnings = append(warnings, fmt.Sprintf("the clock of replica %d of %s is %s the coordinator's majority; synchronize the clocks",
				member.ID, member.Group, formatClockOffset(time.Duration(member.ClockOffsetSeconds*float64(time.Second)))))
		}
	}
	if offset := now.Sub(status.Time); !status.Time.IsZero() && offset.Abs() > maxStatusAge {
		warnings = append(warnings, fmt.Sprintf("this machine's clock is %s the coordinator's majority. Meters refuse the rounds of a cluster "+
			"whose time is off by %v, so synchronize the clocks", formatClockOffset(offset), policy.MaxClockOffset))
	}
	return warnings
}

func formatClockOffset(offset time.Duration) string {
	if offset < 0 {
		return fmt.Sprintf("%v behind", offset.Abs().Round(time.Second))
	}
	return fmt.Sprintf("%v ahead of", offset.Round(time.Second))
}

func hasExhaustedDraws(status *control.Status) bool {
	return status.Draws != nil && status.Draws.RemainingCount == 0
}

func isWaitingForDraw(status *control.Status) bool {
	return status.Draws != nil && !status.Draws.NextTime.IsZero()
}

// DescribeDraws says how many rounds the task still permits, and at what pace. The report must have draws.
func (r *Report) DescribeDraws() string {
	if hasExhaustedDraws(r.Status) {
		return fmt.Sprintf("none of %d is left, so further rounds need a new task", r.Policy.MaxRound)
	}
	text := fmt.Sprintf("%d of %d are left, until %s; they permit %s",
		r.Draws.RemainingCount, r.Policy.MaxRound, FormatTime(r.Policy.GetEndTime().UnixNano()), r.Policy.DescribePace())
	if isWaitingForDraw(r.Status) {
		text += "; the next round must wait for its draw until " + FormatTime(r.Draws.NextTime.UnixNano())
	}
	return text
}

func (r *Report) listDrawWarnings() []string {
	stepCount := r.Policy.Recipe.RoundCount - r.CountCompletedSteps()
	if HasReached(r.Status, protocol.PhaseCheckIn) {
		stepCount-- // the open round has its draw
	}
	if r.Draws == nil || r.Draws.RemainingCount >= stepCount {
		return nil
	}
	return []string{fmt.Sprintf("the task has %d draws left for %d training steps. Sign the same policy file again with `blindcohort authority task`, "+
		"and publish it with `blindcohort operator task`; training continues at its step", r.Draws.RemainingCount, stepCount)}
}

// isWaitingForWindow allows for the time that a round takes to open once the window has.
func isWaitingForWindow(status *control.Status) bool {
	return !status.WindowOpeningTime.IsZero() || status.Window.ComputeDelay(status.Time.Add(-openingTimeout), func(time.Time) int { return 0 }) > 0
}
