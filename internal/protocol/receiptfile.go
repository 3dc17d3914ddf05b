package protocol

import (
	"fmt"

	"blindcohort/internal/protocol/wire"
)

// receiptFile is a receipt as a meter stores it: one byte of format version, then the receipt.
type receiptFile Receipt

func (f *receiptFile) Code(c *wire.Codec) {
	c.Version(1)
	(*Receipt)(f).Code(c)
}

// MarshalReceiptFile returns the content of a receipt file.
func MarshalReceiptFile(receipt *Receipt) []byte { return wire.Marshal((*receiptFile)(receipt)) }

// ParseReceiptFile is the inverse of [MarshalReceiptFile]. It does not verify the signature.
func ParseReceiptFile(data []byte) (*Receipt, error) {
	receipt := new(Receipt)
	if err := wire.Unmarshal(data, (*receiptFile)(receipt)); err != nil {
		return nil, fmt.Errorf("not a receipt file: %w", err)
	}
	return receipt, nil
}
