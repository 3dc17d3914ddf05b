package core

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"blindcohort/internal/protocol/wire"
)

// maxMemberID excludes the IDs that the Raft library reserves.
const maxMemberID = math.MaxInt64

// Member is one replica of a group. An ID is never reused after a replacement.
type Member struct {
	ID                         uint64
	PeerAddress, PublicAddress string
}

// Code implements [wire.Message].
func (m *Member) Code(c *wire.Codec) {
	wire.Uint64(c, &m.ID)
	c.String(&m.PeerAddress)
	c.String(&m.PublicAddress)
}

// ValidateMembers checks that members is not empty and has distinct, valid IDs and peer addresses.
func ValidateMembers(members []Member) error {
	if len(members) == 0 {
		return errors.New("the member list is empty")
	}
	seenIDs := make(map[uint64]bool, len(members))
	for _, member := range members {
		switch {
		case member.ID == 0 || member.ID > maxMemberID:
			return fmt.Errorf("member ID %d is not in [1, %d]", member.ID, uint64(maxMemberID))
		case member.PeerAddress == "":
			return fmt.Errorf("member %d has an empty peer address", member.ID)
		case seenIDs[member.ID]:
			return fmt.Errorf("member ID %d occurs twice", member.ID)
		}
		seenIDs[member.ID] = true
	}
	return nil
}

// Phase is the step that a member replacement has reached.
type Phase uint8

const (
	// PhaseStable means that no replacement is in progress and every member votes.
	PhaseStable Phase = iota
	// PhaseLearner means that the joining member receives the log but does not vote.
	PhaseLearner
	// PhaseJoint means that decisions need a majority of both the old and the new voters.
	PhaseJoint
)

// Membership is a group's complete configuration. It is immutable.
type Membership struct {
	Version              uint64   // from 1, incremented by each change; 0 means unknown
	Members              []Member // includes the joining and the leaving member
	Phase                Phase
	JoiningID, LeavingID uint64 // 0 in PhaseStable
	RetiredIDs           []uint64
	Replacements         []Replacement // the completed ones
}

// Code implements [wire.Message].
func (m *Membership) Code(c *wire.Codec) { m.codeVersion(c, false) }

func (m *Membership) codeVersion(c *wire.Codec, isVersion1 bool) {
	wire.Uint64(c, &m.Version)
	wire.List(c, &m.Members)
	wire.Uint8(c, &m.Phase)
	wire.Uint64(c, &m.JoiningID)
	wire.Uint64(c, &m.LeavingID)
	wire.ListFunc(c, &m.RetiredIDs, wire.Uint64)
	if m.Phase > PhaseJoint {
		c.Failf("membership phase %d is unknown", m.Phase)
	}
	if !isVersion1 {
		wire.List(c, &m.Replacements)
	} else if c.IsDecoding() && m.Phase == PhaseStable && len(m.RetiredIDs) > 0 && len(m.Members) > 0 {
		// The order of the two lists shows only the latest replacement.
		m.Replacements = []Replacement{{OldID: m.RetiredIDs[len(m.RetiredIDs)-1], New: m.Members[len(m.Members)-1]}}
	}
}

// adoptIfNewer overwrites the variable m with other if that has a higher version.
func (m *Membership) adoptIfNewer(other *Membership) {
	if other.Version > m.Version {
		*m = *other
	}
}

// HasMember reports whether id is a voter or the learner.
func (m *Membership) HasMember(id uint64) bool {
	return slices.ContainsFunc(m.Members, func(member Member) bool { return member.ID == id })
}

func (m *Membership) isRetired(id uint64) bool { return slices.Contains(m.RetiredIDs, id) }

func (m *Membership) isLearner(id uint64) bool { return m.Phase == PhaseLearner && id == m.JoiningID }

func (m *Membership) isVoter(id uint64) bool { return m.HasMember(id) && !m.isLearner(id) }

func (m *Membership) listIDsExcept(excludedID uint64) []uint64 {
	var ids []uint64
	for _, member := range m.Members {
		if member.ID != excludedID {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// retire returns the next version: stable, and without the member id.
func (m *Membership) retire(id uint64) Membership {
	return Membership{
		Version:      m.Version + 1,
		Members:      slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.ID == id }),
		RetiredIDs:   append(slices.Clone(m.RetiredIDs), id),
		Replacements: m.Replacements,
	}
}

// leaveJoint returns the next version, in which the joining member, the last of Members, has replaced the leaving one.
func (m *Membership) leaveJoint() Membership {
	next := m.retire(m.LeavingID)
	next.Replacements = append(slices.Clone(m.Replacements), Replacement{OldID: m.LeavingID, New: m.Members[len(m.Members)-1]})
	return next
}

// addLearner returns the next version, in which replacement begins. It supersedes a replacement
// that is still in PhaseLearner.
func (m *Membership) addLearner(replacement Replacement) Membership {
	next := Membership{Version: m.Version + 1, Members: slices.Clone(m.Members), RetiredIDs: m.RetiredIDs, Replacements: m.Replacements}
	if !m.isLearner(replacement.New.ID) {
		if m.Phase == PhaseLearner {
			next = m.retire(m.JoiningID)
		}
		next.Members = append(next.Members, replacement.New)
	}
	next.Phase, next.JoiningID, next.LeavingID = PhaseLearner, replacement.New.ID, replacement.OldID
	return next
}

// enterJoint returns the next version, in which the learner votes.
func (m *Membership) enterJoint() Membership {
	next := *m
	next.Version++
	next.Phase = PhaseJoint
	return next
}

func (m *Membership) toConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: m.listIDsExcept(m.JoiningID)}
	switch m.Phase {
	case PhaseStable:
	case PhaseLearner:
		state.Learners = []uint64{m.JoiningID}
	case PhaseJoint:
		state.Voters, state.VotersOutgoing = m.listIDsExcept(m.LeavingID), state.Voters
	}
	return raftpb.EnsureConfState(state)
}

// listConfChanges returns the Raft configuration changes that lead from m to its next version.
func (m *Membership) listConfChanges(next *Membership) []*raftpb.ConfChangeV2 {
	newChange := func(changeType raftpb.ConfChangeType, id uint64) []*raftpb.ConfChangeSingle {
		return []*raftpb.ConfChangeSingle{{Type: changeType.Enum(), NodeId: new(id)}}
	}
	switch next.Phase {
	case PhaseLearner:
		changes := []*raftpb.ConfChangeV2{{Changes: newChange(raftpb.ConfChangeAddLearnerNode, next.JoiningID)}}
		if m.Phase == PhaseLearner && m.JoiningID != next.JoiningID {
			changes = append(changes, &raftpb.ConfChangeV2{Changes: newChange(raftpb.ConfChangeRemoveNode, m.JoiningID)})
		}
		return changes
	case PhaseJoint:
		return []*raftpb.ConfChangeV2{{
			Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(),
			Changes: slices.Concat(
				newChange(raftpb.ConfChangeAddNode, next.JoiningID),
				newChange(raftpb.ConfChangeRemoveNode, next.LeavingID)),
		}}
	default:
		return []*raftpb.ConfChangeV2{{}} // an empty change leaves the joint configuration
	}
}
