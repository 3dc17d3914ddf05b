package checker

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/simulate/history"
)

// checkReceipts verifies that a meter has one valid receipt per round, for its own ciphertext, that
// every replica issues the same one, and that no replica denies it later.
func checkReceipts(r *round, finding *Finding) {
	firstTimes := map[identity.MeterID]time.Time{}
	for _, attempt := range r.uploads {
		if attempt.receipt == nil {
			continue
		}
		finding.addEvidence(1)
		if first, ok := firstTimes[attempt.meterID]; !ok || attempt.endTime.Before(first) {
			firstTimes[attempt.meterID] = attempt.endTime
		}
		if *attempt.receipt != *r.receipts[attempt.meterID] {
			finding.addViolation("meter %d has two different receipts; one is from %s", attempt.meterID, attempt.address)
		}
		if attempt.receipt.CiphertextHash != attempt.ciphertextHash {
			finding.addViolation("%s answered an upload of meter %d with the receipt of another", attempt.address, attempt.meterID)
		}
	}
	for _, attempt := range r.uploads {
		receipt := r.receipts[attempt.meterID]
		if receipt == nil || receipt.CiphertextHash != attempt.ciphertextHash || !isDenial(&attempt) || r.isAnsweredAfterLoss(&attempt) || r.isRightlyRefused() {
			continue
		}
		// A meter discards its upload after a denial, so one to its own request is wrong at any time.
		if isOwnRequest(attempt.purpose) || attempt.startTime.After(firstTimes[attempt.meterID]) {
			finding.addViolation("%s answered %d to the receipted upload of meter %d at %s",
				attempt.address, attempt.status, attempt.meterID, attempt.endTime.Format(time.RFC3339Nano))
		}
	}
	for _, meterID := range slices.Sorted(maps.Keys(r.receipts)) {
		_, isIssued := firstTimes[meterID]
		checkReceipt(r, meterID, isIssued, finding)
	}
}

// isDenial reports whether the answer says that the round does not include the upload.
func isDenial(attempt *uploadAttempt) bool {
	// Shards keep a limited number of past receipts.
	isExpired := attempt.purpose == history.PurposeStale && attempt.status == http.StatusNotFound
	return !isExpired && slices.Contains([]int{http.StatusNotFound, http.StatusConflict, http.StatusGone}, attempt.status)
}

func checkReceipt(r *round, meterID identity.MeterID, isIssued bool, finding *Finding) {
	receipt, s := r.receipts[meterID], r.sessionsByID[meterID]
	switch {
	case !isIssued:
		finding.addViolation("meter %d holds a receipt that no server sent", meterID)
	case s == nil || s.contribution == nil || s.record == nil:
		finding.addViolation("meter %d has a receipt, but did not contribute", meterID)
	case s.contribution.IsInvalid:
		finding.addViolation("meter %d has a receipt for an invalid upload (%s)", meterID, s.contribution.Dishonesty)
	case receipt.Round != r.id || receipt.MeterID != meterID || receipt.CiphertextHash != s.record.CiphertextHash:
		finding.addViolation("the receipt of meter %d is not for its upload of this round", meterID)
	case r.policy != nil && !r.policy.ReceiptKey.Verify(receipt.ComputeDigest(), receipt.Signature):
		finding.addViolation("the receipt of meter %d has an invalid signature", meterID)
	case s.hasOutcome && s.heldReceipt == nil && !s.isDiskReplaced && !r.lacksReceipts():
		finding.addViolation("meter %d was issued a receipt, but holds none after the round", meterID)
	}
}

// mayWithholdReceipts reports whether the round never ended, or was abandoned, before any decryption.
// Its receipts may then still have waited for key holders to store their checkpoint.
func (r *round) mayWithholdReceipts() bool {
	isIncomplete := r.result == nil || r.result.Summary.Outcome == control.Abandoned && !r.isPublished()
	return isIncomplete && len(r.listSenders(protocol.KindGate)) == 0 && len(r.listSenders(protocol.KindRelease)) == 0
}

// checkInclusion verifies that the verifiers attested to exactly the receipts that meters got. This also
// covers rounds and slots that release nothing.
func checkInclusion(r *round, finding *Finding) {
	if len(r.attestations) == 0 {
		return
	}
	rangeCount := max(r.attestations[0].summary.RangeCount, 1)
	leaves := map[int][]wire.Digest{}
	for _, meterID := range slices.Sorted(maps.Keys(r.receipts)) {
		rangeIndex := protocol.AssignPartition(meterID, rangeCount)
		leaves[rangeIndex] = append(leaves[rangeIndex], r.receipts[meterID].ComputeDigest())
	}
	roots, mayWithholdReceipts := map[int]wire.Digest{}, r.mayWithholdReceipts()
	for _, sent := range r.attestations {
		summary, expected := &sent.summary, leaves[sent.summary.RangeIndex]
		if _, ok := roots[summary.RangeIndex]; !ok {
			roots[summary.RangeIndex] = merkle.ComputeRoot(expected)
			finding.addEvidence(len(expected))
		}
		if mayWithholdReceipts && summary.RangeCount == rangeCount && summary.ContributorCount > len(expected) {
			if !slices.Contains(finding.UncheckedRounds, finding.location) {
				finding.UncheckedRounds = append(finding.UncheckedRounds, finding.location)
			}
		} else if summary.RangeCount != rangeCount || summary.ContributorCount != len(expected) || summary.ReceiptRoot != roots[summary.RangeIndex] {
			finding.addViolation("verifier %d attested to %d contributors in range %d, which are not the %d meters with receipts",
				sent.meterID, summary.ContributorCount, summary.RangeIndex, len(expected))
		}
	}
}
