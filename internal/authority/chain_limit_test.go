package authority

import (
	"encoding/binary"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func TestFullAncestorListNeedsAnOverride(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		openCopy := func() (*Registry, *policy.Task) {
			registry := mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority")))
			t.Cleanup(func() { registry.Close() })
			return registry, mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
		}
		_, sibling := openCopy()
		registry, first := openCopy()
		var state taskState
		releasedtest.Check(t, registry.loadState(tasksFileName, &state))
		state.extendChain()
		for index := len(state.chain.Ancestors); index < policy.MaxAncestorCount-1; index++ {
			ancestor := policy.Ancestor{SigningUnixNano: state.chain.SigningUnixNano}
			binary.PutVarint(ancestor.ID[:], int64(index))
			state.chain.Ancestors = append(state.chain.Ancestors, ancestor)
		}
		releasedtest.Check(t, registry.saveTasks(&state))
		releasedtest.Check(t, registry.ChangeLease(LeaseChange{}))
		full := mustSucceed(registry.GetCurrentTask())
		releasedtest.Check(t, protocol.CheckTaskPublication(first, full))
		expectError(t, protocol.CheckTaskDescentAtMeter(sibling, full), "does not descend")

		const expected = "above the limit 8192"
		expectError(t, registry.ChangeLease(LeaseChange{}), expected)
		_, err := registry.StartTask(newPolicy(4, 1e-7), TaskOptions{})
		expectError(t, err, expected)
		_, err = registry.RecoverTask(sibling, false)
		expectError(t, err, expected)
		if mustSucceed(registry.GetCurrentTask()).ComputeDigest() != full.ComputeDigest() {
			t.Error("a refused change has altered the latest task")
		}

		override := mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{OverridesLostTasks: true}))
		releasedtest.Check(t, registry.ChangeLease(LeaseChange{}))
		latest := mustSucceed(registry.GetCurrentTask())
		if count := len(latest.Chain.Ancestors); count != 2 {
			t.Errorf("the successor of the override lists %d ancestors, expected the override and its summary", count)
		}
		for _, stored := range []*policy.Task{first, full, override} {
			releasedtest.Check(t, protocol.CheckTaskPublication(stored, latest))
		}
	})
}
