package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/httpapi"
)

// maxMalformedCount is the number of malformed transfers after which a meter is not active again in the phase.
// Their refusal is final, so a correct meter sends at most one unless it restarts.
const maxMalformedCount = 3

// activityTable knows which meters have signed a record and are uploading to this replica. The coordinator would take any that
// it misses for absent, and seal the round after they have paid for it. A meter counts once, until its latest connection times out.
type activityTable struct {
	mutex   sync.Mutex
	cursor  protocol.Cursor
	started meterSet // every meter that has been active in this phase
	active  map[identity.MeterID]activity

	malformedCounts map[identity.MeterID]int // of complete transfers in this phase
}

type activity struct {
	progress   *httpapi.Progress
	returnTime time.Time // zero unless the meter has been deferred
}

// reset starts a new table if the shard has moved to another cursor, and returns the meters of the old one.
func (t *activityTable) reset(cursor protocol.Cursor) meterList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return meterList{}
	}
	started := meterList{t.cursor.Round, slices.Collect(maps.Keys(t.started))}
	t.cursor, t.started, t.active = cursor, meterSet{}, map[identity.MeterID]activity{}
	t.malformedCounts = map[identity.MeterID]int{}
	return started
}

// recordRequest makes the meter active. The caller has verified its signature.
func (t *activityTable) recordRequest(round protocol.RoundID, meterID identity.MeterID, progress *httpapi.Progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor == (protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}) && t.malformedCounts[meterID] < maxMalformedCount {
		t.active[meterID], t.started[meterID] = activity{progress, t.active[meterID].returnTime}, true
	}
}

// reserveReturn returns the time until the meter's return, which schedule chooses unless one lies ahead.
func (t *activityTable) reserveReturn(meterID identity.MeterID, schedule func() time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isActive := t.active[meterID]
	if !isActive { // the phase has ended, another request has got the receipt, or the meter has reached maxMalformedCount
		return minReturnDelay
	}
	now := time.Now()
	if !entry.returnTime.After(now) {
		entry.returnTime = now.Add(schedule())
		t.active[meterID] = entry
	}
	entry.progress.ExtendTimeout(entry.returnTime.Sub(now))
	return entry.returnTime.Sub(now)
}

// endUpload makes a meter inactive that has its receipt, or can get none.
func (t *activityTable) endUpload(round protocol.RoundID, meterID identity.MeterID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor.Round == round {
		delete(t.active, meterID)
	}
}

// recordMalformedTransfer counts a transfer that differs from its signed hashes.
func (t *activityTable) recordMalformedTransfer(round protocol.RoundID, meterID identity.MeterID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor.Round != round {
		return
	}
	if t.malformedCounts[meterID]++; t.malformedCounts[meterID] >= maxMalformedCount {
		delete(t.active, meterID)
	}
}

// hasMaxMalformedCount reports whether the meter has sent maxMalformedCount such transfers in this phase.
func (t *activityTable) hasMaxMalformedCount(meterID identity.MeterID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.malformedCounts[meterID] >= maxMalformedCount
}

// countActive returns the number of meters that have not timed out, and whose uploads state lacks. A meter may have finished at another replica.
func (t *activityTable) countActive(state *State) (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for meterID, entry := range t.active {
		if entry.progress.HasTimedOut() {
			continue
		}
		if found := state.findEntry(meterID); found != nil && found.Record == nil {
			count++
		}
	}
	return count
}
