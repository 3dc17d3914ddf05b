package httpapi

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// The coordinator polls every 50 ms, and the count holds the table's mutex.
const (
	// deliveryCheckInterval limits the system calls for a connection with unacknowledged bytes.
	deliveryCheckInterval = time.Second
	// maxVerificationCount limits the receipts that one count verifies.
	maxVerificationCount = 128
)

// deliveryCheck is the last result of [Progress.isUnreachableAt].
type deliveryCheck struct {
	deadline, time int64
	isPending      bool // the socket had unacknowledged bytes
}

// isUnreachableAt reports whether the last response on the open connection has lacked its acknowledgment, or the next poll, for [protocol.SilenceTimeout].
// A held poll is answered when its wait ends, so this detects the absence of a meter that has no work left, even if a proxy acknowledges for it.
// The caller holds the table's mutex.
func (p *Progress) isUnreachableAt(now int64) bool {
	deadline, check := p.transferTime.Load()+int64(protocol.SilenceTimeout), &p.deliveryCheck
	if now < deadline {
		return false
	}
	if p.expectsPoll.Load() {
		return true
	}
	if check.deadline != deadline || check.isPending && now >= check.time+int64(deliveryCheckInterval) {
		*check = deliveryCheck{deadline, now, p.measureDelivery(p.socket).IsPending}
	}
	return check.isPending
}

// addFinishedMeterLocked adds p to status if its meter, which has no work left in the uploads, is in the roster. Most meters wait for the result on a new
// connection, on which they present their receipt. That is verified only once they are unreachable, and then replaces the check-in, so that a meter counts once.
func (t *pendingTable) addFinishedMeterLocked(status *control.ReplicaStatus, p *Progress, now int64) {
	receipt, isInRoster := p.receipt.Load(), t.isInRosterLocked(p)
	if !p.IsOpen() || !isInRoster && (receipt == nil || receipt.Round != t.round) {
		return
	}
	switch status.FinishedUploadCount++; {
	case !p.isUnreachableAt(now):
	case isInRoster:
		status.UnreachableUploadCount++
	case t.verificationCount < maxVerificationCount:
		t.verificationCount++
		if p.receipt.Store(nil); status.ReceiptKey.Verify(receipt.ComputeDigest(), receipt.Signature) {
			t.setCheckInLocked(p, checkInID{receipt.Round, receipt.MeterID})
		}
	}
}
