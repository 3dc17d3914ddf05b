package protocol

import (
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Members fixes the key holders of a round while check-in is still open, so that they can send each other
// their encrypted shares. A member's index is the index of its ticket.
type Members struct {
	BundleDigest wire.Digest
	Tickets      []Ticket
}

// Code implements [wire.Message].
func (m *Members) Code(c *wire.Codec) {
	m.BundleDigest.Code(c)
	wire.List(c, &m.Tickets)
}

// Membership is a round with its members: the context of everything that does not depend on the roster.
type Membership struct {
	*Round
	Members          *Members
	MembersDigest    wire.Digest
	HeaderParameters *lattice.Parameters // see [Round.DeriveHeaderParameters]
}

// NewMembership checks the number of members. A key holder must also call [Membership.VerifyTickets].
func (r *Round) NewMembership(members *Members) (*Membership, error) {
	if len(members.Tickets) != lattice.CommitteeSize {
		return nil, fmt.Errorf("committee has %d tickets, expected %d", len(members.Tickets), lattice.CommitteeSize)
	}
	parameters, err := r.DeriveHeaderParameters()
	if err != nil {
		return nil, err
	}
	return &Membership{Round: r, Members: members, MembersDigest: r.Hash("members", members), HeaderParameters: parameters}, nil
}

// VerifyTickets checks that all tickets are valid and belong to distinct meters.
func (m *Membership) VerifyTickets() error {
	var (
		votes   []Vote
		digests []wire.Digest
	)
	for index := range m.Members.Tickets {
		ticket := &m.Members.Tickets[index]
		votes, digests = append(votes, ticket.Vote), append(digests, m.HashTicket(ticket))
	}
	return m.verifyVotes(votes, KeyHolderRole, digests)
}

// VerifyMember checks that the member with the given index signed digest.
func (m *Membership) VerifyMember(memberIndex int, digest wire.Digest, signature identity.Signature) error {
	if !isMemberIndex(memberIndex) {
		return Errorf(Malformed, "member index %d is not below %d", memberIndex, lattice.CommitteeSize)
	}
	if !m.Members.Tickets[memberIndex].Vote.Credential.SigningKey.Verify(digest, signature) {
		return Errorf(Unauthorized, "signature of member %d is invalid", memberIndex)
	}
	return nil
}

func isMemberIndex(index int) bool { return index >= 0 && index < lattice.CommitteeSize }

// verifyDistinctMembers is [Membership.VerifyMember] for all signatures, in one batch. The members must be distinct meters.
func (m *Membership) verifyDistinctMembers(digest wire.Digest, signatures []MemberSignature) error {
	areValid, signers := m.verifyMemberBatch(digest, signatures), make(meterSet, len(signatures))
	for _, signed := range signatures {
		if !areValid { // finds the member to name
			if err := m.VerifyMember(signed.MemberIndex, digest, signed.Signature); err != nil {
				return err
			}
		}
		if err := signers.add(m.Members.Tickets[signed.MemberIndex].Vote.Credential.MeterID); err != nil {
			return err
		}
	}
	return nil
}

func (m *Membership) verifyMemberBatch(digest wire.Digest, signatures []MemberSignature) bool {
	var batch identity.Batch
	for _, signed := range signatures {
		if !isMemberIndex(signed.MemberIndex) {
			return false
		}
		batch.Add(m.Members.Tickets[signed.MemberIndex].Vote.Credential.SigningKey, digest, signed.Signature)
	}
	return batch.Verify()
}

// HashSender binds a label to the members and to one of them.
func (m *Membership) HashSender(label string, memberIndex int, messages ...wire.Message) wire.Digest {
	sender := wire.Func(func(c *wire.Codec) {
		m.MembersDigest.Code(c)
		c.Int(&memberIndex)
	})
	return m.Hash(label, append([]wire.Message{sender}, messages...)...)
}

// HashDealContext returns what a deal's shares and proof are bound to.
func (m *Membership) HashDealContext(dealerIndex int) wire.Digest {
	return m.HashSender("deal-context", dealerIndex)
}
