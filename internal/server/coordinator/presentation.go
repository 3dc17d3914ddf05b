package coordinator

import (
	"fmt"
	"time"

	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

// checkPresentationWindow returns an error while meters may still present the receipts of a shard that was bootstrapped again.
// Such a shard takes itself for new and does not wait, and a coordinator that has rebooted may have lost its checkpoint.
func (d *driver) checkPresentationWindow(state *State, shardIndex int) error {
	window := protocol.ComputePresentationWindow(&state.task.Policy)
	hasRebooted := d.getLog().Status().AcknowledgedSequence != replica.NeverRebooted
	d.monitor.mutex.Lock()
	defer d.monitor.mutex.Unlock()
	if group := d.monitor.groups[control.FormatShardGroup(shardIndex)]; hasRebooted && group != nil && time.Since(group.firstDirectiveTime) < window {
		return fmt.Errorf("it may have been bootstrapped again, so the meters have %v to present their receipts", window)
	}
	return nil
}
