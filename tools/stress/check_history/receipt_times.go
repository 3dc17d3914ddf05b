package main

import (
	"slices"
	"sort"
	"time"
)

// uploadLog holds what one meter's upload requests show in one round.
type uploadLog struct {
	ciphertextTime time.Time // the start of its first ciphertext request
	receiptTime    time.Time // the end of the first response with a receipt
	isDenied       bool      // one of its own requests got 410, after which a meter discards the upload
}

// checkpointExchange is one `checkpoint` message of a key holder. It acknowledges the answer to the previous one, even if it is canceled.
type checkpointExchange struct {
	startTime, endTime time.Time
	isAnswered         bool
}

func (r *round) getUploadLog(meterID uint32) *uploadLog {
	if r.uploads[meterID] == nil {
		r.uploads[meterID] = new(uploadLog)
	}
	return r.uploads[meterID]
}

func keepEarliestTime(earliest *time.Time, candidate time.Time) {
	if earliest.IsZero() || candidate.Before(*earliest) {
		*earliest = candidate
	}
}

// hasAcknowledged reports whether a key holder has, before the upload's receipt, acknowledged a checkpoint that it got after the upload began.
func hasAcknowledged(exchanges []checkpointExchange, upload *uploadLog) bool {
	index := sort.Search(len(exchanges), func(index int) bool { return exchanges[index].endTime.After(upload.ciphertextTime) })
	for ; index+1 < len(exchanges); index++ {
		if exchanges[index].isAnswered {
			return exchanges[index+1].startTime.Before(upload.receiptTime)
		}
	}
	return false
}

// checkReceiptTimes requires that each receipt follows the acknowledgments or endorsements of signingQuorum key holders, and that
// no server denies its upload unless the round reports lost state.
func checkReceiptTimes(name string, r *round) {
	for _, exchanges := range r.checkpoints {
		slices.SortFunc(exchanges, func(a, b checkpointExchange) int { return a.startTime.Compare(b.startTime) })
	}
	for meterID, upload := range r.uploads {
		if upload.receiptTime.IsZero() {
			continue
		}
		evidence["receipt times checked"]++
		acknowledgmentCount, endorsementCount := 0, 0
		for _, exchanges := range r.checkpoints {
			if hasAcknowledged(exchanges, upload) {
				acknowledgmentCount++
			}
		}
		for _, startTime := range r.messageTimes["endorse"] {
			if startTime.Before(upload.receiptTime) {
				endorsementCount++
			}
		}
		if count := max(acknowledgmentCount, endorsementCount); count < signingQuorum {
			addViolation("receipt-quorum", "meter %d got its receipt of round %s after %d key holders had stored the upload, expected at least %d", meterID, name, count, signingQuorum)
		}
		if upload.isDenied && !r.mayHaveLostState() {
			addViolation("denials", "the upload of meter %d in round %s has both a receipt and an answer of 410", meterID, name)
		}
	}
}
