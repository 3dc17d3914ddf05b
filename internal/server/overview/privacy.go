package overview

import (
	"fmt"
	"math"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/privacy"
)

// checkInGrace is how long a roster may be too small before the possible causes are named.
const checkInGrace = 15 * time.Second

// Privacy says what training has cost a home that uploaded whenever it could. All fields but the last follow from the rounds that the
// coordinator has recorded, which lack any that it has forgotten without a trace; see [control.Spending].
type Privacy struct {
	// MaxUploadCount and MaxEpsilonSpent cover the current task.
	MaxUploadCount  int     `json:"max_upload_count"`
	MaxEpsilonSpent float64 `json:"max_epsilon_spent"`
	// MaxEpochEpsilonSpent includes the earlier tasks of the budget epoch. It is nil if the cluster may not know them all.
	MaxEpochEpsilonSpent *float64 `json:"max_epoch_epsilon_spent"`
	// MinRemainingUploadCount is the number of training uploads that the rest of the budget pays for. It is 0 if that is unknown.
	MinRemainingUploadCount int `json:"min_remaining_upload_count"`
	// EpsilonBound covers the budget epoch, and holds whatever the servers have stored; see [control.ProveRhoBound].
	// It is nil if the budget of an earlier task is unknown.
	EpsilonBound *float64 `json:"epsilon_bound"`
}

func (r *Report) summarizePrivacy(now time.Time) *Privacy {
	epoch := r.Spending
	if HasReached(r.Status, protocol.PhaseUpload) {
		epoch.UploadRoundCount++
	}
	computeEpsilon := func(rho float64) float64 {
		if rho > 0 {
			return privacy.ComputeEpsilon(rho, r.Policy.Delta)
		}
		return 0
	}
	task, epochRho := control.Spending{UploadRoundCount: epoch.UploadRoundCount}, epoch.BoundRho(r.Policy)
	summary := &Privacy{
		MaxUploadCount:          min(epoch.UploadRoundCount, r.Policy.MaxParticipations),
		MaxEpsilonSpent:         computeEpsilon(task.BoundRho(r.Policy)),
		MinRemainingUploadCount: epoch.CountRemainingUploads(r.Policy, r.ReservedUploadCount),
	}
	if rhoBound := control.ProveRhoBound(r.Policy, r.EarlierBudgetRho, now); !math.IsInf(rhoBound, 1) {
		summary.EpsilonBound = new(computeEpsilon(max(epochRho, rhoBound)))
	}
	if !epoch.HasUnknownTasks {
		summary.MaxEpochEpsilonSpent = new(computeEpsilon(epochRho))
	}
	return summary
}

// DescribeSpending says what the recorded rounds have cost, and how many uploads are left.
func (r *Report) DescribeSpending() string {
	const subject = "By the recorded rounds, a home that uploaded in each has spent epsilon"
	spent := r.Privacy.MaxEpochEpsilonSpent
	if spent == nil {
		return fmt.Sprintf("%s %.2f of %v in this task. This cluster may lack the record of other rounds, so that home may have spent its whole budget and have no upload left.",
			subject, r.Privacy.MaxEpsilonSpent, r.Policy.Epsilon)
	}
	var scope string
	if r.Spending.EarlierRho > 0 {
		scope = ", earlier tasks of this budget included,"
	}
	var reserve string
	if r.ReservedUploadCount > 0 {
		reserve = fmt.Sprintf(" for training, besides %d for load profiles", r.ReservedUploadCount)
	}
	return fmt.Sprintf("%s %.2f of %v%s and has %d of %d uploads left%s.",
		subject, *spent, r.Policy.Epsilon, scope, r.Privacy.MinRemainingUploadCount, r.Policy.MaxParticipations, reserve)
}

// DescribePrivacyBound states [Privacy.EpsilonBound].
func (r *Report) DescribePrivacyBound() string {
	const subject = "Whatever the servers have recorded, no home has spent more than"
	if r.Privacy.EpsilonBound == nil {
		return fmt.Sprintf("%s the largest epsilon of this budget's tasks. This task has %v, and the cluster does not know all the others.", subject, r.Policy.Epsilon)
	}
	return fmt.Sprintf("%s epsilon %.2f of this budget, at delta %v.", subject, *r.Privacy.EpsilonBound, r.Policy.Delta)
}

// listBudgetWarnings says when a task may wait for meters that cannot come, until a round has shown that enough can.
// A task without training steps needs no budget but the reserve.
func (r *Report) listBudgetWarnings() []string {
	if r.Privacy.MaxUploadCount > 0 || r.Privacy.MinRemainingUploadCount > 0 || r.CountCompletedSteps() >= r.Policy.Recipe.RoundCount {
		return nil
	}
	cause := "earlier tasks may have spent the privacy budgets of the most active homes"
	if r.Spending.HasUnknownTasks {
		cause = "this cluster may lack the record of earlier tasks. If those had rounds, they may have spent the homes' privacy budgets"
	}
	return []string{cause + ", and a meter without budget does not check in. If too few do, " +
		"`blindcohort authority task POLICY_FILE --reset-privacy-budget` continues at a further cost in privacy"}
}

// DescribeTurnout says whether enough meters check in, and what may keep the others away. It returns "" if no round has shown that yet.
func (r *Report) DescribeTurnout() string {
	turnout, requiredCount := r.Training.Turnout, r.Policy.MinRosterSize
	switch {
	case r.Phase == protocol.PhaseCheckIn.String() && r.GetPhaseAge() >= checkInGrace && r.RosterCount < requiredCount && len(r.Outages) == 0:
		return fmt.Sprintf("Too few meters have checked in so far: %d, and the round needs %d. %s", r.RosterCount, requiredCount, r.explainAbsentMeters())
	case turnout == nil:
		return ""
	case turnout.RosterCount < requiredCount:
		return fmt.Sprintf("Too few meters checked in last time: %d, and a round needs %d. %s", turnout.RosterCount, requiredCount, r.explainAbsentMeters())
	}
	text := fmt.Sprintf("The latest roster had %d meters (at most %d so far), and a round needs %d.", turnout.RosterCount, turnout.PeakRosterCount, requiredCount)
	if r.hasSpentBudgets() {
		text += " The most active homes may have no budget left, so the next roster may be smaller."
	}
	return text
}

// hasSpentBudgets reports whether the recorded rounds suffice to spend a budget.
func (r *Report) hasSpentBudgets() bool {
	hasReserve := r.IsMeasurementRound && r.ReservedUploadCount > 0
	return r.Privacy.MinRemainingUploadCount == 0 && !r.Spending.HasUnknownTasks && !hasReserve
}

func (r *Report) explainAbsentMeters() string {
	switch {
	case r.hasSpentBudgets():
		return "Budgets may have run out: a home that uploaded in every round has none left."
	case r.Spending.HasUnknownTasks:
		return "The others are offline, cannot take part, or have spent their budgets in rounds of which this cluster has no record."
	}
	return "The recorded rounds leave every home some budget, so the others are probably offline or cannot take part."
}
