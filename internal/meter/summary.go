package meter

import (
	"errors"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Summary is the part of a meter's stored state that its owner asks about.
type Summary struct {
	Ledger        Ledger
	Task          *policy.Task     // the newest that the meter has accepted; nil before the first
	NewestTask    *policy.Task     // Task, or a later one that the meter has refused
	BundleVersion protocol.RoundID // zero before the first bundle
}

// LoadSummary reads storage, which a running meter may be using. It verifies no signature: the meter did
// so before it saved each value.
func LoadSummary(storage store.Store) (*Summary, error) {
	var (
		summary               Summary
		task, refused, bundle encodedValue
		refusedTask           *policy.Task
		ledgerErr             error
	)
	summary.Ledger, _, ledgerErr = loadLedger(storage)
	hasTask, taskErr := store.Load(storage, taskName, &task)
	hasBundle, bundleErr := store.Load(storage, bundleName, &bundle)
	hasRefused, refusedErr := store.Load(storage, refusedTaskName, &refused)
	if errors.Is(refusedErr, store.ErrDamaged) {
		hasRefused, refusedErr = false, nil // as in [Meter.loadRefusedTask]
	}
	err := errors.Join(ledgerErr, taskErr, bundleErr, refusedErr)
	if err == nil && hasTask {
		summary.Task = new(policy.Task)
		err = wire.Unmarshal(task, summary.Task)
	}
	if err == nil && hasRefused {
		refusedTask = new(policy.Task)
		err = wire.Unmarshal(refused, refusedTask)
	}
	if err == nil {
		summary.NewestTask = selectNewestTask(summary.Task, refusedTask)
	}
	if err == nil && hasBundle {
		_, err = wire.UnmarshalPrefix(bundle, &summary.BundleVersion)
	}
	return &summary, err
}
