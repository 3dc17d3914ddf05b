package coordinator

import (
	"context"
	"slices"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

// A round opens only after the shards have confirmed that the coordinator has lost nothing, and a later loss needs a
// majority of its processes to restart. A majority that has run since before the opening therefore proves, without any
// shard, that the round has no forgotten result.

// findFirstObservedRound sets Service.firstObservedRound once this replica is a voter that has caught up.
func (s *Service) findFirstObservedRound(ctx context.Context) {
	for ; ctx.Err() == nil; waitForChange(ctx, nil, stepInterval) {
		status := s.getLog().Status()
		isVoter := slices.ContainsFunc(status.ListVoters(), func(member replica.Member) bool { return member.ID == status.ID })
		if status.Serving && isVoter && s.getLog().Barrier(ctx) == nil {
			s.firstObservedRound.Store(uint64(max(countOpenedRounds(s.getState().getCursor()), 1)))
			return
		}
	}
}

// hasMajorityObserved reports whether a majority of the coordinator's processes has run since before round opened.
func hasMajorityObserved(coordinator *control.GroupStatus, round protocol.RoundID) bool {
	count := 0
	for index := range coordinator.Replicas {
		if member := &coordinator.Replicas[index]; member.IsServing && member.FirstObservedRound != 0 && member.FirstObservedRound <= round {
			count++
		}
	}
	return count > len(coordinator.Replicas)/2
}
