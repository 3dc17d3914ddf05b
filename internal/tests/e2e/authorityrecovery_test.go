package e2e_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
)

func TestClusterRefusesListThatDropsRevocation(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	writeTask := func(task *policy.Task, sequence uint32, meterIDs ...identity.MeterID) string {
		signed, err := s.Authority.SignRevocations(task, policy.Revocations{Sequence: sequence, MeterIDs: meterIDs})
		s.Check(err)
		return s.writeFile(wire.Marshal(signed))
	}
	publishedPath, savedPath := writeTask(s.Task, 1, 7), filepath.Join(t.TempDir(), "saved.bin")
	s.expectSuccess("operator task " + publishedPath)
	for _, path := range []string{writeTask(s.Task, 1), writeTask(s.Task, 2, 8), writeTask(s.SignTask(2), 1)} {
		s.expectFailure("operator task "+path, "omits 1 revoked meters, starting with [7]", "operator save-task", "authority recover")
	}
	s.expectFailure("operator task "+writeTask(s.Task, 1, 7, 8), "revocation list 1 already has different content")
	s.expectSuccess("operator save-task --output " + savedPath)
	if !bytes.Equal(s.readFile(savedPath), s.readFile(publishedPath)) {
		t.Error("the saved task differs from the last accepted one")
	}
}
