package policy

import (
	"fmt"

	"blindcohort/internal/platform/memo"
	"blindcohort/internal/protocol/privacy"
)

// ComputeParticipationCost returns the zCDP rho that one upload costs.
func (p *Policy) ComputeParticipationCost() float64 {
	return privacy.ComputeParticipationCost(p.NoiseMultiplier)
}

// ComputeBudget returns the zCDP rho that a meter may spend in the budget epoch.
func (p *Policy) ComputeBudget() float64 { return privacy.ComputeRho(p.Epsilon, p.Delta) }

// ComputeFailureBudget returns the total [Policy.ComputeFailureCost] that a meter may spend in the budget epoch.
func (p *Policy) ComputeFailureBudget() float64 { return privacy.ComputeFailureBudget(p.Delta) }

var failureCostCache = memo.New[Policy, float64](2)

// ComputeFailureCost returns the part of delta that one upload costs: the probability that the round's
// noise is not Gaussian, or that its decryption weakens the key.
func (p *Policy) ComputeFailureCost() (float64, error) {
	return failureCostCache.Get(*p, func() (float64, error) {
		smallest, largest, err := p.deriveExtremeParameters()
		if err != nil {
			return 0, err
		}
		distance := float64(p.MaxRosterSize) * max(smallest.ComputeNoiseDistance(), largest.ComputeNoiseDistance())
		return privacy.ComputeNoiseFailureProbability(distance, p.ComputeParticipationCost()) + largest.ComputeExposureProbability(), nil
	})
}

func (p *Policy) checkBudget() error {
	if cost := p.ComputeParticipationCost(); float64(p.MaxParticipations)*cost <= p.ComputeBudget() {
		return nil
	}
	required := privacy.ComputeNoiseMultiplier(p.Epsilon, p.Delta, p.MaxParticipations)
	return fmt.Errorf("noise_multiplier %v is too low for max_participations %d at epsilon %v and delta %v: "+
		"raise it to %v, or lower max_participations", p.NoiseMultiplier, p.MaxParticipations, p.Epsilon, p.Delta, required)
}

func (p *Policy) checkFailureBudget() error {
	cost, err := p.ComputeFailureCost()
	if total := float64(p.MaxParticipations) * cost; err == nil && total > p.ComputeFailureBudget() {
		return fmt.Errorf("delta %v does not cover the failure probability of max_participations %d uploads in rosters of "+
			"up to %d: raise it to %.2g, or lower max_participations or max_roster_size",
			p.Delta, p.MaxParticipations, p.MaxRosterSize, 1.1*p.Delta*total/p.ComputeFailureBudget())
	}
	return err
}
