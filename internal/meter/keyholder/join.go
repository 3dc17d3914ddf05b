package keyholder

import (
	"context"
	"slices"

	"blindcohort/internal/meter/device"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

// fetchMembers binds this member to the members that the coordinator has fixed before the roster.
func (h *holder) fetchMembers(ctx context.Context) error {
	var members protocol.Members
	if err := h.connection.Fetch(ctx, client.Request{Route: protocol.RouteMembers, Arguments: []any{h.round.ID}}, &members); err != nil {
		return err
	}
	membership, err := h.round.NewMembership(&members)
	if err != nil {
		return err
	}
	if err := h.joinMembers(ctx, membership); err != nil {
		return err
	}
	h.selectReplica(h.connection)
	return nil
}

// selectReplica makes the session try first the replica that copies this member's shares before the review.
func (h *holder) selectReplica(session *client.Session) {
	index := h.MemberIndex % len(h.coordinator)
	session.SetAddresses(h.coordinator[index : index+1])
	session.SetAddresses(h.coordinator)
}

// fetchCommittee binds this member to the committee, and to the members that it derives from it.
//
// Every member must do both before it opens a share, whether or not it deals. Otherwise a server could
// seat a stolen key at an honest dealer's index, have it sign a malformed commitment for that dealer's
// share, and obtain the share in a complaint.
func (h *holder) fetchCommittee(ctx context.Context) error {
	var committee protocol.Committee
	if err := h.connection.Fetch(ctx, client.Request{Route: protocol.RouteCommittee, Arguments: []any{h.round.ID}}, &committee); err != nil {
		return err
	}
	committeeContext, err := h.round.NewCommitteeContext(&committee)
	if err != nil {
		return err
	}
	if err := h.joinMembers(ctx, committeeContext.Membership); err != nil {
		return err
	}
	if err := h.state.Decide(DecisionCommittee, committeeContext.Digest); err != nil {
		return err
	}
	h.committeeContext = committeeContext
	return nil
}

// joinMembers verifies the tickets, unless it has done so, and fixes them as the round's members.
func (h *holder) joinMembers(ctx context.Context, membership *protocol.Membership) error {
	if h.membership != nil {
		return h.state.Decide(DecisionMembers, membership.MembersDigest)
	}
	encryptionKey, err := deriveEncryptionKey(h.state.seed)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(membership.Members.Tickets, func(ticket protocol.Ticket) bool {
		return ticket.Vote.Credential == h.Credential && ticket.EncryptionKey == encryptionKey
	})
	if index < 0 {
		return errNotSelected
	}
	if err := h.Compute(ctx, device.HoldKey, membership.VerifyTickets); err != nil {
		return err
	}
	if err := h.state.Decide(DecisionMembers, membership.MembersDigest); err != nil {
		return err
	}
	h.membership, h.MemberIndex = membership, index
	return nil
}
