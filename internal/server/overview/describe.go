package overview

import (
	"fmt"
	"strings"
	"time"

	"blindcohort/internal/protocol/control"
)

// NoLeaderRemedy tells an operator what to do when [Fetch] fails.
const NoLeaderRemedy = "Start the coordinator's replicas that are unreachable, or restore their network: a leader needs a majority, " +
	"and a replica that has rebooted may need every member. In a new cluster, run `blindcohort server --config CONFIG_FILE --bootstrap` once per replica first. " +
	"Meters retry by themselves, and no receipt is lost."

// DescribeRole returns "leader", "follower", "degraded", "unready" or "unreachable", and the cause of the last three.
func DescribeRole(member *control.MemberStatus) (role, cause string) {
	switch {
	case member.IsSilent:
		return "unreachable", "no response before the timeout"
	case member.Error != "":
		return "unreachable", strings.TrimPrefix(member.Error, member.PeerAddress+": ")
	case !member.IsServing:
		return "unready", member.Reason
	case member.Degradation != "":
		return "degraded", member.Degradation
	case member.IsLeader:
		return "leader", ""
	}
	return "follower", ""
}

// SumDuration returns the time that a finished round took. Its phases lack the time before the last start of the leader's process.
func SumDuration(summary *control.RoundSummary) time.Duration {
	seconds := 0.0
	for _, phase := range summary.Phases {
		seconds += phase.Seconds
	}
	duration := time.Duration(seconds * float64(time.Second))
	if summary.OpeningUnixNano == 0 || summary.EndUnixNano == 0 {
		return duration
	}
	return max(duration, time.Duration(summary.EndUnixNano-summary.OpeningUnixNano))
}

// FormatDuration returns [SumDuration] as text. A round that the coordinator has forgotten has no timing.
func FormatDuration(summary control.RoundSummary) string {
	if len(summary.Phases) == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f s", SumDuration(&summary).Seconds())
}

func (r *Report) isFinished() bool { return r.State == StateComplete || r.State == StateUntrained }

// DescribeRemainingRounds says how many more rounds may open.
func (r *Report) DescribeRemainingRounds() string {
	if r.isFinished() {
		return "the task has no steps left"
	} else if r.IsMeasuring() && r.HaltReason == "" {
		return "rounds open until the measurement is complete"
	}
	if r.HaltReason != "" {
		const remedy = ", so no round opens until an operator publishes a new task and resumes training"
		switch {
		case r.Policy == nil || r.IsMeasuring():
		case r.CountCompletedSteps() >= r.Policy.Recipe.RoundCount:
			return "the task has no steps left" + remedy
		case hasExhaustedDraws(r.Status):
			return "the task has no rounds left" + remedy
		}
		return "no round opens until an operator resumes training"
	}
	switch r.RemainingRoundCount {
	case control.Unlimited:
		return "rounds open until the task is complete"
	case 0:
		return "no further round may open"
	case 1:
		return "one more round may open"
	}
	return fmt.Sprintf("%d more rounds may open", r.RemainingRoundCount)
}

// CountCompletedSteps returns the number of the task's training steps that are done.
func (r *Report) CountCompletedSteps() int { return max(int(r.Step)-1, 0) }

// GetPhaseAge returns how long the leader has observed the current phase.
func (r *Report) GetPhaseAge() time.Duration { return time.Duration(r.PhaseSeconds) * time.Second }

// GetLabel returns the counter's name with spaces.
func (c Counter) GetLabel() string {
	return strings.NewReplacer("check_ins", "check-ins", "_", " ").Replace(c.Name)
}
