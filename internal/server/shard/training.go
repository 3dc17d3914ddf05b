package shard

import (
	"sync"
	"time"

	"blindcohort/internal/protocol"
)

// trainingDeadline is when the last meter that has checked in at this replica with a ticket ends its training.
// A meter sends nothing until then, which the coordinator must not take for a lost committee.
type trainingDeadline struct {
	mutex   sync.Mutex
	round   protocol.RoundID
	endTime time.Time
}

func (d *trainingDeadline) extend(round protocol.RoundID, endTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if round > d.round || round == d.round && endTime.After(d.endTime) {
		d.round, d.endTime = round, endTime
	}
}

func (d *trainingDeadline) getRemainder(round protocol.RoundID, now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if round != d.round {
		return 0
	}
	return max(d.endTime.Sub(now), 0)
}
