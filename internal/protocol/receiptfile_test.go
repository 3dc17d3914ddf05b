package protocol_test

import (
	"bytes"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

func TestReceiptFileIsVersionThenReceipt(t *testing.T) {
	receipt := &protocol.Receipt{Round: protocol.NewRoundID(1, 7), MeterID: 17, CiphertextHash: wire.Digest{1}}
	data := protocol.MarshalReceiptFile(receipt)
	if parsed, err := protocol.ParseReceiptFile(data); err != nil || *parsed != *receipt || !bytes.Equal(data, append([]byte{1}, wire.Marshal(receipt)...)) {
		t.Errorf("file %x parses as %+v with error %v, expected %+v", data, parsed, err, receipt)
	}
}

func FuzzParseReceiptFile(f *testing.F) {
	valid := protocol.MarshalReceiptFile(new(protocol.Receipt))
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(append([]byte{2}, valid[1:]...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if receipt, err := protocol.ParseReceiptFile(data); err == nil && !bytes.Equal(protocol.MarshalReceiptFile(receipt), data) {
			t.Errorf("accepted %x, which is not the encoding of %+v", data, receipt)
		}
	})
}
