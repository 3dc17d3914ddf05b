package keyholder

import (
	"context"
	"sync"
	"time"

	"blindcohort/internal/meter/store"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

const (
	ageName = "key-holder-age"
	// checkCount is how often the age is measured and saved within one lifetime.
	checkCount = 32
)

// ageRecord is the durable age of one round's secrets. It is stored apart from them, so that saving it
// leaves no further copy of a secret in flash storage.
type ageRecord struct {
	round         protocol.RoundID
	lifetime, age time.Duration
	checkUnixNano int64 // the wall clock when age was measured
}

func (r *ageRecord) Code(c *wire.Codec) {
	r.round.Code(c)
	wire.Uint64(c, &r.lifetime)
	wire.Uint64(c, &r.age)
	wire.Uint64(c, &r.checkUnixNano)
}

// advance adds elapsed to the age, or the change of the wall clock if that is larger. The monotonic clock
// misses the time in which the device is off or suspended, and the wall clock may step in either direction.
func (r *ageRecord) advance(elapsed time.Duration, now time.Time) {
	r.age += min(max(elapsed, now.Sub(time.Unix(0, r.checkUnixNano)).Abs()), r.lifetime-r.age)
	r.checkUnixNano = now.UnixNano()
}

func (r *ageRecord) isExpired() bool { return r.age >= r.lifetime }

// ageTracker measures the age of the secrets. Its timer runs beside the owner of the [State], so it never
// erases anything itself: it interrupts the owner.
type ageTracker struct {
	store store.Store

	mutex     sync.Mutex
	record    ageRecord
	checkTime time.Time          // of record, with the monotonic clock; zero before the first check after a boot
	interrupt context.CancelFunc // nil unless [State.LimitLifetime] is running
	timer     *time.Timer        // nil unless interrupt is set and the secrets exist
}

// loadAgeTracker treats a missing or damaged record as expired. Releases without a lifetime stored none.
func loadAgeTracker(storage store.Store) *ageTracker {
	tracker := &ageTracker{store: storage}
	if _, err := store.Load(storage, ageName, &tracker.record); err != nil {
		tracker.record = ageRecord{}
	}
	return tracker
}

// start durably begins the lifetime of the secrets of round.
func (t *ageTracker) start(round protocol.RoundID, lifetime time.Duration) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkTime = time.Now()
	t.record = ageRecord{round: round, lifetime: lifetime, checkUnixNano: t.checkTime.UnixNano()}
	t.scheduleCheck()
	return store.Save(t.store, ageName, &t.record)
}

func (t *ageTracker) hasRound(round protocol.RoundID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.record.round == round
}

// hasExpired measures the age, and reports whether the secrets of round must be erased.
func (t *ageTracker) hasExpired(round protocol.RoundID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.record.round != round {
		return true
	}
	t.measureAge()
	return t.record.isExpired()
}

// measureAge saves the age whenever it has entered another of the checkCount intervals. A boot counts as
// a whole interval, because it may have lost that much, so a reboot loop with a frozen clock ends too.
func (t *ageTracker) measureAge() {
	now, interval, previousAge := time.Now(), t.getInterval(), t.record.age
	elapsed := interval
	if !t.checkTime.IsZero() {
		elapsed = now.Sub(t.checkTime)
	}
	t.checkTime = now
	if t.record.advance(elapsed, now); t.record.age/interval != previousAge/interval {
		_ = store.Save(t.store, ageName, &t.record) // after a failure, the age in memory still expires
	}
}

func (t *ageTracker) getInterval() time.Duration { return max(t.record.lifetime/checkCount, 1) }

// setInterrupt sets the function that the timer calls at the expiry, and starts or stops the timer.
func (t *ageTracker) setInterrupt(interrupt context.CancelFunc, hasSecrets bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.interrupt = interrupt; hasSecrets {
		t.scheduleCheck()
	} else {
		t.cancelCheck()
	}
}

// stop ends the measurement, after the erasure.
func (t *ageTracker) stop() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.cancelCheck()
}

func (t *ageTracker) cancelCheck() {
	if t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

// scheduleCheck sets the timer to the end of the current interval.
func (t *ageTracker) scheduleCheck() {
	if t.cancelCheck(); t.interrupt == nil {
		return
	}
	var timer *time.Timer
	interval := t.getInterval()
	timer = time.AfterFunc(min(interval-t.record.age%interval, t.record.lifetime-t.record.age), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.timer != timer {
			return
		}
		if t.measureAge(); t.record.isExpired() {
			t.interrupt()
		} else {
			t.scheduleCheck()
		}
	})
	t.timer = timer
}

// EraseIfExpired erases the secrets if they have reached the share lifetime of their task.
func (s *State) EraseIfExpired() error {
	if !s.isErasurePending && (s.isErased || !s.age.hasExpired(s.round)) {
		return nil
	}
	return s.EraseThrough(s.round)
}

// LimitLifetime calls work, which may use the state. If the secrets expire meanwhile, it cancels the
// context of work, erases them when work has returned, and calls work again if it has failed.
func (s *State) LimitLifetime(ctx context.Context, work func(context.Context) error) error {
	for {
		if err := s.EraseIfExpired(); err != nil {
			return err
		}
		limited, cancel := context.WithCancel(ctx)
		s.age.setInterrupt(cancel, !s.isErased)
		err := work(limited)
		s.age.setInterrupt(nil, false)
		isExpired := limited.Err() != nil && ctx.Err() == nil
		if cancel(); !isExpired {
			return err
		}
		if err == nil {
			return s.EraseIfExpired()
		}
	}
}
