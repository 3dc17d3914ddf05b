package e2e_test

import (
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

func TestAbandonWithoutAShardNeedsAMajorityThatHasNotRestarted(t *testing.T) {
	t.Parallel()
	for name, restartCount := range map[string]int{"the leader restarts": 1, "a majority restarts": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newOperatorShell(t, clustertest.Options{})
			ctx := s.NewContext()
			_, err := s.WaitForStatus(ctx, func(status *control.Status) bool {
				return !slices.ContainsFunc(status.Groups[0].Replicas, func(member control.MemberStatus) bool { return member.FirstObservedRound == 0 })
			})
			s.Check(err)
			round := s.OpenRound(ctx)
			_, err = s.WaitForStatus(ctx, func(status *control.Status) bool { return status.Phase == protocol.PhaseCheckIn.String() })
			s.Check(err)
			for _, member := range s.Layout.Groups[1] {
				s.StopServer(member)
			}
			var leaderIndex int
			_, err = s.WaitForStatus(ctx, func(status *control.Status) bool {
				leaderIndex = slices.IndexFunc(status.Groups[0].Replicas, func(member control.MemberStatus) bool { return member.IsLeader })
				return leaderIndex >= 0
			})
			s.Check(err)
			restarted := slices.Repeat(s.Layout.Groups[0], 2)[leaderIndex:][:restartCount]
			for _, member := range restarted {
				s.StopServer(member)
			}
			if restartCount > 1 { // a successor that stays in its term throughout would rightly exclude a loss
				survivor := s.Client.NewGroup(s.Layout.Groups[0][(leaderIndex+2)%3].PeerListenAddress)
				s.Check(control.Retry(ctx, func() error {
					status, err := survivor.GetReplicaStatus(ctx)
					if err == nil && (status.IsServing || status.IsLeader) {
						err = errors.New("the last replica has not noticed the outage")
					}
					return err
				}))
			}
			for _, member := range restarted {
				s.StartServer(member)
			}
			_, err = s.WaitForStatus(ctx, func(status *control.Status) bool { return !status.HasComparedShard })
			s.Check(err)
			if restartCount > 1 {
				s.expectFailure("operator abandon --timeout 3s", "timed out")
				return
			}
			s.expectSuccess("operator abandon --timeout 1m")
			if summary := s.WaitForSummary(ctx, round); !summary.IsAbandonedByOperator() {
				t.Errorf("the summary is %+v, expected an abandoned round", summary)
			}
		})
	}
}
