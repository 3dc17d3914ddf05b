package shard

import (
	"sync"
	"time"

	"blindcohort/internal/protocol/identity"
)

const (
	// overdueCheckInAge is the time without a commit from which a check-in counts as deferred.
	overdueCheckInAge = time.Second
	// checkInRetryTime covers the meter's backoff after a failed commit, and overdueCheckInAge at the next replica.
	checkInRetryTime = 3 * time.Second
)

// uncommittedTable holds the recent proposals of check-ins. A shard whose storage has stalled still serves, so the
// coordinator could not otherwise distinguish it from one at which no meter arrives. The zero value is ready.
type uncommittedTable struct {
	mutex      sync.Mutex
	startTimes map[*addCheckIns]time.Time
}

// trackCommit keeps command, whose check-ins must be verified, until checkInRetryTime after the call of finish.
func (u *uncommittedTable) trackCommit(command *addCheckIns) (finish func()) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.startTimes == nil {
		u.startTimes = map[*addCheckIns]time.Time{}
	}
	u.startTimes[command] = time.Now()
	return func() {
		time.AfterFunc(checkInRetryTime, func() {
			u.mutex.Lock()
			defer u.mutex.Unlock()
			delete(u.startTimes, command)
		})
	}
}

// countOverdue returns the number of meters with an overdue check-in that state lacks and would accept. A meter
// counts once, however often it repeats its request.
func (u *uncommittedTable) countOverdue(state *State) int {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	meterIDs := map[identity.MeterID]bool{}
	for command, startTime := range u.startTimes {
		if time.Since(startTime) < overdueCheckInAge {
			continue
		}
		for index := range command.CheckIns {
			checkIn := &command.CheckIns[index]
			if isPresent, err := state.checkCheckIn(command.Round, checkIn); !isPresent && err == nil {
				meterIDs[checkIn.Credential.MeterID] = true
			}
		}
	}
	return len(meterIDs)
}
