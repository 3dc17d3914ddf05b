package shard

import (
	"maps"
	"slices"
	"sync"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

const (
	// maxProvingTime is how long a meter may compute between two steps of the proof and still be active.
	maxProvingTime = 10 * time.Second
	// minRetryTime covers a meter's first backoff and its next handshake.
	minRetryTime = 3 * time.Second
	// A transfer is finishing if it is due within minFinishingTime or a quarter of the phase's age.
	minFinishingTime = 5 * time.Second
	// maxMalformedCount is the number of malformed transfers after which a meter is not active again in the phase.
	// Their refusal is final, so a correct meter sends at most one unless it restarts.
	maxMalformedCount = 3
)

// activityTable knows which meters are uploading to this replica. The coordinator would take any that it
// misses for absent, and seal the round after they have paid for it. A meter is active during each of its
// requests, and then until the next one is overdue. Callers have verified its signature.
type activityTable struct {
	mutex      sync.Mutex
	cursor     protocol.Cursor
	phaseStart time.Time
	started    meterSet // every meter that has been active in this phase
	active     map[identity.MeterID]*activity

	malformedCounts map[identity.MeterID]int // of complete transfers in this phase
}

type activity struct {
	start        time.Time
	requestCount int       // that are running
	returnTime   time.Time // zero unless the meter has been deferred
	expectedBy   time.Time // the next request, if nothing has failed
	deadline     time.Time // for the next request after a failure
}

// reset starts a new table if the shard has moved to another cursor, and returns the meters of the old one.
func (t *activityTable) reset(cursor protocol.Cursor) meterList {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return meterList{}
	}
	started := meterList{t.cursor.Round, slices.Collect(maps.Keys(t.started))}
	t.cursor, t.phaseStart, t.started, t.active = cursor, time.Now(), meterSet{}, map[identity.MeterID]*activity{}
	t.malformedCounts = map[identity.MeterID]int{}
	return started
}

// startRequest makes the meter active until endRequest is called. It then stays active for computeTime or
// for its longest backoff, whichever is longer: any response may be lost, or may ask for a retry.
func (t *activityTable) startRequest(round protocol.RoundID, meterID identity.MeterID) (endRequest func(computeTime time.Duration)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.cursor != (protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}) || t.malformedCounts[meterID] >= maxMalformedCount {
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
		if entry.returnTime.After(now) {
			computeTime = entry.returnTime.Sub(now) + minRetryTime
		}
		// The backoff grows to 3/16 of the time since the first failure; see client.ComputeBackoff.
		entry.deadline = now.Add(max(computeTime, minRetryTime+now.Sub(entry.start)*3/16))
		entry.expectedBy = now.Add(computeTime)
		entry.requestCount--
	}
}

// reserveReturn returns the time until the meter's return, which schedule chooses unless one lies ahead.
func (t *activityTable) reserveReturn(meterID identity.MeterID, schedule func() time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, now := t.active[meterID], time.Now()
	if entry == nil { // the phase has ended, another request has got the receipt, or the meter has reached maxMalformedCount
		return minReturnDelay
	}
	if !entry.returnTime.After(now) {
		entry.returnTime = now.Add(schedule())
	}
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

// fillStatus sets the counts of uploads, and forgets the meters that are no longer active.
func (t *activityTable) fillStatus(status *control.ReplicaStatus, countSlowTransfers func(maxRemainingTime time.Duration) int) {
	t.mutex.Lock()
	now, expectedCount := time.Now(), 0
	for meterID, entry := range t.active {
		if entry.requestCount > 0 || now.Before(entry.expectedBy) {
			expectedCount++
		} else if now.After(entry.deadline) {
			delete(t.active, meterID)
		}
	}
	status.StartedUploadCount, status.ActiveUploadCount = len(t.started), len(t.active)
	finishingTime := max(minFinishingTime, now.Sub(t.phaseStart)/4)
	t.mutex.Unlock()
	status.FinishingUploadCount = max(expectedCount-countSlowTransfers(finishingTime), 0)
}
