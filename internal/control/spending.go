package control

import (
	"blindcohort/internal/policy"
	"blindcohort/internal/wire"
)

// Spending bounds the privacy budget that the most exposed home has spent. Servers keep no account per
// home, so it assumes a home that uploaded whenever it could. Each meter's own ledger enforces the budget.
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
	taskRho := float64(min(s.UploadRoundCount, current.MaxParticipations)) * current.ParticipationCost()
	return max(s.EarlierRho, taskRho, min(s.EarlierRho+taskRho, current.Budget()))
}
