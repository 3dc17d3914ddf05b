package protocol

import (
	"fmt"

	"blindcohort/internal/protocol/policy"
)

// CheckTaskDescent returns an error unless next equals current, descends from it, or overrides it. Otherwise a copy of
// the authority has signed next without knowing the budget, the pilot and the addresses of current.
func CheckTaskDescent(current, next *policy.Task) error {
	id := current.ComputeID()
	if !current.HasChain() && !next.HasChain() || next.ComputeID() == id || next.Chain.HasAncestor(id) || next.Chain.OverridesTask(current) {
		return nil
	}
	return fmt.Errorf("task %d with revocation list %d does not descend from task %d with list %d; %s",
		next.Policy.Sequence, next.Revocations.Sequence, current.Policy.Sequence, current.Revocations.Sequence, ReplacedTaskRemedy)
}

// CheckTaskDescentAtMeter is [CheckTaskDescent] for a meter, whose task may be one that an earlier release did not record.
func CheckTaskDescentAtMeter(current, next *policy.Task) error {
	if err := CheckTaskDescent(current, next); err != nil && !next.Chain.MayOmitTask(current) {
		return fmt.Errorf("%w; if no file of that task is left, sign a task with --override-lost-tasks", err)
	}
	return nil
}
