package e2e_test

import (
	"fmt"
	"slices"
	"testing"

	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

// It is not parallel, because other tests in the process can starve its servers for longer than the default timeout of `status`.
func TestPendingReplacementOfADeadReplicaCausesNoOutage(t *testing.T) {
	s := newOperatorShell(t, clustertest.Options{})
	for groupIndex, group := range s.Layout.Groups[:2] {
		dead := group[0]
		s.StopServer(dead)
		member, err := localcluster.NewMember(4)
		s.Check(err)
		absent, err := s.Layout.CreateServer(s.Authority, dead.Group, member.ID, append(slices.Clone(dead.Members[1:]), member))
		s.Check(err)
		s.Check(control.Retry(s.NewContext(), func() error {
			s.expectFailure(fmt.Sprintf("operator replace-replica %d %s --timeout 1s", dead.ID, absent.ConfigPath))
			status := s.getReport().Groups[groupIndex]
			isPending := slices.ContainsFunc(status.Replicas, func(voter control.MemberStatus) bool { return voter.JoiningID == member.ID })
			if !isPending || !status.IsAvailable || len(status.Replicas) != len(group) {
				return fmt.Errorf("%s has %d replicas, IsAvailable %t and a pending replacement %t, expected %d, true and true",
					status.Name, len(status.Replicas), status.IsAvailable, isPending, len(group))
			}
			return nil
		}))
	}
	s.expectSuccess("status", "replica 4 is replacing replica 1")
}
