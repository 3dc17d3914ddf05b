package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
)

// Status describes a replica.
type Status struct {
	ID, LeaderID, Term        uint64
	AppliedIndex, CommitIndex uint64
	// Serving is true if the replica has recovered, knows a leader that hears it, and does not lag behind it.
	Serving  bool
	IsLeader bool
	// Members is shared and must not be modified. During a replacement it has both the joining and
	// the leaving member.
	Members              []Member
	JoiningID, LeavingID uint64
	// IsReplacement says that this replica has joined the group through a completed replacement.
	IsReplacement bool
	// Reason says why the replica is not serving.
	Reason string
	// AwaitedIDs are the members whose answers the rejoin rule needs before this replica can start.
	AwaitedIDs []uint64
	// DegradedMembers is shared and must not be modified. A degraded member keeps Serving; see [Core.AdmitsClients].
	DegradedMembers []Suspicion
	// DivertsClients is true for a degraded member, unless it has to lead.
	DivertsClients bool
	// LogBytes is the size of the log on disk. A Core leaves it 0.
	LogBytes int64
}

// ListVoters returns Members without the joining member, which counts only once its replacement is complete.
func (s *Status) ListVoters() []Member {
	return slices.DeleteFunc(slices.Clone(s.Members), func(member Member) bool { return member.ID == s.JoiningID })
}

// ExplainRefusal says why the replica admits no clients.
func (s *Status) ExplainRefusal() string {
	if s.Reason == "" && s.DivertsClients {
		return "it is degraded"
	}
	return s.Reason
}

// GetStatus returns the current status.
func (c *Core) GetStatus() Status {
	membership, reason := c.getNewestMembership(), c.explainNotServing()
	var awaitedIDs []uint64
	if !c.rejoin.hasPosition && membership.HasMember(c.config.ID) {
		if awaitedIDs = c.listMissingReports(); len(awaitedIDs) == 0 {
			awaitedIDs = append(awaitedIDs, c.listIDsWithoutProposal()...)
		}
	}
	return Status{
		ID: c.config.ID, LeaderID: c.leaderID, Term: c.hardState.Term,
		AppliedIndex: c.applier.applied.Index, CommitIndex: c.hardState.CommitIndex,
		Serving: reason == "", IsLeader: c.role == raft.StateLeader, Reason: reason, AwaitedIDs: awaitedIDs,
		Members: membership.Members, JoiningID: membership.JoiningID, LeavingID: membership.LeavingID,
		DegradedMembers: c.health.degraded, DivertsClients: c.divertsClients(),
		IsReplacement: slices.ContainsFunc(membership.Replacements, func(r Replacement) bool { return r.New.ID == c.config.ID }),
	}
}

// explainNotServing returns "" if the replica is serving.
func (c *Core) explainNotServing() string {
	switch membership := c.getNewestMembership(); {
	case c.history.comparison.conflict != nil && c.leaderID == 0:
		return c.history.comparison.conflict.Error()
	case c.isReplaced():
		return fmt.Sprintf("member %d has been replaced and is no longer part of the group", c.config.ID)
	case membership.isRetired(c.config.ID):
		return fmt.Sprintf("waiting for more members to answer whether member %d is still part of the group", c.config.ID)
	case membership.Version == 0:
		return "the disk is empty and no member with data has answered"
	case !membership.HasMember(c.config.ID):
		return fmt.Sprintf("waiting for ID %d to be added to the group as a replacement", c.config.ID)
	case !c.rejoin.hasPosition && len(c.listMissingReports()) == 0:
		if ids := c.listIDsWithoutProposal(); len(ids) > 0 {
			return fmt.Sprintf("waiting for members %v to record this restart of the whole group on their disks", ids)
		}
		return "waiting for the other members to finish their first start"
	case !c.rejoin.hasPosition && slices.Equal(c.listMissingReports(), []uint64{membership.JoiningID}):
		return fmt.Sprintf("waiting for members [%d] to answer: this replacement may have the only copy of a committed command; "+
			"if it has never run, start it on an empty directory at the peer address %s",
			membership.JoiningID, membership.Members[len(membership.Members)-1].PeerAddress)
	case !c.rejoin.hasPosition:
		return fmt.Sprintf("waiting for members %v to answer: after this start the disk may be outdated, "+
			"and any member may have the only copy of a committed command", c.listMissingReports())
	case c.loss.pending != nil:
		return fmt.Sprintf("recording in the log that members %v have lost state", c.loss.pending.MemberIDs)
	case c.leaderID == 0 && !c.rejoin.isRecovered && c.log.getLast().IsBefore(c.rejoin.position):
		return fmt.Sprintf("waiting for the election of a leader whose log reaches %s", c.rejoin.position)
	case c.leaderID == 0:
		return "no leader: an election is in progress, or a majority of the members is unreachable"
	case !c.rejoin.isCurrent:
		return fmt.Sprintf("catching up with leader %d: applied up to index %d", c.leaderID, c.applier.applied.Index)
	case c.isLagging(), c.lag.unheardTerm == c.hardState.Term:
		return c.explainLag()
	}
	return ""
}
