package checker

import (
	"math"

	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
)

// checkBudgets verifies that a meter encrypts at most once per round, with fresh randomness, and that the
// privacy loss of its encryptions stays within the policy's epsilon.
func checkBudgets(r *run, finding *Finding) error {
	headerHashes := map[pedersen.Digest]bool{}
	for _, part := range r.parts {
		for _, meterID := range part.listMeterIDs() {
			checkBudget(r, meterID, part.meters[meterID].events, finding)
			for _, s := range part.meters[meterID].sessions {
				if s.record == nil {
					continue
				}
				if headerHashes[s.record.HeaderHash] {
					finding.addViolation("meter %d repeated the randomness of another encryption in round %v", meterID, s.roundID)
				}
				headerHashes[s.record.HeaderHash] = true
			}
		}
	}
	return nil
}

func checkBudget(r *run, meterID identity.MeterID, events []event, finding *Finding) {
	const epsilonTolerance = 1e-4
	var lastRoundID protocol.RoundID
	spentRho := map[uint32]float64{} // by budget epoch
	for _, e := range events {
		if e.kind == diskReplaced {
			clear(spentRho) // a documented limit
		}
		if e.kind != updateEncrypted {
			continue
		}
		finding.addEvidence(1)
		if e.roundID <= lastRoundID {
			finding.addViolation("meter %d encrypted in round %v after round %v", meterID, e.roundID, lastRoundID)
		}
		lastRoundID = e.roundID
		if current := r.roundsByID[e.roundID]; current != nil && current.policy != nil {
			taskPolicy := current.policy
			spentRho[taskPolicy.BudgetEpoch] += 2 / (taskPolicy.NoiseMultiplier * taskPolicy.NoiseMultiplier)
			if epsilon := computeEpsilon(spentRho[taskPolicy.BudgetEpoch], taskPolicy.Delta); epsilon > taskPolicy.Epsilon*(1+epsilonTolerance) {
				finding.addViolation("meter %d reached epsilon %.4f in round %v, above the budget of %g", meterID, epsilon, e.roundID, taskPolicy.Epsilon)
			}
		}
	}
}

// computeEpsilon minimizes the Canonne-Kamath-Steinke bound over the order, by ternary search on the
// logarithm of its distance from 1.
func computeEpsilon(rho, delta float64) float64 {
	computeBound := func(exponent float64) float64 {
		order := 1 + math.Exp(exponent)
		return order*rho + math.Log1p(-1/order) - math.Log(delta*order)/(order-1)
	}
	low, high := -10.0, 15.0
	for high-low > 1e-3 {
		if third := (high - low) / 3; computeBound(low+third) < computeBound(high-third) {
			high -= third
		} else {
			low += third
		}
	}
	return computeBound(low)
}

// checkNoise verifies that the counts and the values of every slot have at least the documented noise
// in the uploads of honest meters. It measures the values before rounding, whose error would hide a deficit.
func checkNoise(r *round, finding *Finding) {
	if r.parameters == nil {
		return
	}
	// A projection's coefficients are uniform 16-bit integers. Their empirical variance differs from
	// the ideal by a few percent at most, which varianceTolerance covers.
	const (
		coefficientVariance = 1 << 32 / 12.0
		varianceTolerance   = 0.15
		falseAlarmExponent  = 30
	)
	projectionVariance := coefficientVariance * float64(r.policy.Recipe.GetUploadDimension())
	for slot := range r.slots {
		var sampleCount, countSquares, valueSquares float64
		for _, s := range r.sessions {
			if s.contribution == nil || s.contribution.Dishonesty != "" {
				continue
			}
			var (
				cleanCount      int
				cleanProjection history.Projection
			)
			if s.contribution.Slot == slot {
				cleanCount, cleanProjection = s.contribution.Weight*r.parameters.GetClipNorm(), s.contribution.Quantized
			}
			sampleCount++
			countSquares += math.Pow(float64(int(s.contribution.Counts[slot])-cleanCount), 2)
			for row, value := range r.getUnrounded(s.contribution)[slot] {
				valueSquares += math.Pow(float64(value-cleanProjection[row]), 2) / projectionVariance / float64(len(cleanProjection))
			}
		}
		finding.addEvidence(int(sampleCount))
		// Laurent and Massart: a chi-squared variable with k degrees of freedom is below k - 2 sqrt(k x)
		// with probability at most exp(-x).
		sigma := r.computeNoiseSigma()
		minSquares := (sampleCount - 2*math.Sqrt(sampleCount*falseAlarmExponent)) * sigma * sigma
		if countSquares < minSquares || valueSquares < minSquares*(1-varianceTolerance) {
			finding.addViolation("slot %d has noise of sigma %.1f on its counts and %.1f on its values, expected %.1f",
				slot, math.Sqrt(countSquares/sampleCount), math.Sqrt(valueSquares/sampleCount), sigma)
		}
	}
}

// getUnrounded returns the projections of the noised values of c without any rounding error.
func (r *round) getUnrounded(c *history.Contribution) []history.Projection {
	if r.parameters != nil && r.parameters.GetRoundingVariance() > 0 {
		return c.Unrounded
	}
	return c.Noised
}
