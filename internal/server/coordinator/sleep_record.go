package coordinator

import (
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Replicas count their sleeping meters in memory. The coordinator stores when those return, so that a restart or a failure does not hide them.
// It stores no count: without IDs, it could not tell whether two reports count the same meters.

// sleepRecord is a period, by the majority's time, in which replicas have reported sleeping meters. The zero value has none.
type sleepRecord struct {
	FirstUnixNano  int64 // of the first report
	ReturnUnixNano int64 // by when all have returned
	// Count is the number of meters that an earlier release has recorded without a return time.
	Count int
}

// newSleepRecord returns the record of meters that return within sleepTime.
func newSleepRecord(now time.Time, sleepTime time.Duration) sleepRecord {
	if sleepTime <= 0 {
		return sleepRecord{}
	}
	// Rounding up bounds the log entries while further meters fall asleep.
	return sleepRecord{FirstUnixNano: now.UnixNano(), ReturnUnixNano: now.Add(sleepTime + time.Minute).Truncate(time.Minute).UnixNano()}
}

// Code implements [wire.Message].
func (r *sleepRecord) Code(c *wire.Codec) {
	wire.Uint64(c, &r.FirstUnixNano)
	wire.Uint64(c, &r.ReturnUnixNano)
}

func (r *sleepRecord) hasMeters() bool { return r.ReturnUnixNano > 0 || r.Count > 0 }

func (r *sleepRecord) mergeRecord(other sleepRecord) {
	if other.hasMeters() && (!r.hasMeters() || other.FirstUnixNano < r.FirstUnixNano) {
		r.FirstUnixNano = other.FirstUnixNano
	}
	r.ReturnUnixNano, r.Count = max(r.ReturnUnixNano, other.ReturnUnixNano), max(r.Count, other.Count)
}

// computeReturnDelay returns for how long meters may sleep although a replica that started at startTime does not report them.
func (r *sleepRecord) computeReturnDelay(startTime, now time.Time) time.Duration {
	if startTime.Before(time.Unix(0, r.FirstUnixNano)) {
		return 0
	}
	delay := startTime.Add(protocol.MaxIdleDelay).Sub(now)
	if r.Count == 0 {
		delay = min(delay, time.Unix(0, r.ReturnUnixNano).Sub(now))
	}
	return max(delay, 0)
}

// computeUnreportedDelay returns for how long meters may sleep that no replica reports, because theirs has restarted or does not answer.
func (r *sleepRecord) computeUnreportedDelay(observed *observations) (delay time.Duration) {
	now, shards := observed.getMajorityTime(), &observed.shards
	if shards.hasUnansweringReplica {
		delay = min(time.Unix(0, r.ReturnUnixNano).Sub(now), protocol.MaxIdleDelay)
	}
	for _, startTime := range []time.Time{shards.lastStartTime, shards.lastCoordinatorStartTime} {
		delay = max(delay, r.computeReturnDelay(startTime.Add(observed.clock.minOffset), now))
	}
	return delay
}

// recordReturnTimes stores the return of the meters that sleep until the next round, and of those that a pilot makes sleep until the next task.
type recordReturnTimes struct {
	inRound
	NextRound, NextTask sleepRecord
}

func (r *recordReturnTimes) Code(c *wire.Codec) {
	r.inRound.Code(c)
	r.NextRound.Code(c)
	r.NextTask.Code(c)
}

func (r *recordReturnTimes) Apply(s *State, _ []byte) error {
	if err := s.require(r.Round, protocol.PhaseIdle); err != nil {
		return err
	}
	s.round.sleeping.mergeRecord(r.NextRound)
	s.sleepingForNextTask.mergeRecord(r.NextTask)
	return nil
}

// carrySleepingMetersInto accounts for the start of a task with the policy next.
func (s *State) carrySleepingMetersInto(next *policy.Policy) {
	if next.Sequence != getTaskSequence(s.task) {
		totalCount := s.round.sleeping.Count + s.sleepingForNextTask.Count // as in the release that recorded them
		s.round.sleeping.mergeRecord(s.sleepingForNextTask)
		s.round.sleeping.Count, s.sleepingForNextTask = totalCount, sleepRecord{}
	}
}

// chooseInIdlePhase opens the next round, or else stores a later return time of the sleeping meters.
func (p *planner) chooseInIdlePhase(state *State, observed *observations) transition {
	addForgottenMeters(state, observed)
	p.discountSleepingMeters(state, observed)
	next, shards, stored := chooseOpening(state, observed), &observed.shards, &state.round.sleeping
	// The forgotten meters may also be offline, so a round that has its minimum roster does not wait for them.
	if startsOpening(next.command) && shards.waitingCount < state.task.Policy.MinRosterSize {
		if delay := stored.computeUnreportedDelay(observed); delay > 0 {
			next = newWait("idle meters to return, within %v (%d are back, and the round needs %d)", delay.Round(time.Second), shards.waitingCount, state.task.Policy.MinRosterSize)
		}
	}
	now := observed.getMajorityTime()
	nextRound, nextTask := newSleepRecord(now, shards.sleepTime), newSleepRecord(now, shards.nextTaskSleepTime)
	isLater := nextRound.ReturnUnixNano > stored.ReturnUnixNano || nextTask.ReturnUnixNano > state.sleepingForNextTask.ReturnUnixNano
	if isLater && next.command == nil && !next.needsShardCheck {
		next.command = &recordReturnTimes{inRound{state.bundle.Version}, nextRound, nextTask}
	}
	return next
}

// codeVersion4 codes the fields of snapshot format version 4, which [State.codeReturnTimes] completes.
func (r *sleepRecord) codeVersion4(c *wire.Codec) {
	c.Int(&r.Count)
	wire.Uint64(c, &r.FirstUnixNano)
}

func (s *State) codeReturnTimes(c *wire.Codec) {
	wire.Uint64(c, &s.round.sleeping.ReturnUnixNano)
	wire.Uint64(c, &s.sleepingForNextTask.ReturnUnixNano)
}

// recordSleepingMeters is [recordReturnTimes] in the logs of earlier releases.
type recordSleepingMeters recordReturnTimes

func (r *recordSleepingMeters) Code(c *wire.Codec) {
	r.inRound.Code(c)
	r.NextRound.codeVersion4(c)
	r.NextTask.codeVersion4(c)
}

func (r *recordSleepingMeters) Apply(s *State, _ []byte) error {
	return (*recordReturnTimes)(r).Apply(s, nil)
}
