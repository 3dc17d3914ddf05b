package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/identity"
	"blindcohort/internal/protocol"
)

const (
	// maxProvingTime is how long a meter may compute between two steps of the proof and still be active.
	maxProvingTime = 10 * time.Second
	// minRetryTime covers a meter's first backoff and its next handshake.
	minRetryTime = 3 * time.Second
)

// activityTable knows which meters are uploading to this replica. The coordinator would take any that it
// misses for absent, and seal the round after they have paid for it. A meter is active during each of its
// requests, and then until the next one is overdue. Callers have verified its signature.
type activityTable struct {
	mutex   sync.Mutex
	cursor  protocol.Cursor
	started meterSet // every meter that has been active in this phase
	active  map[identity.MeterID]*activity
}

type activity struct {
	start        time.Time
	requestCount int       // that are running
	deadline     time.Time // for the next request
}

// reset starts a new table if the shard has moved to another cursor, and returns the meters of the old one.
func (t *activityTable) reset(cursor protocol.Cursor) meterList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return meterList{}
	}
	started := meterList{t.cursor.Round, slices.Collect(maps.Keys(t.started))}
	t.cursor, t.started, t.active = cursor, meterSet{}, map[identity.MeterID]*activity{}
	return started
}

// startRequest makes the meter active until endRequest is called. It then stays active for computeTime or
// for its longest backoff, whichever is longer: any response may be lost, or may ask for a retry.
func (t *activityTable) startRequest(round protocol.RoundID, meterID identity.MeterID) (endRequest func(computeTime time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor != (protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}) {
		return func(time.Duration) {}
	}
	entry := t.active[meterID]
	if entry == nil {
		entry = &activity{start: time.Now()}
		t.active[meterID], t.started[meterID] = entry, true
	}
	entry.requestCount++
	return func(computeTime time.Duration) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		now := time.Now()
		// The backoff grows to 3/16 of the time since the first failure; see client.ComputeBackoff.
		entry.deadline = now.Add(max(computeTime, minRetryTime+now.Sub(entry.start)*3/16))
		entry.requestCount--
	}
}

// endUpload makes a meter inactive that has its receipt, or can get none.
func (t *activityTable) endUpload(round protocol.RoundID, meterID identity.MeterID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor.Round == round {
		delete(t.active, meterID)
	}
}

// countActive returns the number of active meters, and forgets the others.
func (t *activityTable) countActive() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.active, func(_ identity.MeterID, entry *activity) bool {
		return entry.requestCount == 0 && now.After(entry.deadline)
	})
	return len(t.active)
}
