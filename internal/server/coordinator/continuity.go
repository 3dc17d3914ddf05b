package coordinator

import (
	"context"
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

// The coordinator can forget committed steps only if a majority of its processes is down at one time. Unless the leader can exclude
// that for the current version, the version may have had a round with receipts. The leader then publishes nothing before it has
// compared every shard, and continues according to the phase:
//
//   - An idle version is renumbered before it opens.
//   - A round before its uploads ends with an unknown outcome, and the next one retries it.
//   - A later round continues, and its key holders endorse it only if it has every receipt.

// findFirstObservedRound sets Service.firstObservedRound once this replica is a voter that has caught up. It adopts the
// leader's knowledge of the current version, so that restarts of one replica at a time never add up to a majority.
func (s *Service) findFirstObservedRound(ctx context.Context) {
	for ; ctx.Err() == nil; waitForChange(ctx, nil, stepInterval) {
		status := s.getLog().GetStatus()
		isVoter := slices.ContainsFunc(status.ListVoters(), func(member replica.Member) bool { return member.ID == status.ID })
		if status.Serving && isVoter && s.getLog().Barrier(ctx) == nil {
			s.firstObservedRound.Store(uint64(s.getState().bundle.Version + 1))
			break
		}
	}
	for ; ctx.Err() == nil; waitForChange(ctx, nil, pollInterval) {
		if status, err := s.getLeaderStatus(ctx, 0); err == nil && !status.Time.IsZero() {
			if !status.MayHaveForgottenSteps {
				s.firstObservedRound.Store(uint64(max(status.Round, 1)))
			}
			s.hasAskedLeader.Store(true)
			return
		}
	}
}

// checkContinuity reports whether a majority of the coordinator's processes has observed version throughout,
// and whether enough of them have answered to tell.
func checkContinuity(coordinator *control.GroupStatus, version protocol.RoundID) (isContinuous, isKnown bool) {
	observerCount, answerCount, quorum := 0, 0, len(coordinator.Replicas)/2+1
	for index := range coordinator.Replicas {
		if firstRound := coordinator.Replicas[index].FirstObservedRound; firstRound != 0 {
			if answerCount++; firstRound <= version {
				observerCount++
			}
		}
	}
	return observerCount >= quorum, observerCount >= quorum || answerCount >= quorum && !slices.ContainsFunc(coordinator.Replicas, isUnpolled)
}

func isUnpolled(member control.MemberStatus) bool { return member.Error == errNotPolled.Error() }

// observeCoordinator returns the observations that the choice of a version needs.
func (d *driver) observeCoordinator(state *State) *observations {
	now := time.Now()
	observed := &observations{
		now:              now,
		termStart:        now.Round(0).Add(-now.Sub(d.startTime)),
		hasComparedShard: d.hasComparedShard.Load() || len(state.shards) == 0,
	}
	isContinuityKnown := true
	// A loss of state ends the term, so only the inherited version is in doubt, and one proof suffices.
	if version := state.bundle.Version; uint64(version) < d.firstCertainVersion.Load() {
		isContinuous, isKnown := checkContinuity(new(d.monitor.getGroup(control.CoordinatorGroup)), version)
		if observed.mayHaveForgottenSteps, isContinuityKnown = !isContinuous, isKnown; isContinuous {
			d.firstCertainVersion.Store(uint64(version))
		}
	}
	if !observed.mayHaveForgottenSteps { // a forgotten version can follow a change of a clock that is later than its sample
		d.monitor.adoptSamples(&d.peerClocks, newOwnClockSample(now))
	}
	observed.clock = d.monitor.readMajorityClock(d.memberID, now)
	observed.clock.isUnknown = observed.clock.isUnknown || !isContinuityKnown
	return observed
}
