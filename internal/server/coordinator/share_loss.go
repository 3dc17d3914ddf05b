package coordinator

import (
	"slices"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

const (
	// shareLossTimeout is how long its replica may fail to report a set of shares before it is replaced. It covers a replica's
	// short refusal during an election.
	shareLossTimeout = time.Second
	// shareLagTimeout replaces it while the replica has the set, and lags behind its leader. On a narrow link the shares'
	// own traffic causes that, and further deals would add to it.
	shareLagTimeout = 10 * time.Second
)

// shareReport is what the last poll of one replica of the coordinator says about its sets of shares.
type shareReport struct {
	hasFailed   bool
	requestTime time.Time // of the poll
	setIDs      []uint64
	isLagging   bool // it cannot serve those sets yet
}

// listShareReports returns the reports by replica ID.
func (m *monitor) listShareReports() map[uint64]shareReport {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	reports := map[uint64]shareReport{}
	if group := m.groups[control.CoordinatorGroup]; group != nil {
		for index := range group.replicas {
			member := &group.replicas[index]
			reports[member.status.ID] = shareReport{member.status.Error != "", member.clock.requestTime, member.status.ShareSetIDs, !member.status.IsServing}
		}
	}
	return reports
}

// shareLossTracker holds the time since which each needed set has not been served, by set ID.
type shareLossTracker map[uint64]time.Time

// dropIfLost returns the command that replaces the sets which their replicas cannot serve, or nil.
func (t *shareLossTracker) dropIfLost(state *State, observed *observations) command {
	if state.round.phase > protocol.PhaseReview {
		return nil
	}
	missingTimes, drop := shareLossTracker{}, &dropShareSets{inRound: inRound{state.bundle.Version}}
	for _, reference := range state.round.listShareReferences() {
		report, isMember := observed.shareReports[reference.ReplicaID]
		timeout := shareLossTimeout
		if slices.Contains(report.setIDs, reference.SetID) {
			if !report.isLagging {
				continue
			}
			timeout = shareLagTimeout
		}
		missingTime, isKnown := (*t)[reference.SetID]
		if !isKnown {
			missingTime = observed.now
		}
		missingTimes[reference.SetID] = missingTime
		// The answer to an earlier poll may precede the set's arrival.
		if observed.now.Sub(missingTime) >= timeout && (!isMember || report.hasFailed || report.requestTime.After(missingTime)) {
			drop.SetIDs = append(drop.SetIDs, reference.SetID)
		}
	}
	if *t = missingTimes; len(drop.SetIDs) == 0 {
		return nil
	}
	return drop
}
