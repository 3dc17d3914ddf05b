package overview

import (
	"fmt"
	"slices"

	"blindcohort/internal/protocol/control"
)

// listOutages names each group that lacks a leader or a majority, and its remedy.
func listOutages(status *control.Status) (outages []string) {
	for _, group := range status.Groups {
		if !group.IsAvailable {
			outages = append(outages, fmt.Sprintf("%s is unavailable, with %d of its %d replicas serving. Rounds wait until it has a leader and a majority; "+
				"start or reconnect the other replicas", group.Name, countServing(group.Replicas, group.Name), len(group.Replicas)))
		}
	}
	return outages
}

// GetUrgentState returns the report's state, or [StateOutage] if training is at rest during an outage, in which meters may get no models.
func (r *Report) GetUrgentState() State {
	if len(r.Outages) > 0 && (r.State == StatePaused || r.isFinished()) {
		return StateOutage
	}
	return r.State
}

// listDegradationWarnings names each degraded replica, and the remedy.
func listDegradationWarnings(status *control.Status) (warnings []string) {
	for _, member := range ListReplicas(status) {
		if member.Degradation != "" {
			warnings = append(warnings, fmt.Sprintf("replica %d of %s at %s is degraded: %s. The others have taken over its meters; repair its machine, or replace it",
				member.ID, member.Group, member.PeerAddress, member.Degradation))
		}
	}
	return warnings
}

// listLossWarnings names each replica that loses far more packets than another of its group, and too few to be degraded.
func listLossWarnings(status *control.Status) (warnings []string) {
	const minLossFraction, minLossRatio = 0.03, 6
	for _, group := range status.Groups {
		for _, member := range group.Replicas {
			loss := member.MeterLossFraction
			if loss != nil && *loss >= minLossFraction && member.Degradation == "" && slices.ContainsFunc(group.Replicas, func(other control.MemberStatus) bool {
				return other.MeterLossFraction != nil && *loss >= minLossRatio**other.MeterLossFraction
			}) {
				warnings = append(warnings, fmt.Sprintf("replica %d of %s at %s has retransmitted %.0f%% of its packets to the meters; repair its link",
					member.ID, group.Name, member.PeerAddress, 100**loss))
			}
		}
	}
	return warnings
}

// ListRedundancyLosses names each available group that would lose its majority with one more replica.
func (r *Report) ListRedundancyLosses() (losses []string) {
	for _, group := range r.Groups {
		servingCount := countServing(group.Replicas, group.Name)
		if group.IsAvailable && servingCount < len(group.Replicas) && servingCount-1 <= len(group.Replicas)/2 {
			losses = append(losses, fmt.Sprintf("%s has %d of its %d replicas serving, so its next failure stops training; start or reconnect the others",
				group.Name, servingCount, len(group.Replicas)))
		}
	}
	return losses
}

// hasUnavailableShard reports whether the counts that are summed over the shards may lack one.
func hasUnavailableShard(status *control.Status) bool {
	return slices.ContainsFunc(status.Groups, func(group control.GroupStatus) bool {
		return !group.IsAvailable && group.Name != control.CoordinatorGroup
	})
}
