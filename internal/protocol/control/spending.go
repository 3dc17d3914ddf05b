package control

import (
	"cmp"
	"math"
	"time"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Spending bounds the privacy budget that the most exposed home has spent in the rounds that the coordinator has recorded.
// Servers keep no account per home, so it assumes a home that uploaded whenever it could. Each meter's own ledger enforces the budget.
type Spending struct {
	// EarlierRho was spent in earlier tasks of the current budget epoch.
	EarlierRho float64 `json:"earlier_rho"`
	// UploadRoundCount is the number of the current task's finished rounds that may have opened their uploads.
	UploadRoundCount int `json:"upload_round_count"`
	// HasUnknownTasks means that the epoch may have had tasks of which the cluster has no account. EarlierRho is then
	// at least a whole budget, but no bound, because their budget may have been larger.
	HasUnknownTasks bool `json:"has_unknown_tasks"`
}

// Code implements [wire.Message].
func (s *Spending) Code(c *wire.Codec) {
	c.Float64(&s.EarlierRho)
	c.Int(&s.UploadRoundCount)
	c.Bool(&s.HasUnknownTasks)
}

// BoundRho returns the most that a home has spent in the budget epoch of current, the current task's policy.
func (s *Spending) BoundRho(current *policy.Policy) float64 {
	taskRho := float64(min(s.UploadRoundCount, current.MaxParticipations)) * current.ComputeParticipationCost()
	return max(s.EarlierRho, taskRho, min(s.EarlierRho+taskRho, current.ComputeBudget()))
}

// CountRemainingUploads returns the number of uploads that every home can still make in the current task, besides reservedCount.
func (s *Spending) CountRemainingUploads(current *policy.Policy, reservedCount int) int {
	if s.HasUnknownTasks {
		return 0
	}
	const roundingTolerance = 1e-6 // of an upload
	affordableCount := int((current.ComputeBudget()-s.BoundRho(current))/current.ComputeParticipationCost() + roundingTolerance)
	return max(min(affordableCount, current.MaxParticipations-s.UploadRoundCount)-reservedCount, 0)
}

// ProveRhoBound is [Spending.BoundRho] without any record of rounds: a meter uploads at most once per draw, and only for a
// draw that its own clock has almost reached. earlierBudgetRho is [Status.EarlierBudgetRho]. If that is unknown, the bound is infinite.
func ProveRhoBound(current *policy.Policy, earlierBudgetRho float64, now time.Time) float64 {
	if current.MayContinueEpoch() || !current.HasClockNumbers() {
		return cmp.Or(FindLargestBudget(current, earlierBudgetRho), math.Inf(1))
	}
	drawCount := int64(current.CountDraws(now.Add(policy.MaxClockOffset)))
	return float64(min(drawCount, int64(current.MaxParticipations))) * current.ComputeParticipationCost()
}

// FindLargestBudget returns the largest budget of current and the earlier tasks of its epoch, or 0 if that is unknown.
func FindLargestBudget(current *policy.Policy, earlierBudgetRho float64) float64 {
	if earlierBudgetRho == 0 && current.MayContinueEpoch() {
		return 0
	}
	return max(earlierBudgetRho, current.ComputeBudget())
}
