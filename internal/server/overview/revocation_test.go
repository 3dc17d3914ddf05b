package overview

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol/identity"
)

func TestRevokedReplicaHasItsOwnRemedy(t *testing.T) {
	if remedy := FindRemedy(identity.ErrCertificateRevoked.Error()); !strings.Contains(remedy, "docs/recovery.md") {
		t.Errorf("remedy is %q, expected the steps after a breach", remedy)
	}
}
