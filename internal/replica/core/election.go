package core

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// TickInterval is the time between two calls of [Core.Tick].
const TickInterval = 50 * time.Millisecond

const (
	heartbeatTicks = 2
	// leaseTicks is how long after the leader's last message a follower refuses to vote.
	leaseTicks = 16
	// electionTicks is how long after that message the first follower campaigns, and the period of
	// the leader's quorum check.
	electionTicks = 18
	// staggerTicks separates the campaigns of different followers, which avoids split votes.
	staggerTicks = 3
	// maxBackoffShift limits the doubling of the election timeout after elections without a winner.
	maxBackoffShift = 3
	// maxDiskLagTicks is how far a leader's disk may trail that of its fastest follower.
	maxDiskLagTicks = 40
	// exclusionTicks is how long a group without a leader ignores a degraded member, which may be the only candidate
	// that the rejoin rule permits. It is below leaderlessTimeoutTicks.
	exclusionTicks = 50
)

// electionState is the election timer. It replaces the Raft library's, which draws from a global
// random source and cannot react to a closed connection: only a leader's RawNode is ticked.
type electionState struct {
	random         *rand.Rand
	campaignTick   int64 // when to send pre-votes next
	lastLeaderTick int64 // when a leader was last known to be alive
	lastLeaderID   uint64
	votedTerm      uint64 // the last term in which a real election was seen
	electionCount  int    // real elections since a leader was last known
	// hasYielded says that a preferred rival has asked for pre-votes since this replica has. mayYield limits that to once
	// per disconnection, because the rival may be unable to win.
	hasYielded, mayYield bool

	sampledIndex uint64 // the highest index that a leader's followers had stored at sampleTick
	sampleTick   int64

	leaderTicks     int64  // since the last change of leader
	deposedTerm     uint64 // see [Core.deposeDegradedLeader]
	depositionCount int    // since no member was degraded
}

// scheduleCampaign sets the timer to delayTicks plus an offset that is distinct for each follower.
func (c *Core) scheduleCampaign(delayTicks int64) {
	rank := int64(slices.Index(c.membership.listIDsExcept(c.election.lastLeaderID), c.config.ID))
	c.election.campaignTick = c.tickCount + delayTicks + max(rank, 0)*staggerTicks + c.election.random.Int64N(2)
}

// waitForElection postpones the next campaign when the election of a new term begins. The timeout
// doubles with each election, so that disks with a very slow fsync can still complete one.
func (c *Core) waitForElection() {
	if election := &c.election; election.votedTerm != c.hardState.Term {
		election.votedTerm = c.hardState.Term
		c.scheduleCampaign(electionTicks << min(election.electionCount, maxBackoffShift))
		election.electionCount++
	}
}

func (c *Core) tickElection() {
	c.deposeDegradedLeader()
	switch {
	case c.role == raft.StateLeader:
		c.election.lastLeaderTick = c.tickCount
		c.raft.Tick()
		c.checkDiskLag()
	case c.leaderID != 0 && c.tickCount >= c.election.lastLeaderTick+leaseTicks:
		c.forgetLeader()
	case c.tickCount >= c.election.campaignTick:
		c.startCampaign()
	}
	c.handleReady(readyInput{})
}

// startCampaign sends pre-votes if this replica is a voter. They change no state, so they can be repeated soon.
func (c *Core) startCampaign() {
	if c.membership.isVoter(c.config.ID) {
		c.scheduleCampaign(staggerTicks)
		c.election.hasYielded = false
		_ = c.raft.Campaign() // never fails
		c.handleReady(readyInput{})
	}
}

// resolveRivalry is called after the Raft library has handled message. All followers of a leader that has ended campaign together, and
// each would grant the other's pre-vote. The longer log is therefore preferred, and then the lower ID. That affects only the
// time of a campaign, and never a vote.
func (c *Core) resolveRivalry(message *Message) {
	if message.Kind != KindPreVote || c.leaderID != 0 {
		return
	}
	election, last := &c.election, c.log.getLast()
	switch {
	case message.Position.IsBefore(last):
		if election.electionCount == 0 { // the rival has been refused, and has no leader either
			c.startCampaign()
		}
	case election.mayYield && c.role == raft.StatePreCandidate && (last.IsBefore(message.Position) || message.From < c.config.ID):
		election.hasYielded, election.mayYield = true, false
	}
}

// isObsoletePreVoteResponse reports whether message answers pre-votes that this replica has given up for a rival's.
func (c *Core) isObsoletePreVoteResponse(message *Message) bool {
	return message.Kind == KindPreVoteResponse && !message.IsRejection && c.election.hasYielded
}

func (c *Core) forgetLeader() {
	_ = c.raft.ForgetLeader() // never fails
	c.handleReady(readyInput{})
}

// ReportDisconnect tells the Core that the member id has closed its connection, as the operating
// system does when a process ends. If that is the leader, the election starts after one heartbeat interval. A false alarm
// is harmless: a heartbeat ends it, or the other members refuse the pre-vote.
func (c *Core) ReportDisconnect(id uint64) {
	if c.role == raft.StateFollower && id == c.leaderID {
		c.forgetLeader()
		c.election.campaignTick, c.election.mayYield = c.tickCount+heartbeatTicks, true
	}
}

