package coordinator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/httpapi"
)

// This file moves shares from the replica that has received them to the one that serves their recipient, or into the log. Member i
// prefers replica i modulo their number, which therefore copies its shares as soon as a set has arrived.

const (
	// lateShareDelay is how long no member must have accepted the deals before the others' shares are logged.
	lateShareDelay     = time.Second
	shareCommitTimeout = time.Minute
)

// proposeShareSet stores shares, and commits command with their reference.
func (s *Service) proposeShareSet(ctx context.Context, command *addShareSet, shares protocol.Sealed) error {
	command.Reference = shareReference{s.getLog().GetStatus().ID, s.shares.addSet(shares)}
	defer s.removeUnneededShares()
	defer s.shares.endProposal(command.Reference.SetID)
	// A dealer hangs up as soon as any replica has applied the command, which this one may do later.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shareCommitTimeout)
	defer cancel()
	return s.propose(ctx, command, nil)
}

func (s *Service) removeUnneededShares() {
	s.shares.removeUnneeded(func() *roundState { return &s.getState().round })
}

// listServedShareSets returns [control.ReplicaStatus.ShareSetIDs].
func (s *Service) listServedShareSets() []uint64 {
	setIDs := s.shares.listSetIDs()
	if len(setIDs) == 0 {
		return nil
	} else if status := s.getLog().GetStatus(); status.LeaderID == 0 || status.DivertsClients {
		return nil
	}
	return setIDs
}

func (s *Service) serveShares(ctx context.Context, call *httpapi.Call) error {
	setID, remainder, modulus := call.GetUint("set", 64), call.GetInt("remainder"), call.GetInt("modulus")
	if call.Err() != nil {
		return call.Err()
	}
	set := s.shares.getSet(setID)
	if set == nil {
		return s.relayShares(ctx, call, control.ShareSelection{SetID: setID, Remainder: remainder, Modulus: modulus})
	}
	selected := make(protocol.Sealed, len(set))
	for index := remainder; index < len(set); index += max(modulus, 1) {
		selected[index] = set[index]
	}
	return call.WriteMessageUntil(ctx, &selected)
}

// relayShares answers with a copy from the set's replica, which the caller cannot reach.
func (s *Service) relayShares(ctx context.Context, call *httpapi.Call, selection control.ShareSelection) error {
	state := s.getState()
	for _, reference := range state.round.listShareReferences() {
		if reference.SetID == selection.SetID && reference.ReplicaID != s.getLog().GetStatus().ID && selection.Modulus == len(state.coordinator) {
			shares, err := s.startShareCopy(state.coordinator, reference, selection.Remainder).waitForShares(ctx)
			if err != nil {
				return protocol.Errorf(protocol.Unavailable, "the replica cannot copy set %d of shares: %v", selection.SetID, err)
			}
			return call.WriteMessageUntil(ctx, &shares)
		}
	}
	return protocol.Errorf(protocol.NotFound, "the replica does not have set %d of shares", selection.SetID)
}

// startShareCopy returns the copy of the part of a set that has the member's share. Two followers may have no link to each other, but
// each replica that serves has one to the leader.
func (s *Service) startShareCopy(replicas []replica.Member, reference shareReference, memberIndex int) *shareCopy {
	modulus := max(len(replicas), 1)
	selection := control.ShareSelection{SetID: reference.SetID, Remainder: memberIndex % modulus, Modulus: modulus}
	fetchShares := func(ctx context.Context, replicaID uint64) (protocol.Sealed, error) {
		index := findReplicaIndex(replicas, replicaID)
		if index < 0 {
			return nil, fmt.Errorf("replica %d is not a member of the coordinator", replicaID)
		}
		return s.peers.NewGroup(replicas[index].PeerAddress).GetShares(ctx, selection)
	}
	return s.shares.startCopy(selection, func(ctx context.Context) (protocol.Sealed, error) {
		shares, err := fetchShares(ctx, reference.ReplicaID)
		status := s.getLog().GetStatus()
		if err == nil || protocol.GetCode(err) == protocol.NotFound || slices.Contains([]uint64{0, status.ID, reference.ReplicaID}, status.LeaderID) {
			return shares, err
		}
		return fetchShares(ctx, status.LeaderID)
	})
}

