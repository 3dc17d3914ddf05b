package report

import (
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/load"
	"blindcohort/internal/simulate/scenario"
)

// checkDishonestMeters checks that the round refused every invalid upload and deal, and whom it accused.
func (c *roundCheck) checkDishonestMeters() {
	r, storedDealCount := c.round, 0
	c.justifiedFaults[r.RoundID] = map[control.MeterFault]bool{}
	for _, meter := range c.meters {
		if meter.Dishonesty != "" && meter.HasReceipt {
			r.DishonestReceiptCount++
		}
		// Reboots can make an honest meter a suspect, but never one that has a receipt.
		if !meter.HasReceipt && c.justifyFault(meter, control.FaultAbandonedAttempts) && !meter.HasInvalidUpload {
			c.AddWarning("round %d: meter %d has a valid upload and no receipt, and is suspected of %s", r.Round, meter.MeterID, control.FaultAbandonedAttempts)
		}
		switch {
		case meter.HasInvalidUpload && meter.HasReceipt:
			c.addViolation("meter %d got a receipt for an invalid upload (%s)", meter.MeterID, meter.Dishonesty)
		case meter.HasInvalidUpload:
			if c.justifyFault(meter, control.FaultInvalidUpload) {
				r.InvalidUploadCount++
			}
		case meter.Dishonesty == scenario.BehaviorSelectiveDeal:
			if meter.HasStoredDeal {
				storedDealCount++
			}
			// Faults may leave too few of the cheated members to complain before the round ends.
			if !c.justifyFault(meter, control.FaultDisputedDeal) && meter.HasStoredDeal {
				c.AddWarning("round %d: meter %d corrupted shares of its deal, and is not suspected", r.Round, meter.MeterID)
			}
		case meter.Dishonesty == scenario.BehaviorBadDeal:
			if meter.HasStoredDeal {
				storedDealCount++
			}
			c.justifyFault(meter, control.FaultDisputedDeal)
			if c.justifyFault(meter, control.FaultInvalidDeal) {
				r.InvalidDealCount++
			} else if meter.HasStoredDeal && r.Outcome == control.Published {
				c.addViolation("it was published without a proved complaint about the bad deal of meter %d", meter.MeterID)
			}
		}
	}
	if expectedCount := c.scenario.CountBadDealers(); storedDealCount < expectedCount {
		c.AddWarning("round %d: only %d of %d bad deals reached the coordinator", r.Round, storedDealCount, expectedCount)
	}
	c.checkAccusations()
}

// justifyFault permits the cluster to accuse meter of a fault in this round, and reports whether it does.
func (c *roundCheck) justifyFault(meter load.MeterResult, kind control.FaultKind) (isListed bool) {
	fault := control.MeterFault{MeterID: meter.MeterID, Kind: kind, Round: c.round.RoundID}
	c.justifiedFaults[fault.Round][fault] = true
	return slices.Contains(c.MeterFaults, fault)
}

// checkAccusations also covers earlier rounds, whose faults may reach the coordinator late.
func (c *roundCheck) checkAccusations() {
	for _, fault := range c.MeterFaults {
		justified, isOfRun := c.justifiedFaults[fault.Round]
		isSimulated := int(fault.MeterID) < c.population.CountMeters()
		if isOfRun && !justified[fault] && (isSimulated || !c.AllowsOtherMeters) {
			c.addViolation("meter %d is falsely accused of %s in round %v", fault.MeterID, fault.Kind, fault.Round)
			justified[fault] = true // one violation suffices
		}
	}
}

// checkGroupSize checks a released slot. Dishonest meters with receipts contribute to every slot. They
// excuse too few real updates only if they can fill the allowance that the threshold has for them.
func (c *roundCheck) checkGroupSize(index int, slot *Slot, parameters *lattice.Parameters) {
	if slot.TrueCount >= lattice.MinGroupSize {
		return
	}
	dishonestCount := c.countMeters(func(meter load.MeterResult) bool { return meter.HasReceipt && meter.Dishonesty.ChangesUpload() })
	maxCount := float64(slot.TrueCount) + float64(dishonestCount)*(1+float64(parameters.GetCountMargin())/float64(parameters.GetClipNorm()))
	if slot.TrueCount+dishonestCount < lattice.MinGroupSize || maxCount < parameters.ReleaseThreshold(0) {
		c.addViolation("slot %d was released with %d contributors, fewer than %d", index, slot.TrueCount, lattice.MinGroupSize)
	} else {
		c.AddWarning("round %d: slot %d was released with %d honest and %d dishonest contributors", c.round.Round, index, slot.TrueCount, dishonestCount)
	}
}
