package core

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"blindcohort/internal/protocol/wire"
)

// Replacement asks to replace the member OldID with New.
type Replacement struct {
	OldID uint64
	New   Member
}

// Code implements [wire.Message].
func (r *Replacement) Code(c *wire.Codec) {
	wire.Uint64(c, &r.OldID)
	r.New.Code(c)
}

type pendingReplacement struct {
	Replacement
	sequence          uint64
	membershipVersion uint64 // at the start of the request
}

// isChangedBy reports whether r has not begun in m, or would correct the pending replacement.
func (m *Membership) isChangedBy(r Replacement) bool {
	return !m.HasMember(r.New.ID) || m.isLearner(r.New.ID) && m.LeavingID != r.OldID
}

// checkRequest is [Membership.checkReplacement] for a request that started under membershipVersion. It may supersede only
// a replacement that was pending then, so neither its repetitions nor a concurrent request undo a later one.
func (m *Membership) checkRequest(r Replacement, membershipVersion uint64) error {
	err := m.checkReplacement(r)
	if err == nil && m.Phase == PhaseLearner && m.Version > membershipVersion && m.isChangedBy(r) {
		return fmt.Errorf("another request was accepted since this one began: replica %d now replaces replica %d; repeat this one to supersede that", m.JoiningID, m.LeavingID)
	}
	return err
}

// checkReplacement returns an error unless r is possible, in progress or complete.
func (m *Membership) checkReplacement(r Replacement) error {
	if err := ValidateMembers([]Member{r.New}); err != nil {
		return err
	}
	isInProgress := m.JoiningID == r.New.ID && m.LeavingID == r.OldID || m.isLearner(r.New.ID) && m.isVoter(r.OldID)
	switch {
	case slices.Contains(m.Members, r.New) && (isInProgress || m.hasCompleted(r)):
		return nil
	case m.HasMember(r.New.ID) || m.isRetired(r.New.ID):
		return fmt.Errorf("member ID %d has already been used in this group: give the new replica an unused ID", r.New.ID)
	case !m.isVoter(r.OldID):
		return fmt.Errorf("member ID %d is not one of the voters %v", r.OldID, m.listIDsExcept(m.JoiningID))
	case m.Phase == PhaseLearner && m.LeavingID != r.OldID:
		return fmt.Errorf("member %d is still replacing member %d: start it, or first replace member %[2]d with another replica", m.JoiningID, m.LeavingID)
	}
	return nil
}

func (m *Membership) hasCompleted(r Replacement) bool { return slices.Contains(m.Replacements, r) }

// Replace starts a request that ends when the replacement is complete, and returns the sequence
// number of the [Result]. Once begun, leaders continue the replacement even if the request ends.
func (c *Core) Replace(replacement Replacement) uint64 {
	if sequence, isRefused := c.refuseIfUnavailable(); isRefused {
		return sequence
	}
	sequence := c.newRequestID().Sequence
	c.requests.replacements = append(c.requests.replacements, pendingReplacement{replacement, sequence, c.getNewestMembership().Version})
	return sequence
}

func (c *Core) sendReplacements() {
	for _, pending := range c.requests.replacements {
		if c.role == raft.StateLeader {
			c.beginReplacement(pending.Replacement, pending.membershipVersion)
		} else if c.leaderID != 0 {
			c.send(Message{Kind: KindReplace, To: c.leaderID, Replacement: &pending.Replacement, MembershipVersion: pending.membershipVersion})
		}
	}
}

func (c *Core) finishReplacements() {
	membership := c.getNewestMembership()
	c.requests.replacements = slices.DeleteFunc(c.requests.replacements, func(pending pendingReplacement) bool {
		err := membership.checkRequest(pending.Replacement, pending.membershipVersion)
		if err == nil && !membership.hasCompleted(pending.Replacement) {
			return false
		}
		c.finishRequest(pending.sequence, err)
		return true
	})
}

func (c *Core) beginReplacement(replacement Replacement, membershipVersion uint64) {
	m := &c.membership
	if m.Phase != PhaseJoint && m.isChangedBy(replacement) && m.checkRequest(replacement, membershipVersion) == nil {
		c.proposeMembership(m.addLearner(replacement))
	}
}

// tickReplacement lets a leader move a replacement to its next phase.
func (c *Core) tickReplacement() {
	isLearnerCurrent := false
	c.visitActiveFollowers(func(id uint64, progress tracker.Progress) {
		if c.membership.isLearner(id) && progress.Match >= c.followers.previousCommitIndex {
			isLearnerCurrent = true
		}
	})
	c.followers.previousCommitIndex = c.hardState.CommitIndex
	if isLearnerCurrent {
		c.proposeMembership(c.membership.enterJoint())
	} else if c.membership.Phase == PhaseJoint {
		c.proposeMembership(c.membership.leaveJoint())
	}
}

// proposeMembership does nothing unless this is a leader whose log has no unsettled membership change.
func (c *Core) proposeMembership(next Membership) {
	if c.role != raft.StateLeader || c.log.getEntry(c.stableIndex).Term != c.hardState.Term ||
		c.getLoggedVersion() != c.membership.Version {
		return
	}
	entry := Entry{Position: Position{Index: c.log.getLast().Index + 1}, Membership: &next}
	entry.Digest = entry.ComputeDigest(ChecksumCommand())
	// An error means that a leadership transfer is in progress; the next leader continues.
	_ = c.raft.ProposeConfChange(c.membership.listConfChanges(&next)[0])
	c.handleReady(readyInput{entries: []logEntry{{Entry: entry}}})
}
