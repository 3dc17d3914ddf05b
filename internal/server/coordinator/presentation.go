package coordinator

import (
	"fmt"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

// presentationWindow measures how long this leader has seen a shard available in the current task.
type presentationWindow struct {
	startTime       time.Time // moved forward by the duration of each outage
	observationTime time.Time // zero before the first observation
	wasShardEmpty   bool      // this leader has sent the shard a directive while it had none
}

// recordAvailability excludes the time since the last observation unless isAvailable, or if it exceeds [maxObservationGap]:
// the shard may have been paused with this process. An outage does not restart the window, so failing polls cannot keep it open indefinitely.
func (w *presentationWindow) recordAvailability(now time.Time, isAvailable bool) {
	if w.observationTime.IsZero() {
		w.startTime = now
	} else if !isAvailable || now.Sub(w.observationTime) > maxObservationGap {
		w.startTime = w.startTime.Add(now.Sub(w.observationTime))
	}
	w.observationTime = now
}

// checkPresentationWindow returns an error while meters may still present the receipts of a shard that was bootstrapped again.
// Such a shard takes itself for new and does not wait, and a coordinator that has rebooted may have lost its checkpoint.
func (d *driver) checkPresentationWindow(state *State, shardIndex int) error {
	duration := protocol.ComputePresentationWindow(&state.task.Policy)
	hasRebooted := d.getLog().Status().AcknowledgedSequence != replica.NeverRebooted
	mayHaveLostState := hasRebooted || d.mayMajorityHaveRebooted()
	d.monitor.mutex.Lock()
	defer d.monitor.mutex.Unlock()
	group := d.monitor.groups[control.FormatShardGroup(shardIndex)]
	// The time since observationTime does not count, because this check can precede the first observation after a pause.
	if group == nil || group.window.observationTime.Sub(group.window.startTime) >= duration {
		return nil
	}
	if mayHaveLostState && group.window.wasShardEmpty || hasRebooted && !state.hasAcceptedRoster(shardIndex) {
		return fmt.Errorf("it may have been bootstrapped again, so the meters have %v to present their receipts", duration)
	}
	return nil
}

// mayMajorityHaveRebooted reports whether the other replicas can have lost a round that this leader has missed. That needs a
// task from before this term, and a restart of a majority since the first task. Their status does not tell a restart from a reboot.
func (d *driver) mayMajorityHaveRebooted() bool {
	return d.hasInheritedTask && !hasMajorityObserved(new(d.monitor.getGroup(control.CoordinatorGroup)), protocol.NewRoundID(0, 1))
}

// hasAcceptedRoster reports whether the open or the last endorsed round includes a roster of the shard, so that an earlier
// leader's window has ended. [State.findShardLoss] detects any bootstrap of the shard since then.
func (s *State) hasAcceptedRoster(shardIndex int) bool {
	counts := s.losses.publishedReceiptCounts
	return s.round.phase > protocol.PhaseRoster || shardIndex < len(counts) && counts[shardIndex] > 0
}
