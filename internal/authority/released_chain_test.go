package authority

import (
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

func TestReleasedTaskIsTheFirstAncestor(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		released := mustSucceed(policy.LoadTask(release.GetPath("authority/"+TaskFileName), release.LoadTrust(t).GetKey()))
		// signInCopy extends the lease in a new copy of the directory, and returns the last of taskCount new tasks.
		signInCopy := func(taskCount int) (task *policy.Task) {
			registry := mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority")))
			defer registry.Close()
			releasedtest.Check(t, registry.ChangeLease(LeaseChange{Expiry: ComputeExpiry(1)}))
			releasedtest.Check(t, protocol.CheckTaskPublication(released, mustSucceed(registry.GetCurrentTask())))
			for range taskCount {
				task = mustSucceed(registry.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
			}
			return task
		}
		published, stale := signInCopy(1), signInCopy(2)
		releasedtest.Check(t, protocol.CheckTaskPublication(released, published))
		releasedtest.Check(t, protocol.CheckTaskPublication(released, stale))
		expectError(t, protocol.CheckTaskPublication(published, stale), "does not descend")
		expectError(t, protocol.CheckTaskDescentAtMeter(published, stale), "does not descend")
	})
}

// Recovering a released task marks all earlier released tasks as omitted ancestors.
func TestRecoveredReleasedTaskExemptsNoTaskWithAChain(t *testing.T) {
	releasedtest.RunForEach(t, func(t *testing.T, release releasedtest.Release) {
		openCopy := func() *Registry {
			registry := mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority")))
			t.Cleanup(func() { registry.Close() })
			return registry
		}
		current, older := openCopy(), openCopy()
		releasedtest.Check(t, current.ChangeLease(LeaseChange{Expiry: ComputeExpiry(1)}))
		released := mustSucceed(current.GetCurrentTask())
		restricted := mustSucceed(current.StartTask(newPolicy(3, 1e-7), TaskOptions{Budget: BudgetRaise}))
		mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
		mustSucceed(older.RecoverTask(released, true))
		stale := mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
		releasedtest.Check(t, protocol.CheckTaskPublication(released, stale))
		expectError(t, protocol.CheckTaskDescentAtMeter(restricted, stale), "does not descend")
	})
}

func TestRecoveryOfAMissedRotationAfterTheUpgradeCanSignAgain(t *testing.T) {
	releasedtest.RunFor(t, []releasedtest.Release{releasedtest.Third, releasedtest.Fourth}, func(t *testing.T, release releasedtest.Release) {
		current, older := mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority"))), mustSucceed(openConfirmedRegistry(release.CopyDirectory(t, "authority")))
		defer current.Close()
		defer older.Close()
		mustSucceed(current.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
		releasedtest.Check(t, current.RotateReceiptKey())
		mustSucceed(older.RecoverKeyring(current.GetTrust()))
		releasedtest.Check(t, older.RotateReceiptKey())
		_, err := older.RepeatTask()
		expectError(t, err, "before the upgrade")
		task := mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
		releasedtest.Check(t, current.GetTrust().GetKeyring().CheckSuccessor(&task.Keyring))
	})
}
