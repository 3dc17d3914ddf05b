package checker

import (
	"math"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/simulate/history"
)

// checkTotals verifies that each released total is the sum of the contributions with receipts.
func checkTotals(r *round, finding *Finding) {
	if !r.isPublished() {
		return
	}
	summary := &r.result.Summary
	if summary.ReceiptCount != len(r.receipts) {
		finding.addViolation("the result has %d contributors, but %d meters have receipts", summary.ReceiptCount, len(r.receipts))
	}
	if summary.Outcome != control.Published {
		finding.addViolation("the round has totals, but its outcome is %s", summary.Outcome)
	}
	if summary.RosterCount < summary.ReceiptCount {
		finding.addViolation("roster_count is %d, but the result has %d contributors", summary.RosterCount, summary.ReceiptCount)
	}
	isReleased := r.listReleased()
	if !slices.Contains(isReleased, true) {
		finding.addViolation("the round is published without a total")
	}
	for slot, expected := range r.slots {
		if slot >= len(summary.Slots) || summary.Slots[slot].Released != isReleased[slot] {
			finding.addViolation("the summary and the totals disagree on whether slot %d is released", slot)
		}
		if !isReleased[slot] {
			continue
		}
		finding.addEvidence(1)
		total := r.result.Totals[slot]
		if actual := history.Project(total.Values); actual != expected.projection || total.Count != expected.noisedCount {
			finding.addViolation("slot %d has projection %v and count %d, but the receipted contributions sum to %v and %d",
				slot, actual, total.Count, expected.projection, expected.noisedCount)
		}
		if r.parameters != nil && slot < len(summary.Slots) {
			if size := float64(total.Count) / float64(r.parameters.GetClipNorm()); summary.Slots[slot].Size != size {
				finding.addViolation("slot %d has noised_size %v, but its count gives %v", slot, summary.Slots[slot].Size, size)
			}
		}
	}
}

// listVerdicts returns the distinct verdicts of the key holders. Each discloses the slots that it passes.
func (r *round) listVerdicts() []*protocol.Verdict {
	var verdicts []*protocol.Verdict
	for _, message := range r.messages {
		isEqual := func(other *protocol.Verdict) bool {
			return other.CanariesFailed == message.verdict.CanariesFailed &&
				slices.Equal(other.Passed, message.verdict.Passed) && slices.Equal(other.Counts, message.verdict.Counts)
		}
		if message.verdict != nil && !slices.ContainsFunc(verdicts, isEqual) {
			verdicts = append(verdicts, message.verdict)
		}
	}
	return verdicts
}

func hasPassed(verdict *protocol.Verdict, slot int) bool {
	return slot < len(verdict.Passed) && verdict.Passed[slot]
}

// isDisclosedByResult reports whether the coordinator's result has any value that is computed from the total of slot.
func (r *round) isDisclosedByResult(slot int) bool {
	totals, summaries := r.result.Totals, r.result.Summary.Slots
	return slot < len(totals) && (len(totals[slot].Values) > 0 || totals[slot].Count != 0) ||
		slot < len(summaries) && summaries[slot] != control.SlotSummary{}
}

// checkThinSlots verifies that no key holder and no server disclosed a slot with too few members.
func checkThinSlots(r *round, finding *Finding) {
	verdicts := r.listVerdicts()
	if r.result == nil || len(verdicts) == 0 && !r.isPublished() {
		return
	}
	for slot, sum := range r.slots {
		if sum.memberCount >= minGroupSize || r.isFilledByDishonestMeters(sum) {
			continue
		}
		finding.addEvidence(1)
		isDisclosed := func(verdict *protocol.Verdict) bool {
			return hasPassed(verdict, slot) || slot < len(verdict.Counts) && verdict.Counts[slot] != 0
		}
		if r.isDisclosedByResult(slot) || slices.ContainsFunc(verdicts, isDisclosed) {
			finding.addViolation("slot %d was decrypted from %d contributors", slot, sum.memberCount)
		}
	}
}

// isFilledByDishonestMeters reports whether a slot has enough distinct meters only with the dishonest ones,
// and their counts also exceed what the release threshold allows for.
func (r *round) isFilledByDishonestMeters(sum slotSum) bool {
	return r.parameters != nil && sum.memberCount+r.dishonestCount >= minGroupSize &&
		float64(sum.memberCount)+float64(sum.dishonestPart)/float64(r.parameters.GetClipNorm()) >= minGroupSize+r.computeInflationAllowance()
}

// checkGate recomputes each decision of the count gate from the receipted contributions.
func checkGate(r *round, finding *Finding) {
	verdicts := r.listVerdicts()
	if r.parameters == nil || len(verdicts) == 0 {
		return
	}
	if minCount := r.getMinContributorCount(); len(r.receipts) < minCount {
		finding.addViolation("%d uploads were decrypted, but the noise needs %d", len(r.receipts), minCount)
	}
	clipNorm := float64(r.parameters.GetClipNorm())
	threshold := minGroupSize + r.computeInflationAllowance() + gateMarginSigmas*r.computeNoiseSigma()*math.Sqrt(float64(len(r.receipts)))/clipNorm
	const thresholdTolerance = 0.01 // the sampler's sigma may be rounded up
	isReleased := r.listReleased()
	for _, verdict := range verdicts {
		if verdict.CanariesFailed {
			finding.addViolation("key holders found the sum malformed, although every server is honest")
			continue
		}
		for slot, sum := range r.slots {
			finding.addEvidence(1)
			count, isPassed := float64(sum.noisedCount)/clipNorm, hasPassed(verdict, slot)
			if isPassed && count < threshold*(1-thresholdTolerance) || !isPassed && count > threshold*(1+thresholdTolerance) {
				finding.addViolation("slot %d has noised count %.1f and threshold %.1f, but passed is %t", slot, count, threshold, isPassed)
			}
			if r.isPublished() && isReleased[slot] != isPassed {
				finding.addViolation("slot %d has passed %t, but released %t", slot, isPassed, isReleased[slot])
			}
		}
	}
	checkShareSizes(r, finding)
}

// checkShareSizes verifies that no decryption share has room for a slot that its verdict refuses.
func checkShareSizes(r *round, finding *Finding) {
	for _, message := range r.messages {
		if message.verdict == nil {
			continue
		}
		passedCount := 0
		for slot := range r.slots {
			if hasPassed(message.verdict, slot) {
				passedCount++
			}
		}
		if expectedSize := r.parameters.GetReleaseShareSize(passedCount); message.shareSize > expectedSize {
			finding.addViolation("meter %d sent a share of %d bytes for %d slots, expected %d bytes", message.meterID, message.shareSize, passedCount, expectedSize)
		}
	}
}
