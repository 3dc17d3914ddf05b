package report

import (
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/load"
)

// CountUnmeasured returns how many of the meters have not encrypted in a measurement round.
func (b *Builder) CountUnmeasured(ids []identity.MeterID) (count int) {
	for _, id := range ids {
		if !b.isMeasured[id] {
			count++
		}
	}
	return count
}

// hasBudget reports whether the meter's ledger permits an upload in the round.
func (c *roundCheck) hasBudget(id identity.MeterID) bool {
	if c.round.IsMeasurement {
		return !c.isMeasured[id]
	}
	return c.participationCounts[id] < c.Policy.CountTrainingUploads()
}

// countUpload accounts for a meter that has encrypted. Only a fault can make it forget an earlier load profile.
func (c *roundCheck) countUpload(meter *load.MeterResult) {
	c.participationCounts[meter.MeterID]++
	if !c.round.IsMeasurement {
		return
	}
	if c.isMeasured[meter.MeterID] && len(c.scenario.Faults) == 0 {
		c.addViolation("meter %d has uploaded a second load profile", meter.MeterID)
	}
	c.isMeasured[meter.MeterID] = true
}
