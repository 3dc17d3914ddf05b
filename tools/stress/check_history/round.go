package main

import (
	"crypto/ed25519"
	"flag"
	"fmt"
	"math"
	"strings"
	"time"
)

var maxUnreceiptedFraction = flag.Float64("max-unreceipted-fraction", 0.02, "share of a published round's roster that may be honest, charged and without a receipt")

// noiseStatistics pools the released noise, normalized by the variance that the policy requires.
var noiseStatistics struct{ squareSum, sampleCount, minPerMeterRatio float64 }

// roundCheck holds what the checks of one round share.
type roundCheck struct {
	*round
	name                   string
	taskPolicy             policy
	receipted              []*contribution
	clipNorm, weightSum    float64
	squareSum, sampleCount float64 // of the honest meters' noise
}

// mayHaveLostState reports whether the coordinator says that a group has lost the round's uploads or its outcome.
func (r *round) mayHaveLostState() bool {
	return r.result != nil && (r.result.Summary.Outcome == "unknown" || strings.Contains(r.result.Summary.Reason, "lost committed state"))
}

func checkRound(id uint64, r *round, taskPolicy policy) {
	name, summary := formatRound(id), &r.result.Summary
	evidence["rounds "+summary.Outcome]++
	receipted := checkReceipts(name, r, taskPolicy)
	unreceiptedCount := 0
	for meterID, c := range r.contributions {
		if c.Dishonesty == "" && r.receipts[meterID] == nil {
			unreceiptedCount++
		}
		if c.time.After(taskPolicy.expiry.Add(time.Second)) { // the record follows the encryption
			addViolation("expiry", "meter %d encrypted in round %s at %v, after the expiry %v", meterID, name, c.time, taskPolicy.expiry)
		}
	}
	evidence["honest uploads charged without a receipt"] += unreceiptedCount
	if strings.Contains(summary.Reason, "lost committed state") {
		evidence["rounds refused for lost state"]++
	}
	if *isVerbose {
		fmt.Printf("round %s %s roster=%d encrypted=%d receipts=%d unreceipted=%d %s\n", name, summary.Outcome, summary.RosterCount, len(r.contributions), len(receipted), unreceiptedCount, summary.Reason)
	}
	if summary.Outcome == "published" && summary.ReceiptCount != len(receipted) {
		addViolation("totals", "round %s counts %d uploads, but meters hold %d receipts", name, summary.ReceiptCount, len(receipted))
	}
	if summary.Outcome == "published" && float64(unreceiptedCount) > *maxUnreceiptedFraction*float64(summary.RosterCount) {
		addViolation("charges", "round %s charged %d of its roster of %d without a receipt, above -max-unreceipted-fraction %g", name, unreceiptedCount, summary.RosterCount, *maxUnreceiptedFraction)
	}
	checkModelTransition(id, summary.Outcome)
	if summary.Outcome != "published" {
		evidence["receipts without a result"] += len(receipted)
		if summary.ReceiptCount < len(receipted) && !r.mayHaveLostState() {
			addViolation("summary", "round %s is %s with %d uploads, but meters hold %d receipts", name, summary.Outcome, summary.ReceiptCount, len(receipted))
		}
	} else if len(r.result.Totals) == 0 {
		addViolation("history", "round %s is published, but the history lacks its totals", name)
	}
	(&roundCheck{round: r, name: name, taskPolicy: taskPolicy, receipted: receipted}).checkTotals()
}

// checkReceipts returns the contributions that have a receipt.
func checkReceipts(name string, r *round, taskPolicy policy) (receipted []*contribution) {
	for meterID, receipt := range r.receipts {
		evidence["receipts verified"]++
		if !ed25519.Verify(taskPolicy.receiptKey, computeDigest("receipt", receipt[:44]), receipt[44:]) {
			addViolation("receipts", "the receipt of meter %d in round %s has an invalid signature", meterID, name)
		}
		if r.contributions[meterID] == nil || r.sentHashes[meterID] != string(receipt[12:44]) {
			addViolation("receipts", "the receipt of meter %d in round %s is not for the ciphertext that it encrypted", meterID, name)
			continue
		}
		if r.contributions[meterID].IsInvalid {
			addViolation("invalid-uploads", "meter %d has a receipt for its %s upload in round %s", meterID, r.contributions[meterID].Dishonesty, name)
		}
		if proof := r.proofs[meterID]; proof == nil || !proof.hasSentCiphertext {
			addViolation("proofs", "meter %d has a receipt in round %s without a complete proof exchange", meterID, name)
		}
		receipted = append(receipted, r.contributions[meterID])
	}
	return receipted
}

func checkModelTransition(id uint64, outcome string) {
	before, hasBefore := bundleContents[id]
	if after, hasAfter := bundleContents[findNextVersion(id)]; hasBefore && hasAfter {
		evidence["model transitions"]++
		if isPublished := outcome == "published"; isPublished != (before.modelHash != after.modelHash) || isPublished && after.step != before.step+1 {
			addViolation("models", "round %s is %s; step went from %d to %d, models changed: %v", formatRound(id), outcome, before.step, after.step, before.modelHash != after.modelHash)
		}
	}
}