// prepareForPreVote ends the lease of a leader that asks for votes, and so has stepped down.
func (c *Core) prepareForPreVote(message *Message) {
	if message.Kind == KindPreVote && message.From == c.leaderID && message.Term > c.hardState.Term {
		c.forgetLeader()
	}
}

// resetElectionTimer is called after the Raft library has handled message.
func (c *Core) resetElectionTimer(message *Message) {
	if message.Term != c.hardState.Term {
		return
	}
	switch {
	case message.Kind == KindVote && c.hardState.Vote == message.From:
		c.waitForElection()
	case message.From == c.leaderID && message.isFromLeader():
		c.election.lastLeaderTick = c.tickCount
		c.scheduleCampaign(electionTicks)
	}
}

func (c *Core) changeRole(role raft.StateType, leaderID uint64) {
	wasLeader := c.role == raft.StateLeader
	c.role, c.leaderID = role, leaderID
	switch {
	case leaderID != 0:
		if leaderID != c.election.lastLeaderID || c.election.electionCount > 0 {
			c.config.Logger.Info("leader elected", "leader", leaderID, "term", c.hardState.Term)
		}
		c.election.lastLeaderID, c.election.lastLeaderTick, c.election.electionCount = leaderID, c.tickCount, 0
		c.election.sampleTick, c.election.leaderTicks, c.requests.isReadDue = c.tickCount, 0, true
	case role == raft.StateCandidate:
		c.waitForElection()
	case wasLeader:
		// Usually a rejoining member has raised the term, and this replica is the best candidate.
		c.election.campaignTick = c.tickCount
	}
}

// checkDiskLag gives up the leadership if the local disk is much slower than a follower's. The
// leader admits commands only as fast as it applies them, so its disk limits the whole group. The commit
// index would not show that while the other follower is behind, and is fed from the same slow disk.
func (c *Core) checkDiskLag() {
	election := &c.election
	var durableIndex, highestIndex uint64
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == c.config.ID {
			durableIndex = progress.Match
		} else if !progress.IsLearner {
			highestIndex = max(highestIndex, progress.Match)
		}
	})
	isLagging := durableIndex < election.sampledIndex
	if isLagging && c.tickCount-election.sampleTick < maxDiskLagTicks {
		return
	}
	election.sampledIndex, election.sampleTick = highestIndex, c.tickCount
	if isLagging && c.TransferLeadership() {
		c.config.Logger.Warn("transferring the leadership because the disk is slow")
	}
}

// deposeDegradedLeader starts an election as if a degraded leader had failed. A transfer would depend on that leader's link,
// and first send its whole backlog; the proposers repeat those commands instead. If only that member can be elected, its
// time to replicate doubles with each attempt.
func (c *Core) deposeDegradedLeader() {
	const maxShift = 10
	election := &c.election
	if election.leaderTicks++; len(c.health.degraded) == 0 {
		election.depositionCount = 0
	}
	if c.role == raft.StateFollower && c.isDegraded(c.leaderID) && election.leaderTicks >= electionTicks<<min(election.depositionCount, maxShift) {
		c.config.Logger.Warn("starting an election because the leader is degraded", "leader", c.leaderID)
		election.deposedTerm, election.depositionCount = c.hardState.Term, election.depositionCount+1
		c.ReportDisconnect(c.leaderID)
	}
}

// isIgnoredAsDegraded reports whether message would keep or make a degraded member the leader, and is to be dropped.
func (c *Core) isIgnoredAsDegraded(message *Message) bool {
	return (message.Kind == KindPreVote || message.isFromLeader() && message.Term == c.election.deposedTerm) &&
		c.isDegraded(message.From) && c.tickCount-c.election.lastLeaderTick < exclusionTicks
}

// findSuccessor returns the most up-to-date active voter that is not degraded, or 0.
func (c *Core) findSuccessor() (successorID uint64) {
	var successorIndex uint64
	c.visitActiveFollowers(func(id uint64, progress tracker.Progress) {
		if !progress.IsLearner && !c.isDegraded(id) && (successorID == 0 || progress.Match > successorIndex) {
			successorID, successorIndex = id, progress.Match
		}
	})
	return successorID
}

// TransferLeadership asks the result of findSuccessor to become the leader once it has caught up. It reports whether
// this replica is the leader and has found one.
func (c *Core) TransferLeadership() bool {
	successorID := c.findSuccessor()
	if successorID == 0 {
		return false
	}
	c.raft.TransferLeader(successorID)
	c.handleReady(readyInput{})
	return true
}

// followerState is what a leader knows of its followers beyond the Raft library's progress.
type followerState struct {
	lastHeardTicks      map[uint64]int64
	lastAppends         map[uint64]appendID
	previousCommitIndex uint64 // at the previous tick
}

func (c *Core) isFollowerActive(id uint64) bool {
	tick, ok := c.followers.lastHeardTicks[id]
	return ok && c.tickCount-tick < electionTicks
}

// visitActiveFollowers calls visit for each follower that has recently answered this leader.
func (c *Core) visitActiveFollowers(visit func(id uint64, progress tracker.Progress)) {
	if c.role != raft.StateLeader {
		return
	}
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if c.isFollowerActive(id) {
			visit(id, progress)
		}
	})
}
