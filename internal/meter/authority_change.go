package meter

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"blindcohort/internal/meter/keyholder"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// authorityChangeName holds a new authority's task while the other stored values are being converted. Saving it
// commits the change, and [completeAuthorityChange] truncates it.
const authorityChangeName = "authority-change"

// ChangeAuthority makes storage continue under task, which authority has signed, with the budget that the meter has spent.
// It reports whether storage belonged to another authority. No meter may be using storage.
func ChangeAuthority(storage store.Store, authority identity.PublicKey, credential *identity.Credential, task *policy.Task) (isChanged bool, err error) {
	if err := cmp.Or(task.Verify(authority), task.CheckEnrollment(credential), completeAuthorityChange(storage)); err != nil {
		return false, err
	}
	stored, err := LoadSummary(storage)
	if err != nil {
		return false, err
	}
	// Returning to an earlier budget epoch of the same authority would let its current task reset the budget again.
	if stored.NewestTask != nil && authority.Verify(stored.NewestTask.Policy.ComputeDigest(), stored.NewestTask.PolicySignature) {
		return false, nil
	}
	if last := max(stored.Ledger.LastRound, stored.BundleVersion).GetSequence(); task.Policy.Sequence <= last {
		return false, fmt.Errorf("the new authority's task is %d, expected one above the meter's task %d, because model versions only rise: "+
			"sign it again with --after-task %d", task.Policy.Sequence, last, last)
	}
	if stored.Task != nil && stored.BundleVersion.GetSequence() == stored.Task.Policy.Sequence {
		if err := store.Save(storage, bundlePolicyName, &stored.Task.Policy); err != nil {
			return false, err
		}
	}
	if err := store.Save(storage, authorityChangeName, task); err != nil {
		return false, err
	}
	return true, completeAuthorityChange(storage)
}

// completeAuthorityChange applies a committed change, if there is one. It is idempotent, and precedes any use of storage by a meter.
func completeAuthorityChange(storage store.Store) error {
	var task policy.Task
	if exists, err := store.Load(storage, authorityChangeName, &task); errors.Is(err, store.ErrTruncated) {
		return nil
	} else if !exists {
		return err
	}
	keyHolder, err := keyholder.LoadState(storage)
	if err != nil {
		return err
	}
	err = errors.Join(
		keyHolder.EraseThrough(math.MaxUint64),
		moveLedgerToEpoch(storage, task.Policy.BudgetEpoch),
		storage.Truncate(refusedTaskName),
		storage.Truncate(directoryName),
		store.Save(storage, keyringName, &task.Keyring),
		store.Save(storage, taskName, new(encodedValue(wire.Marshal(&task)))),
	)
	if err != nil {
		return err
	}
	return storage.Truncate(authorityChangeName)
}

// moveLedgerToEpoch counts the spent budget against budgetEpoch. It discards a pending upload, whose charge stays.
func moveLedgerToEpoch(storage store.Store, budgetEpoch uint32) (err error) {
	m := &Meter{config: Config{Store: storage}}
	if m.ledger, m.witnessLocation, err = loadLedger(storage); err != nil || m.ledger.LastRound == 0 {
		return err
	}
	ledger := m.ledger
	if ledger.BudgetEpoch = budgetEpoch; ledger.Pending != nil {
		ledger.Pending, ledger.IsOutcomeUnknown = nil, true
	}
	return m.saveLedger(ledger)
}
