package coordinator

import (
	"cmp"
	"context"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
)

// predictOpening returns the outlook of the shards' replicas.
func predictOpening(state *State, seen *observations) control.Outlook {
	remaining := state.schedule.RoundInterval - seen.phaseAge
	switch {
	case state.round.phase != protocol.PhaseIdle || state.pending.task != nil || state.pending.hasWeather && state.task != nil:
	case state.findObstacle() != "" || cmp.Or(state.findLeaseObstacle(seen.now), state.findLifetimeObstacle()) != "":
		return control.Outlook{Round: state.bundle.Version, IsPaused: true}
	case remaining > 0 && state.countReplacements() == 0:
		return control.Outlook{Round: state.bundle.Version, OpeningUnix: seen.now.Add(remaining).Unix()}
	}
	return control.Outlook{}
}

// needsSleepingMeters reports whether a round that opened now could fail for want of the meters that the
// shards have sent to sleep. Three such rounds would halt the training before those meters return, which takes
// at most [protocol.MaxIdleDelay].
func needsSleepingMeters(shards *shardTotals, minRosterSize int) bool {
	return shards.waitingCount < minRosterSize*5/4 && shards.sleepingCount > shards.waitingCount/20 &&
		shards.waitingCount+shards.sleepingCount >= minRosterSize
}

// correctOutlook sends the outlook to a shard's replica whose status has another. The next poll shows a failure.
func (m *monitor) correctOutlook(ctx context.Context, path replicaPath, status *control.ReplicaStatus) {
	outlook := m.outlook.Load()
	if outlook == nil || status.Group == control.CoordinatorGroup || !status.IsServing || status.Outlook == *outlook {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	_ = path.SendOutlook(ctx, *outlook)
}
