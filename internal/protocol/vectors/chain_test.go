package vectors

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// listDescents returns pairs of a stored task and a new one.
func (f *fixture) listDescents(t *testing.T) (cases []object) {
	current := f.newTaskWithKeyring(f.authority, newRetiredReceiptKey())
	released := *current
	released.Policy.IsVersion4, released.Policy.DrawInterval, released.Chain = true, 0, policy.Chain{}
	released.Sign(f.authority)
	signingTime, releasedTime := current.GetSigningUnixNano(), released.GetSigningUnixNano()
	for _, c := range []struct {
		name    string
		isValid bool
		stored  *policy.Task
		chain   policy.Chain
	}{
		{"stored task is an ancestor", true, current, policy.Chain{Ancestors: []policy.Ancestor{{ID: current.ComputeID()}, {}}}},
		{"stored task of version 4 is an ancestor", true, &released, policy.Chain{Ancestors: []policy.Ancestor{{ID: released.ComputeID()}}}},
		{"override is later than the stored task", true, current, policy.Chain{OverrideUnixNano: signingTime + 1}},
		{"stored task of version 4 is as old as an omitted ancestor", true, &released, policy.Chain{OmittedUnixNano: releasedTime}},
		{"stored task with a chain is omitted from a short list", false, current, policy.Chain{OmittedUnixNano: signingTime}},
		{"stored task with a chain is omitted from a long list", false, current, policy.Chain{OmittedUnixNano: signingTime, Ancestors: make([]policy.Ancestor, 256)}},
		{"stored task only has the same ancestors", false, current, current.Chain},
		{"stored task of version 4 is no ancestor", false, &released, policy.Chain{}},
		{"override is as old as the stored task", false, current, policy.Chain{OverrideUnixNano: signingTime}},
		{"stored task of version 4 is later than every omitted ancestor", false, &released, policy.Chain{OmittedUnixNano: releasedTime - 1}},
	} {
		next := *current
		next.Policy.Sequence++
		next.Chain = c.chain
		next.Chain.SigningUnixNano = signingTime + 1
		next.Sign(f.authority)
		fields := object{"stored_task": wire.Marshal(c.stored), "stored_task_id": c.stored.ComputeID(), "task": wire.Marshal(&next)}
		if err := protocol.CheckTaskDescentAtMeter(c.stored, &next); c.isValid {
			cases = append(cases, declareValid(t, c.name, err, fields))
		} else {
			cases = append(cases, declareInvalid(t, c.name, err, "does not descend", fields))
		}
	}
	return cases
}
