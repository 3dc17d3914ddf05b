package protocol

import (
	"encoding/base64"
	"time"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// ReceiptHeader is the header in which a meter presents its receipt while it polls for the end of the receipt's
// round. Servers that have all returned with old disks can learn of their loss in no other way.
const ReceiptHeader = "Receipt"

const (
	// PresentationTimeout limits one attempt to present a receipt to one replica.
	PresentationTimeout = 8 * time.Second
	// maxPresentationAttemptCount attempts reach a serving replica of a group of five that has a majority.
	maxPresentationAttemptCount = 3
	// presentationSlack covers a meter's silent windows before those attempts, and late timers.
	presentationSlack = 6 * time.Second
	// presentationSpacing limits the largest roster to 1,000 presentations a second, up to 120,000 meters.
	presentationSpacing = time.Millisecond
)

// ComputePresentationInterval returns how often a meter that holds a receipt tries its shard's replicas, one after the other.
func ComputePresentationInterval(terms *policy.Policy) time.Duration {
	return min(max(time.Duration(terms.MaxRosterSize)*presentationSpacing, MaxWait), MaxReturnDelay)
}

// ComputePresentationWindow returns the time within which a serving shard hears from every such meter that it can reach.
func ComputePresentationWindow(terms *policy.Policy) time.Duration {
	return ComputePresentationInterval(terms) + maxPresentationAttemptCount*PresentationTimeout + presentationSlack
}

// FormatReceiptHeader returns the value of [ReceiptHeader].
func FormatReceiptHeader(receipt *Receipt) string {
	return base64.StdEncoding.EncodeToString(wire.Marshal(receipt))
}

// ParseReceiptHeader decodes the value of [ReceiptHeader]. It does not verify the signature.
func ParseReceiptHeader(value string) (*Receipt, error) {
	encoded, err := base64.StdEncoding.DecodeString(value)
	if err != nil {
		return nil, Errorf(Malformed, "header %s: %v", ReceiptHeader, err)
	}
	receipt := new(Receipt)
	return receipt, wire.Unmarshal(encoded, receipt)
}
