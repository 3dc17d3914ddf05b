package protocol

import (
	"encoding/base64"

	"blindcohort/internal/protocol/wire"
)

// ReceiptHeader is the header in which a meter presents its receipt while it polls for the end of the receipt's
// round. Servers that have all returned with old disks learn from it of a round that they have forgotten.
const ReceiptHeader = "Receipt"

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
