package keyholder

import (
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
)

// This file holds a member's choice of its next step. It performs no I/O, so the coordinator's deterministic
// simulation runs it too.

// Action is one step of a member's service.
type Action uint8

// The actions, in the order of a round.
const (
	ActionWait          Action = iota // until the revision of the progress rises
	ActionJoinMembers                 // verify the tickets, and fix [DecisionMembers]
	ActionSendShares                  // before the roster: send the encrypted shares of the deal
	ActionJoinCommittee               // fix [DecisionMembers] and [DecisionCommittee]
	ActionSendDeal                    // reveal the piece; send the shares too, unless the coordinator has them
	ActionReview                      // verify the proposed deals; store the key share and accept them, or complain
	ActionSign                        // fix [DecisionCertificate], and sign it
	ActionConfirm                     // verify the quorum of signatures in the progress, and sign a confirmation
	ActionEndorse                     // verify the tally, fix [DecisionCertificate] and [DecisionEndorsement], and sign
	ActionSendGate                    // verify the endorsements, fix [DecisionDecryption], and send the gate share
	ActionRelease                     // apply the gate, and send the release
	ActionFinish                      // erase the secrets
)

// RunState is what a reboot loses. The zero value is that of a member that has just started.
type RunState struct {
	// MemberIndex is valid once ActionJoinMembers or ActionJoinCommittee is complete.
	MemberIndex int

	completed        uint16      // bits by Action
	reviewed         wire.Digest // the certificate of the last ActionReview
	deferredRevision uint64
}

func (r *RunState) hasCompleted(action Action) bool { return r.completed&(1<<action) != 0 }

// Complete records that the action which was chosen for progress has succeeded.
func (r *RunState) Complete(action Action, progress *protocol.Progress) {
	if r.completed |= 1 << action; action == ActionReview {
		r.reviewed = progress.Certificate
	}
}

// Defer records that the action which was chosen for progress cannot succeed before the progress changes.
func (r *RunState) Defer(progress *protocol.Progress) { r.deferredRevision = progress.Revision }

// ChooseAction returns the next step of a member. The coordinator can send any progress, so no choice is a
// permission: each action verifies what it depends on, and fails if it contradicts a stored decision.
func ChooseAction(state *State, run *RunState, progress *protocol.Progress) Action {
	switch {
	case run.hasCompleted(ActionRelease):
		return ActionFinish
	case progress.Revision <= run.deferredRevision:
		return ActionWait
	case progress.Phase < protocol.PhaseDeal:
		return chooseBeforeRoster(run, progress)
	case !run.hasCompleted(ActionJoinCommittee):
		return ActionJoinCommittee
	case progress.Phase == protocol.PhaseDeal:
		if !run.hasCompleted(ActionSendDeal) && run.IsDealNeeded(progress) {
			return ActionSendDeal
		}
		return ActionWait
	default:
		return chooseAfterDeals(state, run, progress)
	}
}

// IsDealNeeded reports whether the coordinator asks for the member's deal.
func (r *RunState) IsDealNeeded(progress *protocol.Progress) bool {
	return progress.Phase <= protocol.PhaseDeal && (r.MemberIndex < progress.DealerCount || progress.HasSharesOf(r.MemberIndex))
}

func chooseBeforeRoster(run *RunState, progress *protocol.Progress) Action {
	switch {
	case !progress.HasMembers || run.hasCompleted(ActionJoinCommittee):
		return ActionWait
	case !run.hasCompleted(ActionJoinMembers):
		return ActionJoinMembers
	case !run.hasCompleted(ActionSendShares) && run.IsDealNeeded(progress) && !progress.HasSharesOf(run.MemberIndex):
		return ActionSendShares
	default:
		return ActionWait
	}
}

func chooseAfterDeals(state *State, run *RunState, progress *protocol.Progress) Action {
	switch phase, isCertified := progress.Phase, len(progress.Signatures) > 0; {
	// Confirmations and endorsements need no key share, so a dealer cannot withhold those of the members that it cheats.
	case phase == protocol.PhaseCertify && isCertified && !run.hasCompleted(ActionConfirm):
		return ActionConfirm
	case phase == protocol.PhaseEndorse && !run.hasCompleted(ActionEndorse):
		return ActionEndorse
	case run.reviewed != progress.Certificate:
		return ActionReview
	case state.certificate != progress.Certificate || len(state.keyShare) == 0:
		return ActionWait
	case phase == protocol.PhaseCertify && !isCertified && !run.hasCompleted(ActionSign):
		return ActionSign
	case phase == protocol.PhaseDecrypt && !run.hasCompleted(ActionSendGate):
		return ActionSendGate
	case phase == protocol.PhaseDecrypt && progress.GateCount >= lattice.AgreementQuorum:
		return ActionRelease
	default:
		return ActionWait
	}
}
