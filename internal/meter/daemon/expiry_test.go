package daemon

import (
	"slices"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/meter/store"
	"blindcohort/internal/meter/worker"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/releasedtest"
)

// Honest servers open no round after the expiry, so no outcome shows it.
func TestStatusReportsTheExpiryOfTheStoredLease(t *testing.T) {
	directory, task, expiry := t.TempDir(), protocoltest.NewTask(1), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	_, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	task.Lease.ExpiryUnix = expiry.Unix()
	encoded := wire.Marshal(task)
	releasedtest.Check(t, store.Save(store.Directory(directory), "task", wire.Func(func(c *wire.Codec) { c.Bytes(&encoded) })))
	checkExpiry := func(now time.Time, expected bool) {
		t.Helper()
		status, err := LoadStatus(directory, now)
		releasedtest.Check(t, err)
		if slices.ContainsFunc(status.Problems, func(p worker.Problem) bool { return p.Code == "task_expired" }) != expected {
			t.Errorf("the problems at %v are %v, expected task_expired: %t", now, status.Problems, expected)
		}
	}
	checkExpiry(expiry, true)
	releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Round: "1.20", Outcome: meter.OutcomeTaskExpired})) // under an earlier lease
	checkExpiry(expiry.Add(-time.Second), false)
}
