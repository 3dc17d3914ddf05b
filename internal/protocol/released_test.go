package protocol_test

import (
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/releasedtest"
)

func TestReleasedReceiptFile(t *testing.T) {
	receipt, err := protocol.ParseReceiptFile(releasedtest.ReadFile(t, "meter.receipt"))
	releasedtest.Check(t, err)
	releasedtest.CheckFields(t, "receipt", receipt)
	issuer, err := authority.Open(releasedtest.GetPath("authority"))
	releasedtest.Check(t, err)
	if !issuer.ReceiptKey().Verify(receipt.Digest(), receipt.Signature) {
		t.Error("the receipt's signature is invalid")
	}
}
