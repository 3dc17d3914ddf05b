package core

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"blindcohort/internal/protocol/wire"
)

// A follower stops serving while its clients are better off on another replica. Its distance from the
// leader does not show that: at peak load a healthy follower can trail by many seconds, and it would
// fall further behind without its clients, whose commands the leader does not send back to it. So there
// are two other conditions:
//
//   - It is outdated: it has not applied the leader's watermark; see [Core.AdvanceWatermark].
//   - It is slow: it applies the log at a fraction of the rate at which the leader did, unless its clients fill its link; see [Core.ReportSaturation].
//
// Both are measured against the leader's heartbeats, which do not queue behind entries.

const (
	// maxOutdatedTicks is how long a follower serves without having applied the leader's watermark.
	maxOutdatedTicks = 20
	// maxSlowdown is how many times longer than its leader a follower may take for the same entries.
	maxSlowdown = 2
	// maxDeficitTicks is how long a follower serves while it applies nothing.
	maxDeficitTicks = 60
	// maxSampleCount bounds lagState.samples. It lasts for at least 200 s.
	maxSampleCount = 4096
)

// LeaderState is the part of a heartbeat that the Raft library lacks. The library's commit index ends at
// the recipient's own log, so it never shows a follower that it is behind.
type LeaderState struct {
	AppliedIndex   uint64
	WatermarkIndex uint64
	// HearsRecipient is false if the recipient's messages, and so its forwarded commands, do not arrive.
	HearsRecipient bool
}

// Code implements [wire.Message].
func (s *LeaderState) Code(c *wire.Codec) {
	wire.Uint64(c, &s.AppliedIndex)
	wire.Uint64(c, &s.WatermarkIndex)
	c.Bool(&s.HearsRecipient)
}

// lagSample records that the leader had applied up to index at tick.
type lagSample struct {
	index uint64
	tick  int64
}

type lagState struct {
	watermarkIndex uint64 // of the local state machine
	isWatermarkDue bool   // the running task has advanced the watermark

	leader        LeaderState // from the last heartbeat
	unheardTerm   uint64      // the term of the last heartbeat if its HearsRecipient was false, or else 0
	outdatedTicks int64       // since leader.WatermarkIndex was last applied here

	samples     []lagSample // those that are not applied here yet, oldest first
	reachedTick int64       // of the newest sample that is applied here
	// deficitTicks rises by 1 per tick, and falls by maxSlowdown per tick that reachedTick advances.
	deficitTicks int64
	isSlow       bool // deficitTicks has reached maxDeficitTicks, and has not been 0 since
}

// AdvanceWatermark declares that the running [Task] has made all earlier states unfit for clients. While
// this replica leads, followers that do not apply the same entries promptly stop serving until they do.
func (c *Core) AdvanceWatermark() { c.lag.isWatermarkDue = true }

// updateWatermark is called at the end of each task.
func (c *Core) updateWatermark() {
	if c.lag.isWatermarkDue {
		c.lag.watermarkIndex, c.lag.isWatermarkDue = c.applier.applied.Index, false
	}
}

func (c *Core) newLeaderState(recipientID uint64) *LeaderState {
	return &LeaderState{
		AppliedIndex: c.applier.applied.Index, WatermarkIndex: c.lag.watermarkIndex, HearsRecipient: c.isFollowerActive(recipientID),
	}
}

// recordLeaderState is called after the Raft library has handled message.
func (c *Core) recordLeaderState(message *Message) {
	if message.Leader == nil || message.From != c.leaderID || message.Term != c.hardState.Term {
		return
	}
	lag := &c.lag
	if lag.leader, lag.unheardTerm = *message.Leader, 0; !lag.leader.HearsRecipient {
		lag.unheardTerm = message.Term
		return
	}
	// After a lost majority, the log may never reach an index that an earlier leader had applied.
	for index := len(lag.samples) - 1; index >= 0 && lag.samples[index].index > lag.leader.AppliedIndex; index-- {
		lag.samples[index].index = lag.leader.AppliedIndex
	}
	if count := len(lag.samples); count == maxSampleCount || (count > 0 && lag.samples[count-1].tick == c.tickCount) {
		lag.samples = lag.samples[:count-1]
	}
	lag.samples = append(lag.samples, lagSample{lag.leader.AppliedIndex, c.tickCount})
}

func (c *Core) tickLag() {
	lag, appliedIndex := &c.lag, c.applier.applied.Index
	if c.role == raft.StateLeader { // a slow leader hands over; see checkDiskLag
		*lag = lagState{watermarkIndex: lag.watermarkIndex, isWatermarkDue: lag.isWatermarkDue, reachedTick: c.tickCount}
		return
	}
	if lag.outdatedTicks++; appliedIndex >= lag.leader.WatermarkIndex {
		lag.outdatedTicks = 0
	}
	previousTick := lag.reachedTick
	for len(lag.samples) > 0 && lag.samples[0].index <= appliedIndex {
		lag.reachedTick, lag.samples = lag.samples[0].tick, lag.samples[1:]
	}
	lag.deficitTicks = min(max(lag.deficitTicks+1-maxSlowdown*(lag.reachedTick-previousTick), 0), maxDeficitTicks)
	lag.isSlow = lag.deficitTicks == maxDeficitTicks || (lag.isSlow && lag.deficitTicks > 0)
}

// isLagging reports whether this replica is outdated or slow.
func (c *Core) isLagging() bool {
	return c.role != raft.StateLeader && (c.lag.outdatedTicks >= maxOutdatedTicks || c.lag.isSlow && !c.isSaturated())
}

func (c *Core) explainLag() string {
	if !c.lag.leader.HearsRecipient {
		return fmt.Sprintf("leader %d does not receive this replica's messages", c.leaderID)
	}
	return fmt.Sprintf("lagging behind leader %d: applied up to index %d of %d, received up to index %d",
		c.leaderID, c.applier.applied.Index, c.lag.leader.AppliedIndex, c.log.getLast().Index)
}
