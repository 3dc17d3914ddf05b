package httpapi

import (
	"sync"
	"time"
)

// maxCountedPollGap is the timeout of the coordinator's polls. The rest of a longer gap between two is an outage.
const maxCountedPollGap = 2 * time.Second

// phaseClock estimates the age of a phase as the coordinator counts it. It counts outages up to an age of half
// of the window, as a new leader does. After that, it runs only while the replica is serving and is polled.
type phaseClock struct {
	window   time.Duration
	mutex    sync.Mutex
	age      time.Duration // at pollTime
	pollTime time.Time     // the phase's start until the first poll
}

func newPhaseClock(window time.Duration) *phaseClock {
	return &phaseClock{window: window, pollTime: time.Now()}
}

func (c *phaseClock) recordPoll() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.age, c.pollTime = c.computeAge(now), now
}

func (c *phaseClock) getAge() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeAge(time.Now())
}

// computeAge requires the mutex.
func (c *phaseClock) computeAge(now time.Time) time.Duration {
	gap := now.Sub(c.pollTime)
	return c.age + min(gap, max(maxCountedPollGap, c.window/2-c.age))
}

// RecordServingPoll notes that a poll of the coordinator has found this replica serving.
func (b *Board) RecordServingPoll() {
	current, _ := b.watch.Get()
	current.phaseClock.recordPoll()
}
