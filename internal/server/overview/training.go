package overview

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

const (
	// marginFactor is the number of standard deviations that hold 95% of Gaussian noise.
	marginFactor = 1.96
	// trendRoundCount is the most rounds that are averaged at each end of a trend.
	trendRoundCount = 3
)

// Training describes the rounds of the training schedule, which may span several tasks, as far as the history has them.
type Training struct {
	PublishedRoundCount int `json:"published_round_count"`
	RefusedRoundCount   int `json:"refused_round_count"`
	// Turnout is nil until a round of the current task has closed its check-in.
	Turnout *Turnout `json:"turnout,omitempty"`

	Rounds []control.RoundSummary `json:"-"` // oldest first
	Losses []LossEstimate         `json:"-"` // one per published round
}

// Turnout is the latest roster. Only meters with privacy budget check in, so it shows whether training can go on.
type Turnout struct {
	Round           protocol.RoundID `json:"round_id"`
	RosterCount     int              `json:"roster_count"`
	PeakRosterCount int              `json:"peak_roster_count"`
}

// LossEstimate is the mean loss of all meters in a round's released slots.
type LossEstimate struct {
	Round protocol.RoundID
	Step  uint32
	Loss  float64
	// Margin bounds the privacy noise in Loss with a probability of 95%.
	Margin float64
}

// listScheduleRounds returns the rounds of the current task, and those of the earlier tasks whose training it continues.
func listScheduleRounds(status *control.Status) []control.RoundSummary {
	sequence, nextStep := status.Policy.Sequence, status.Step
	history := slices.DeleteFunc(slices.Clone(status.History), func(summary control.RoundSummary) bool { return summary.IsMeasurement })
	for index, summary := range slices.Backward(history) {
		isContinued := nextStep > 1 && (summary.Step == nextStep-1 || summary.Step == nextStep && summary.Outcome != control.Published)
		if summary.Round.GetSequence() != sequence && !isContinued {
			return history[index+1:]
		}
		sequence, nextStep = summary.Round.GetSequence(), summary.Step
	}
	return history
}

func summarizeTraining(status *control.Status, parameters *lattice.Parameters) *Training {
	t := &Training{Rounds: listScheduleRounds(status)}
	for index := range t.Rounds {
		summary := &t.Rounds[index]
		switch summary.Outcome {
		case control.Refused:
			t.RefusedRoundCount++
		case control.Published:
			t.PublishedRoundCount++
		case control.Abandoned, control.Unknown:
		}
		if estimate, ok := estimateLoss(summary, parameters); ok {
			t.Losses = append(t.Losses, estimate)
		}
		// A round that ends before its roster is fixed has a count of 0, however many meters came.
		if summary.Round.GetSequence() == status.Policy.Sequence && (summary.RosterCount > 0 || strings.Contains(summary.Reason, "meters checked in")) {
			turnout := Turnout{summary.Round, summary.RosterCount, summary.RosterCount}
			if t.Turnout != nil {
				turnout.PeakRosterCount = max(turnout.PeakRosterCount, t.Turnout.PeakRosterCount)
			}
			t.Turnout = &turnout
		}
	}
	return t
}

// estimateLoss pools the released slots, whose noise is independent. The noise of a whole roster hardly
// depends on its size, so the parameters of any roster of the task will do.
func estimateLoss(summary *control.RoundSummary, parameters *lattice.Parameters) (LossEstimate, bool) {
	var lossSum, size, slotCount float64
	for _, slot := range summary.Slots {
		if slot.Released {
			lossSum, size, slotCount = lossSum+slot.Size*slot.Loss, size+slot.Size, slotCount+1
		}
	}
	if size <= 0 {
		return LossEstimate{}, false
	}
	spec := parameters.GetSpec()
	uploadFraction := float64(summary.ReceiptCount) / float64(max(summary.RosterCount, 1))
	totalSigma := parameters.GetNoiseSigma() * math.Sqrt(slotCount*uploadFraction*float64(spec.RosterSize))
	meanSigma := totalSigma / (size * rotation.Scale(spec.Dimension, parameters.GetClipNorm()))
	return LossEstimate{summary.Round, summary.Step, lossSum / size, marginFactor * recipe.DecodeLossSigma(meanSigma)}, true
}

// hasReleasedNothing reports whether the task has had refused rounds, which use up steps, and no published one.
func (t *Training) hasReleasedNothing() bool {
	return t.RefusedRoundCount > 0 && t.PublishedRoundCount == 0
}

func (t *Training) listWarnings() []string {
	const remedy = "Meters that cannot use their readings or finish training upload empty updates, so run `blindcohort meter status` on a few. " +
		"If the groups were too small instead, plan a task with fewer slots or more meters"
	switch {
	case t.hasReleasedNothing():
		return []string{"nothing was trained: no round of this task released a slot, so the models have not improved. " + remedy}
	case len(t.Rounds) > 0 && t.Rounds[len(t.Rounds)-1].HasOnlyThinSlots():
		return []string{"the latest round charged the homes and released no slot. " + remedy}
	}
	return nil
}

// DescribeTrend compares the loss of the first and the latest published rounds. It returns "" if there are too few.
func (t *Training) DescribeTrend() string {
	count := min(len(t.Losses)/2, trendRoundCount)
	if count == 0 {
		return ""
	}
	first, latest := averageLosses(t.Losses[:count]), averageLosses(t.Losses[len(t.Losses)-count:])
	change, margin := latest.Loss-first.Loss, math.Hypot(first.Margin, latest.Margin)
	firstStep, lastStep := t.Losses[0].Step, t.Losses[len(t.Losses)-1].Step
	span := fmt.Sprintf("from step %d to step %d", firstStep, lastStep)
	if count > 1 {
		span = fmt.Sprintf("from the mean of steps %d to %d to that of steps %d to %d", firstStep, t.Losses[count-1].Step, t.Losses[len(t.Losses)-count].Step, lastStep)
	}
	if math.Abs(change) <= margin || first.Loss == 0 {
		return fmt.Sprintf("The loss changed by %+.3f %s, which is within the noise of ±%.3f.", change, span, margin)
	}
	verb := "fell"
	if change > 0 {
		verb = "rose"
	}
	return fmt.Sprintf("The loss %s by %.1f%% ± %.1f%% %s.", verb, 100*math.Abs(change)/first.Loss, 100*margin/first.Loss, span)
}

func averageLosses(estimates []LossEstimate) (mean LossEstimate) {
	count := float64(len(estimates))
	for _, estimate := range estimates {
		mean.Loss += estimate.Loss / count
		mean.Margin = math.Hypot(mean.Margin, estimate.Margin/count)
	}
	return mean
}
