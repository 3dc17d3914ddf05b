package authority

import (
	"errors"
	"fmt"
	"slices"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// ErrRestrictionDiscarded is wrapped by the error of [Registry.RecoverTask] for a task that is less restrictive than
// the directory's, and was signed without knowledge of the directory's last restriction.
var ErrRestrictionDiscarded = errors.New("it does not descend from the directory's last restriction of the budget, the meters, the addresses or the receipt key")

// keepsBudget reports whether next gives no home more budget than previous does.
func keepsBudget(next, previous *policy.Policy) bool {
	return next.BudgetEpoch <= previous.BudgetEpoch && next.ComputeBudget() <= previous.ComputeBudget() && next.Delta <= previous.Delta
}

// describeRelaxation names something that next permits and previous does not, or returns "".
func describeRelaxation(next, previous *policy.Task) string {
	union := policy.MergeMeterRanges(slices.Concat(next.PilotMeters, previous.PilotMeters))
	switch {
	case !keepsBudget(&next.Policy, &previous.Policy):
		return "raise or reset the privacy budget"
	case len(previous.PilotMeters) > 0 && (len(next.PilotMeters) == 0 || !slices.Equal(union, previous.PilotMeters)):
		return "admit meters outside the pilot"
	}
	for _, address := range next.Lease.Addresses {
		if !previous.Lease.AllowsAddress(address) {
			return "allow the address " + address
		}
	}
	return ""
}

// getRestrictionID returns restrictionID, or the latest task's ID if an earlier release signed it and so recorded none.
func (s *taskState) getRestrictionID() wire.Digest {
	if latest := s.newTask(); !latest.HasChain() {
		return latest.ComputeID()
	}
	return s.restrictionID
}

// selectRestrictionID returns the restrictionID for the state in which next has replaced the latest task.
func (s *taskState) selectRestrictionID(next *policy.Task) wire.Digest {
	if s.policy == nil || describeRelaxation(new(s.newTask()), next) != "" {
		return next.ComputeID()
	}
	return s.getRestrictionID()
}

// checkRestrictionKept keeps a breached cluster from undoing a restriction by supplying an older copy's task for a recovery.
func (s *taskState) checkRestrictionKept(signed *policy.Task) error {
	if s.policy == nil {
		return nil
	}
	latest, id := s.newTask(), s.getRestrictionID()
	relaxation := describeRelaxation(signed, &latest)
	if relaxation == "" || signed.Chain.HasAncestor(id) || signed.Chain.OverridesTask(&latest) || !signed.HasChain() && !latest.HasChain() {
		return nil
	}
	return fmt.Errorf("task %d would %s, and %w", signed.Policy.Sequence, relaxation, ErrRestrictionDiscarded)
}

// checkRetirementsKept returns an error if recovered makes a receipt key that own retires valid for more of the directory's tasks.
func (s *taskState) checkRetirementsKept(own, recovered *identity.Keyring) error {
	for _, retired := range own.ReceiptKeys {
		for _, extended := range recovered.ReceiptKeys {
			if extended.Key == retired.Key && s.policy != nil && retired.LastTaskSequence < min(extended.LastTaskSequence, s.policy.Sequence) {
				return fmt.Errorf("the task would make the retired receipt key %v valid up to task %d instead of task %d, and %w",
					retired.Key, extended.LastTaskSequence, retired.LastTaskSequence, ErrRestrictionDiscarded)
			}
		}
	}
	return nil
}
