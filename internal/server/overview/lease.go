package overview

import (
	"fmt"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

// listTaskWarnings returns what an operator must do about the task, each with its remedy. A complete
// task may expire, since meters fetch its models even then.
func (r *Report) listTaskWarnings(now time.Time) (warnings []string) {
	if r.Lease == nil {
		return nil
	}
	for _, change := range r.QueuedChanges {
		warnings = append(warnings, "a change is queued, and is published between rounds: "+change)
	}
	if r.Policy.IsObsolete() {
		return append(warnings, "the task was signed before the upgrade, and rounds need a new one; unless one is queued, "+
			control.FormatNewTaskRemedy(r.Lease.DisallowedAddresses))
	}
	if remaining := r.Lease.Expiry.Sub(now); remaining < policy.ExpiryWarningPeriod && !r.isFinished() {
		verb := "expires"
		if remaining <= 0 {
			verb = "expired"
		}
		warnings = append(warnings, fmt.Sprintf("the task %s at %s: %s", verb, r.Lease.Expiry.Format(time.RFC3339), control.ExpiryRemedy))
	}
	if addresses := r.Lease.DisallowedAddresses; len(addresses) > 0 {
		warnings = append(warnings, fmt.Sprintf("the task does not allow meters to dial %d of the replicas: %s", len(addresses), control.FormatAddressRemedy(addresses)))
	}
	return append(warnings, r.listReceiptKeyWarnings()...)
}

func (r *Report) listReceiptKeyWarnings() (warnings []string) {
	for _, group := range r.Groups {
		var replicaIDs []uint64
		for _, member := range group.Replicas {
			if member.LacksReceiptKey(r.Policy) {
				replicaIDs = append(replicaIDs, member.ID)
			}
		}
		if len(replicaIDs) > 0 {
			warnings = append(warnings, fmt.Sprintf("replicas %v of %s lack the task's receipt key, and admit no meter: %s", replicaIDs, group.Name, control.ReceiptKeyRemedy))
		}
	}
	return warnings
}
