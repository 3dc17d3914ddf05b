package coordinator

import (
	"time"

	"blindcohort/internal/policy"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

// Replicas count their sleeping meters in memory. The coordinator stores the total, so that a restart does not hide them.

// sleepRecord is the largest number of meters that the replicas have reported as sleeping.
type sleepRecord struct {
	Count         int
	FirstUnixNano int64 // the leader's wall clock at the first report
}

// Code implements [wire.Message].
func (r *sleepRecord) Code(c *wire.Codec) {
	c.Int(&r.Count)
	wire.Uint64(c, &r.FirstUnixNano)
}

func (r *sleepRecord) mergeRecord(other sleepRecord) {
	if other.Count > 0 && (r.Count == 0 || other.FirstUnixNano < r.FirstUnixNano) {
		r.FirstUnixNano = other.FirstUnixNano
	}
	r.Count = max(r.Count, other.Count)
}

// isExceededBy ignores a growth of up to 1/16, which bounds the log entries at about 180 for 300,000 meters.
func (r *sleepRecord) isExceededBy(count int) bool { return count > r.Count+r.Count/16 }

// countForgotten returns how many meters may still sleep although a replica that started at startTime does not report them.
func (r *sleepRecord) countForgotten(startTime, now time.Time) int {
	if now.Sub(startTime) >= protocol.MaxIdleDelay || startTime.UnixNano() < r.FirstUnixNano {
		return 0
	}
	return r.Count
}

// recordSleepingMeters stores the meters that sleep until the next round, and those that a pilot makes sleep until the next task.
type recordSleepingMeters struct {
	inRound
	NextRound, NextTask sleepRecord
}

func (r *recordSleepingMeters) Code(c *wire.Codec) {
	r.inRound.Code(c)
	r.NextRound.Code(c)
	r.NextTask.Code(c)
}

func (r *recordSleepingMeters) Apply(s *State, _ []byte) error {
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
		totalCount := s.round.sleeping.Count + s.sleepingForNextTask.Count // the records count different meters
		s.round.sleeping.mergeRecord(s.sleepingForNextTask)
		s.round.sleeping.Count, s.sleepingForNextTask = totalCount, sleepRecord{}
	}
}

// chooseInIdlePhase opens the next round, or else stores a grown number of sleeping meters.
func (p *planner) chooseInIdlePhase(state *State, seen *observations) transition {
	nextRound, nextTask := sleepRecord{seen.shards.sleepingCount, seen.now.UnixNano()}, sleepRecord{seen.shards.nextTaskSleepingCount, seen.now.UnixNano()}
	addForgottenMeters(state, seen)
	p.discountSleepingMeters(state, seen)
	next := chooseOpening(state, seen)
	hasGrown := state.round.sleeping.isExceededBy(nextRound.Count) || state.sleepingForNextTask.isExceededBy(nextTask.Count)
	if hasGrown && state.hasVersion4Rules && next.command == nil && !next.needsShardCheck {
		next.command = &recordSleepingMeters{inRound{state.bundle.Version}, nextRound, nextTask}
	}
	return next
}
