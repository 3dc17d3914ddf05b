package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// A round's number derives from the clock, and means nothing to a reader. This file names rounds by their step and time.

// FormatTime returns a time in UTC, or "-" if unixNano is 0.
func FormatTime(unixNano int64) string {
	if unixNano == 0 {
		return "-"
	}
	return time.Unix(0, unixNano).UTC().Format(time.DateTime + " MST")
}

// FormatStep returns a step of the training recipe, or "-" if it is unknown.
func FormatStep(step uint32) string {
	if step == 0 {
		return "-"
	}
	return fmt.Sprint(step)
}

// FormatSummaryStep is [FormatStep] for a round that may be a measurement round.
func FormatSummaryStep(summary control.RoundSummary) string {
	if summary.IsMeasurement {
		return "measurement"
	}
	return FormatStep(summary.Step)
}

// FormatRound returns a phrase such as "step 3 of task 1 (opened 2027-01-09 14:03:11 UTC)". If status does not have the
// round, the phrase has the time of its number, or else its ID.
func FormatRound(status *control.Status, round protocol.RoundID) string {
	var known control.RoundSummary
	if round == status.Round {
		known = control.RoundSummary{Step: status.Step, OpeningUnixNano: status.OpeningUnixNano, IsMeasurement: status.IsMeasurementRound}
	}
	for _, summary := range status.History {
		if summary.Round == round {
			known = summary
		}
	}
	if taskPolicy := status.Policy; known.Step == 0 {
		if taskPolicy != nil && taskPolicy.Sequence == round.GetSequence() && taskPolicy.HasClockNumbers() {
			return fmt.Sprintf("the round of %s in task %d", FormatTime(taskPolicy.GetRoundTime(round.GetNumber()).UnixNano()), taskPolicy.Sequence)
		}
		return fmt.Sprintf("round %v", round)
	}
	text := fmt.Sprintf("step %d of task %d", known.Step, round.GetSequence())
	if known.IsMeasurement {
		text = fmt.Sprintf("a measurement round of task %d", round.GetSequence())
	}
	if known.OpeningUnixNano != 0 {
		text += fmt.Sprintf(" (opened %s)", FormatTime(known.OpeningUnixNano))
	}
	return text
}

// DescribeCurrentRound names the open or the next round. The report must have a policy.
func (r *Report) DescribeCurrentRound() string {
	if r.CountCompletedSteps() >= r.Policy.Recipe.RoundCount && !r.IsMeasurementRound {
		return fmt.Sprintf("none left in task %d", r.Policy.Sequence)
	}
	return FormatRound(r.Status, r.Round)
}
