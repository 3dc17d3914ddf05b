package e2e_test

import (
	"slices"
	"testing"

	"blindcohort/internal/tests/clustertest"
)

func TestStatusReflectsACompletedReplacement(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	removed := s.Layout.Groups[1][0]
	replacement, _ := s.createReplacement(removed.Group, removed.Members, 1, 4)
	s.StopServer(removed)
	s.StartServer(replacement)
	s.expectSuccess("operator replace-replica 1 " + replacement.ConfigPath)
	var replicaIDs []uint64
	for _, member := range s.getReport().Groups[1].Replicas {
		replicaIDs = append(replicaIDs, member.ID)
	}
	if expected := []uint64{2, 3, 4}; !slices.Equal(replicaIDs, expected) {
		t.Errorf("the status lists the replicas %v, expected %v", replicaIDs, expected)
	}
}
