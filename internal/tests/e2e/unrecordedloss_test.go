package e2e_test

import (
	"os"
	"slices"
	"testing"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

func TestStatusShowsALossThatAGroupKnowsOf(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	eraseMajority := func(group []*localcluster.Server) {
		for _, member := range group[:2] {
			s.StopServer(member)
			s.Check(os.RemoveAll(member.DataDirectory))
		}
		for _, member := range group[:2] {
			s.StartServer(member)
		}
	}
	expectRecord := func(group string) {
		t.Helper()
		if s.expectSuccess("operator wait --timeout 5m"); s.getReport().CountLosses(group) == 0 {
			t.Errorf("the status lists no loss of %s after `operator wait`", group)
		}
	}
	s.expectSuccess("operator wait --timeout 5m")
	eraseMajority(s.Layout.Groups[1])
	expectRecord("shard-0")

	for _, member := range s.Layout.Groups[1] {
		s.StopServer(member)
	}
	eraseMajority(s.Layout.Groups[0])
	_, err := s.WaitForStatus(s.NewContext(), func(status *control.Status) bool {
		return !slices.ContainsFunc(status.Groups[0].Replicas, func(member control.MemberStatus) bool { return !member.IsServing })
	})
	s.Check(err)
	s.expectSuccess("status --timeout 1m", "coordinator has lost committed state")
	for _, member := range s.Layout.Groups[1] {
		s.StartServer(member)
	}
	expectRecord(control.CoordinatorGroup)
}
