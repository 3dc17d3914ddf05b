package protocol_test

import (
	"testing"

	"blindcohort/internal/authority"
	"blindcohort/internal/protocol"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedReceiptFile(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		receipt, err := protocol.ParseReceiptFile(release.ReadFile(t, "meter.receipt"))
		releasedtest.Check(t, err)
		release.CheckFields(t, "receipt", receipt)
		issuer, err := authority.Open(release.GetPath("authority"))
		releasedtest.Check(t, err)
		if !issuer.GetReceiptKey().Verify(receipt.ComputeDigest(), receipt.Signature) {
			t.Error("the receipt's signature is invalid")
		}
	})
}
