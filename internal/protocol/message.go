package protocol

import (
	"crypto/sha256"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Progress tells key holders and verifiers what the coordinator needs from them.
type Progress struct {
	Phase       Phase
	Revision    uint64      // rises when there may be new work
	HasMembers  bool        // [Members] is fixed, which it may be from PhaseCheckIn on
	DealerCount int         // members with a lower index are asked to deal
	HasShares   []bool      // by member: the coordinator has its encrypted shares, and needs only its [Deal]
	Certificate wire.Digest // from PhaseReview on: digest of the proposed certificate
	GateCount   int         // members that have sent gate shares
	Attested    []bool      // by range: it has a quorum of attestations

	// Signatures is empty, except in PhaseCertify once a quorum has signed Certificate. It asks for confirmations.
	Signatures []MemberSignature
}

// Code implements [wire.Message].
func (p *Progress) Code(c *wire.Codec) {
	wire.Uint8(c, &p.Phase)
	wire.Uint64(c, &p.Revision)
	c.Bool(&p.HasMembers)
	c.Int(&p.DealerCount)
	c.LimitList(lattice.CommitteeSize)
	wire.ListFunc(c, &p.HasShares, (*wire.Codec).Bool)
	p.Certificate.Code(c)
	c.Int(&p.GateCount)
	wire.ListFunc(c, &p.Attested, (*wire.Codec).Bool)
	c.LimitList(policy.Quorum)
	wire.List(c, &p.Signatures)
}

// HasSharesOf reports whether the coordinator has the encrypted shares of a dealer.
func (p *Progress) HasSharesOf(dealerIndex int) bool {
	return dealerIndex < len(p.HasShares) && p.HasShares[dealerIndex]
}

// MessageKind names a key holder's request. The request body is an [Envelope] and then the message.
type MessageKind string

// The key holders' requests, in the order of a round, with their messages and responses.
const (
	KindShares      MessageKind = "shares"       // no message, and then [Sealed] shares; also before the roster
	KindDeal        MessageKind = "deal"         // [Dealing]; without shares if the coordinator has them
	KindFetchDeals  MessageKind = "fetch-deals"  // no message; the response is the latest proposal's [DealInbox]
	KindReview      MessageKind = "review"       // the digest of the certificate whose deals the member accepts
	KindComplain    MessageKind = "complain"     // [Complaint]
	KindCertify     MessageKind = "certify"      // a signature over [Round.HashCertificate]
	KindConfirm     MessageKind = "confirm"      // a signature over [Round.HashConfirmation]
	KindCheckpoint  MessageKind = "checkpoint"   // the stored [CheckpointID]; held until the response is a later one
	KindFetchTally  MessageKind = "fetch-tally"  // the stored [CheckpointID]; the response is [Tally]
	KindEndorse     MessageKind = "endorse"      // a signature over [Round.HashManifest]
	KindFetchQuorum MessageKind = "fetch-quorum" // no message; the response is [Endorsements]
	KindGate        MessageKind = "gate"         // [Sealed] gate shares
	KindFetchGates  MessageKind = "fetch-gates"  // no message; the response is [Sealed], by sender
	KindRelease     MessageKind = "release"      // [Release]
)

// EnvelopeSize is the encoded size of an [Envelope].
const EnvelopeSize = 4 + sha256.Size + len(identity.Signature{})

// Envelope authenticates a key holder's request before the coordinator reads its message.
type Envelope struct {
	MemberIndex int
	MessageHash wire.Digest        // SHA-256 of the message; a dealer's shares are not part of it
	Signature   identity.Signature // over [Membership.HashEnvelope]
}

// Code implements [wire.Message].
func (e *Envelope) Code(c *wire.Codec) {
	c.Int(&e.MemberIndex)
	e.MessageHash.Code(c)
	e.Signature.Code(c)
}

// HashEnvelope returns the digest that a key holder signs to send a message.
func (m *Membership) HashEnvelope(kind MessageKind, envelope *Envelope) wire.Digest {
	return m.HashSender("envelope/"+string(kind), envelope.MemberIndex, &envelope.MessageHash)
}

// Sealed holds one HPKE ciphertext per member index. In an inbox, absent senders have empty entries.
type Sealed [][]byte

// Code implements [wire.Message].
func (s *Sealed) Code(c *wire.Codec) {
	c.LimitList(lattice.CommitteeSize)
	wire.ListFunc(c, (*[][]byte)(s), (*wire.Codec).Bytes)
}

// Dealing is a deal with encrypted shares: all of them from a dealer, and only the recipient's in a
// [DealInbox]. The deal's commitment authenticates the shares, so a dealer can send each as it computes it.
type Dealing struct {
	Deal   Deal
	Shares Sealed
}

// Code implements [wire.Message].
func (d *Dealing) Code(c *wire.Codec) {
	d.Deal.Code(c)
	d.Shares.Code(c)
}

// DealInbox holds the deals of the proposed certificate, by ascending dealer index.
type DealInbox []Dealing

// Code implements [wire.Message].
func (d *DealInbox) Code(c *wire.Codec) {
	c.LimitList(lattice.Threshold)
	wire.List(c, (*[]Dealing)(d))
}

// Complaint says that a member's share of a deal is invalid.
type Complaint struct {
	Deal Deal
	// Share is the lattice part of the member's plaintext share if it proves the dealer faulty, and empty otherwise.
	Share []byte
}

// Code implements [wire.Message].
func (m *Complaint) Code(c *wire.Codec) {
	m.Deal.Code(c)
	c.Bytes(&m.Share)
}

// Endorsements holds the key holders' votes for the manifest.
type Endorsements []Vote

// Code implements [wire.Message].
func (e *Endorsements) Code(c *wire.Codec) { wire.List(c, (*[]Vote)(e)) }

// Verdict is the outcome of the count gate, on which all honest key holders agree.
type Verdict struct {
	CanariesFailed bool    // a canary was not zero or the counts were impossible; nothing is released
	Passed         []bool  // by slot
	Counts         []int64 // by slot: the noised count times the clip norm, or zero if refused
}

// Code implements [wire.Message].
func (v *Verdict) Code(c *wire.Codec) {
	c.Bool(&v.CanariesFailed)
	wire.ListFunc(c, &v.Passed, (*wire.Codec).Bool)
	wire.ListFunc(c, &v.Counts, wire.Uint64)
}

// Release is a key holder's verdict with its decryption share of the slots that passed.
type Release struct {
	Verdict Verdict
	Share   []byte
}

// Code implements [wire.Message].
func (r *Release) Code(c *wire.Codec) {
	r.Verdict.Code(c)
	c.Bytes(&r.Share)
}

// integerSize is the encoded size of an index, a length or an element count.
const integerSize = 4

// PlaintextSizes returns the size of the plaintext that a sender encrypts to a member.
type PlaintextSizes func(memberIndex int) int

// GetSealedSize returns the encoded size of a sender's [Sealed].
func GetSealedSize(getSize PlaintextSizes) int {
	size := integerSize
	for memberIndex := range lattice.CommitteeSize {
		size += integerSize + getSize(memberIndex) + SealOverhead
	}
	return size
}

// CheckSizes returns an error unless every member has a ciphertext of the expected size.
func (s *Sealed) CheckSizes(getSize PlaintextSizes) error {
	if len(*s) != lattice.CommitteeSize {
		return Errorf(Malformed, "the message has %d encrypted shares, expected %d", len(*s), lattice.CommitteeSize)
	}
	for memberIndex, share := range *s {
		if expectedSize := getSize(memberIndex) + SealOverhead; len(share) != expectedSize {
			return Errorf(Malformed, "the encrypted share of member %d has %d bytes, expected %d", memberIndex, len(share), expectedSize)
		}
	}
	return nil
}

func (s *CommitteeContext) getDealSize() int {
	return 3*integerSize + s.GetPieceSize() + s.Parameters.GetDealCommitmentSize() + len(identity.Signature{})
}

// GetSharesSize returns the encoded size of a dealer's [Sealed] shares.
func (m *Membership) GetSharesSize() int { return GetSealedSize(m.GetDealShareSize) }

// GetDealingSize returns the encoded size of a dealer's [Dealing] with its shares.
func (s *CommitteeContext) GetDealingSize() int { return s.getDealSize() + s.GetSharesSize() }

// GetComplaintSize returns the encoded size of a [Complaint] with a share.
func (s *CommitteeContext) GetComplaintSize() int {
	return s.getDealSize() + integerSize + s.Parameters.GetDealShareSize()
}

// GetSignedGateShareSize is the [PlaintextSizes] of a gate message: a signature, then both parts of the share.
func (s *CommitteeContext) GetSignedGateShareSize(_ int) int {
	return len(identity.Signature{}) + s.Parameters.GetGateShareSize() + counts.GetDecryptionShareSize(s.GetSlotCount())
}