func (c *shareCopy) waitForShares(ctx context.Context) (protocol.Sealed, error) {
	select {
	case <-c.done:
		return c.shares, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func findReplicaIndex(replicas []replica.Member, replicaID uint64) int {
	return slices.IndexFunc(replicas, func(member replica.Member) bool { return member.ID == replicaID })
}

// collectInbox returns the stored deals with the member's shares, or an error if one share is missing. The member would
// otherwise complain about its dealer.
func (s *Service) collectInbox(ctx context.Context, state *State, memberIndex int) (protocol.DealInbox, error) {
	inbox, copies := make(protocol.DealInbox, len(state.round.dealings)), make([]*shareCopy, len(state.round.dealings))
	for index, dealing := range state.round.dealings {
		share, reference := dealing.Shares[memberIndex], state.round.members[dealing.Deal.DealerIndex].shareReference
		if len(share) == 0 && reference.SetID != 0 {
			if set := s.shares.getSet(reference.SetID); set != nil {
				share = set[memberIndex]
			} else {
				copies[index] = s.startShareCopy(state.coordinator, reference, memberIndex)
			}
		}
		inbox[index] = protocol.Dealing{Deal: dealing.Deal, Shares: protocol.Sealed{share}}
	}
	for index, pending := range copies {
		if pending == nil {
			continue
		}
		dealerIndex := inbox[index].Deal.DealerIndex
		shares, err := pending.waitForShares(ctx)
		if err != nil {
			return nil, fmt.Errorf("shares of dealer %d: %w", dealerIndex, err)
		} else if len(shares) != lattice.CommitteeSize || len(shares[memberIndex]) == 0 {
			return nil, fmt.Errorf("the copy of the shares of dealer %d lacks that of member %d", dealerIndex, memberIndex)
		}
		inbox[index].Shares[0] = shares[memberIndex]
	}
	return inbox, nil
}

// runShareCopies copies the shares of the members that prefer this replica, and frees those that are no longer needed, until ctx is done.
func (s *Service) runShareCopies(ctx context.Context) {
	defer s.shares.removeUnneeded(func() *roundState { return new(roundState) }) // ends the transfers
	for previous := []shareReference(nil); ctx.Err() == nil; {
		state, superseded := s.state.Get()
		references := state.round.listShareReferences()
		for _, reference := range references {
			if state.round.phase > protocol.PhaseReview || slices.Contains(previous, reference) {
				continue
			}
			// A replica that does not serve may be replaying its log.
			if status := s.getLog().GetStatus(); status.Serving && status.ID != reference.ReplicaID {
				if index := findReplicaIndex(state.coordinator, status.ID); index >= 0 {
					s.startShareCopy(state.coordinator, reference, index)
				}
			}
		}
		previous = references
		s.removeUnneededShares()
		select {
		case <-superseded:
		case <-ctx.Done():
		}
	}
}

// runLateShareLogging logs this replica's shares of the members that have not accepted the deals, whenever a quorum has and no
// further one follows, until ctx is done.
func (s *Service) runLateShareLogging(ctx context.Context) {
	for ctx.Err() == nil {
		acceptedCount := 0
		s.state.WaitUntil(ctx, func(state *State) bool {
			acceptedCount = state.round.countMembers(hasAccepted)
			return acceptedCount >= policy.Quorum && state.round.hasUnloggedShares()
		})
		hasChanged := func(state *State) bool { return state.round.countMembers(hasAccepted) != acceptedCount }
		delay, cancel := context.WithTimeout(ctx, lateShareDelay)
		state := s.state.WaitUntil(delay, hasChanged)
		if cancel(); !hasChanged(state) {
			s.proposeLateShares(ctx)
		}
	}
}

// proposeLateShares stops at the first failure.
func (s *Service) proposeLateShares(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shareCommitTimeout)
	defer cancel()
	for dealerIndex := range lattice.CommitteeSize {
		state := s.getState()
		command := state.prepareLateShares(dealerIndex, s.shares.getSet(state.round.members[dealerIndex].shareReference.SetID))
		if command != nil && s.propose(ctx, command, nil) != nil {
			return
		}
	}
}

// prepareLateShares returns the command that logs what the state lacks of a dealer's set, which may be nil, or else nil.
func (s *State) prepareLateShares(dealerIndex int, set protocol.Sealed) *logLateShares {
	recipientIndexes := s.round.listUnloggedRecipients(dealerIndex)
	if set == nil || len(recipientIndexes) == 0 || s.round.countMembers(hasAccepted) < policy.Quorum {
		return nil
	}
	sender := fromMember{inRound{s.bundle.Version}, dealerIndex}
	command := &logLateShares{sender, s.round.members[dealerIndex].shareReference.SetID, make(protocol.Sealed, len(set))}
	for _, index := range recipientIndexes {
		command.Shares[index] = set[index]
	}
	return command
}
