package protocol

import (
	"time"

	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/crypto/vrf"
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
	// SampleProof is the meter's VRF proof for the round's draw. It is present if the policy is sampled.
	SampleProof *vrf.Proof
	// TakesTurn says that the meter's upload needs most of a window of at least [MinTurnWindow].
	TakesTurn bool
}

// MinTurnWindow is the shortest upload window in which the meters of a congested link take turns. Their uploads keep the
// phase open for at least the whole window, so the default schedule has a shorter one.
const MinTurnWindow = 6 * time.Minute

// The flags of an encoded [CheckIn]. Released logs have only the first.
const (
	hasTicket uint8 = 1 << iota
	hasSampleProof
	takesTurn
	maxCheckInFlags = hasTicket | hasSampleProof | takesTurn
)

// Code implements [wire.Message].
func (m *CheckIn) Code(c *wire.Codec) {
	m.Credential.Code(c)
	m.Commitment.Code(c)
	m.Signature.Code(c)
	var flags uint8
	if m.Ticket != nil {
		flags |= hasTicket
	}
	if m.SampleProof != nil {
		flags |= hasSampleProof
	}
	if m.TakesTurn {
		flags |= takesTurn
	}
	if wire.Uint8(c, &flags); flags > maxCheckInFlags {
		c.Failf("the flags of a check-in are %d, expected at most %d", flags, maxCheckInFlags)
	}
	if c.IsDecoding() {
		m.TakesTurn = flags&takesTurn != 0
	}
	wire.OptionalIf(c, &m.Ticket, flags&hasTicket != 0)
	wire.OptionalIf(c, &m.SampleProof, flags&hasSampleProof != 0)
}

// HashCommitment returns a meter's commitment to the Pedersen hash of its c1.
func (r *Round) HashCommitment(meterID identity.MeterID, headerHash pedersen.Digest) wire.Digest {
	return r.Hash("commitment", &meterID, &headerHash)
}

// HashCheckIn returns the digest that a meter signs to check in.
func (r *Round) HashCheckIn(commitment wire.Digest) wire.Digest {
	return r.Hash("check-in", &commitment)
}

// VerifyCheckIn checks the signatures of a check-in, its sample proof and its ticket.
func (r *Round) VerifyCheckIn(checkIn *CheckIn) error {
	if err := r.verifySigner(&checkIn.Credential, r.HashCheckIn(checkIn.Commitment), checkIn.Signature); err != nil {
		return err
	}
	if err := r.verifySamples(sampleClaim{&checkIn.Credential, checkIn.SampleProof})[0]; err != nil || checkIn.Ticket == nil {
		return err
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
	verdicts, claims := make([]error, len(checkIns)), make([]sampleClaim, len(checkIns))
	for index, checkIn := range checkIns {
		verdicts[index] = r.addSigner(&signatures, &checkIn.Credential, r.HashCheckIn(checkIn.Commitment), checkIn.Signature)
		claims[index] = sampleClaim{&checkIn.Credential, checkIn.SampleProof}
	}
	areValid := signatures.Verify()
	for index, sampleErr := range r.verifySamples(claims...) {
		if !areValid || sampleErr != nil || checkIns[index].Ticket != nil {
			verdicts[index] = r.VerifyCheckIn(checkIns[index])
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
