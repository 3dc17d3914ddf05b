package protocol

import (
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// CheckIn enters a meter in the roster. It fixes the meter's c1 before any c1 is revealed, so that
// no meter can choose one that cancels the others.
type CheckIn struct {
	Credential identity.Credential
	Commitment wire.Digest        // see [Round.HashCommitment]
	Signature  identity.Signature // over [Round.HashCheckIn]
	Ticket     *Ticket            // present if the meter drew the key holder role
}

// Code implements [wire.Message].
func (m *CheckIn) Code(c *wire.Codec) {
	m.Credential.Code(c)
	m.Commitment.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Ticket)
}

// HashCommitment returns a meter's commitment to the Pedersen hash of its c1.
func (r *Round) HashCommitment(meterID identity.MeterID, headerHash pedersen.Digest) wire.Digest {
	return r.Hash("commitment", &meterID, &headerHash)
}

// HashCheckIn returns the digest that a meter signs to check in.
func (r *Round) HashCheckIn(commitment wire.Digest) wire.Digest {
	return r.Hash("check-in", &commitment)
}

// VerifyCheckIn checks the signatures of a check-in and of its ticket.
func (r *Round) VerifyCheckIn(checkIn *CheckIn) error {
	if err := r.verifySigner(&checkIn.Credential, r.HashCheckIn(checkIn.Commitment), checkIn.Signature); err != nil {
		return err
	}
	if checkIn.Ticket == nil {
		return nil
	}
	if checkIn.Ticket.Vote.Credential != checkIn.Credential {
		return Errorf(Unauthorized, "check-in of meter %d has the ticket of meter %d",
			checkIn.Credential.MeterID, checkIn.Ticket.Vote.Credential.MeterID)
	}
	return r.verifyTicket(checkIn.Ticket)
}

// VerifyCheckIns returns the result of [Round.VerifyCheckIn] for each check-in. It is several times faster
// if all signatures are valid.
func (r *Round) VerifyCheckIns(checkIns []*CheckIn) []error {
	var signatures identity.Batch
	verdicts := make([]error, len(checkIns))
	for index, checkIn := range checkIns {
		verdicts[index] = r.addSigner(&signatures, &checkIn.Credential, r.HashCheckIn(checkIn.Commitment), checkIn.Signature)
	}
	areValid := signatures.Verify()
	for index, checkIn := range checkIns {
		if !areValid || checkIn.Ticket != nil {
			verdicts[index] = r.VerifyCheckIn(checkIn)
		}
	}
	return verdicts
}

// Ticket is a meter's application for the committee. It fixes the meter's piece of the public key
// before any piece is revealed.
type Ticket struct {
	EncryptionKey [32]byte    // X25519 HPKE key, used in this round only
	PieceHash     wire.Digest // SHA-256 of the piece
	Vote          Vote        // over [Round.HashTicket]
}

// Code implements [wire.Message].
func (t *Ticket) Code(c *wire.Codec) {
	t.codeContent(c)
	t.Vote.Code(c)
}

func (t *Ticket) codeContent(c *wire.Codec) {
	c.Fixed(t.EncryptionKey[:])
	t.PieceHash.Code(c)
}

// HashTicket returns the digest that a ticket's vote signs.
func (r *Round) HashTicket(ticket *Ticket) wire.Digest {
	return r.Hash("ticket", wire.Func(ticket.codeContent))
}

// verifyTicket checks that the ticket's meter drew the key holder role and signed the ticket.
func (r *Round) verifyTicket(ticket *Ticket) error {
	return r.VerifyVote(&ticket.Vote, KeyHolderRole, r.HashTicket(ticket))
}