func (c *roundCheck) checkTotals() {
	// The clip norm is estimated from the meters' own counts, not taken from the product's parameters.
	var countSum float64
	for _, upload := range c.receipted {
		if upload.Dishonesty != "" {
			continue
		}
		for _, count := range upload.Counts {
			countSum += float64(count)
		}
		c.weightSum += float64(upload.Weight)
	}
	c.clipNorm = countSum / c.weightSum
	hasReleased := false
	for slot, total := range c.result.Totals {
		if len(total.Values) > 0 {
			hasReleased = true
			c.checkReleasedSlot(slot)
			continue
		}
		evidence["slots refused"]++
		if total.Count != 0 {
			addViolation("thin-slots", "round %s discloses the count of refused slot %d", c.name, slot)
		}
	}
	if !hasReleased {
		return
	}
	if outcome := c.result.Summary.Outcome; outcome != "published" {
		addViolation("totals", "round %s is %s, but has totals", c.name, outcome)
	}
	c.checkNoise()
	checkQuorums(c.name, c.round)
}

func (c *roundCheck) checkReleasedSlot(slot int) {
	total := c.result.Totals[slot]
	evidence["slots released"]++
	var expected, signal projection
	var expectedCount int64
	contributorCount := 0
	actual, squaredNorms := computeProjection(total.Values)
	for _, upload := range c.receipted {
		expectedCount += upload.Counts[slot]
		for row := range expected {
			noise := upload.Noised[slot][row]
			expected[row] += noise
			if upload.Dishonesty != "" {
				signal[row] += noise
				continue
			}
			if upload.Slot == slot {
				signal[row] += upload.Quantized[row]
				noise -= upload.Quantized[row]
			}
			c.squareSum += float64(noise) * float64(noise) / squaredNorms[row]
			c.sampleCount++
		}
		if upload.Dishonesty != "" { // docs/promises.md: stolen meters count as contributors
			contributorCount++
		} else if upload.Slot == slot {
			contributorCount += upload.Weight
		}
	}
	if actual != expected || total.Count != expectedCount {
		addViolation("totals", "slot %d of round %s is not the sum of the %d receipted contributions", slot, c.name, len(c.receipted))
	}
	if contributorCount < minGroupSize {
		addViolation("thin-slots", "slot %d of round %s was released with %d contributors", slot, c.name, contributorCount)
	}
	if smallest := evidence["smallest released group"]; smallest == 0 || contributorCount < smallest {
		evidence["smallest released group"] = contributorCount
	}
	for row := range actual {
		noiseStatistics.squareSum += math.Pow(float64(actual[row]-signal[row])/(c.taskPolicy.noiseMultiplier*c.clipNorm), 2) / squaredNorms[row]
		noiseStatistics.sampleCount++
	}
}

func (c *roundCheck) checkNoise() {
	if float64(len(c.receipted)) < c.taskPolicy.minUploadFraction*float64(c.result.Summary.RosterCount)-1e-6 {
		addViolation("noise", "round %s was released with %d uploads of a roster of %d", c.name, len(c.receipted), c.result.Summary.RosterCount)
	}
	// The estimate of clipNorm has the noise of all counts as its standard error.
	meterVariance := c.squareSum / c.sampleCount
	clipError := math.Sqrt(meterVariance*float64(len(c.receipted)*len(c.result.Totals))) / c.weightSum
	requiredDeviation := c.taskPolicy.noiseMultiplier * c.clipNorm
	ratio := meterVariance * float64(len(c.receipted)) / (requiredDeviation * requiredDeviation)
	if noiseStatistics.minPerMeterRatio == 0 || ratio < noiseStatistics.minPerMeterRatio {
		noiseStatistics.minPerMeterRatio = ratio
	}
	if ratio < 1-toleranceSigma*math.Hypot(math.Sqrt(2/c.sampleCount), 2*clipError/c.clipNorm) {
		addViolation("noise", "the meters of round %s added %.3f of the variance that z=%.2f requires", c.name, ratio, c.taskPolicy.noiseMultiplier)
	}
	if c.maxUpdateNorm > c.clipNorm+toleranceSigma*clipError {
		addViolation("noise", "an update of round %s has norm %.0f, above the clip norm %.0f", c.name, c.maxUpdateNorm, c.clipNorm)
	}
}

func checkQuorums(name string, r *round) {
	for kind, quorum := range map[string]int{"certify": signingQuorum, "endorse": signingQuorum, "gate": releaseQuorum, "release": releaseQuorum} {
		senderCount := 0
		for _, start := range r.messageTimes[kind] {
			if start.Before(r.result.EndTime) {
				senderCount++
			}
		}
		if senderCount < quorum {
			addViolation("quorum", "round %s has totals after %d %s messages, expected at least %d", name, senderCount, kind, quorum)
		}
	}
}
