package protocol

import (
	"crypto/sha256"
	"fmt"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// Certificate is the committee's statement of a round's key, roster and bundle. A key holder signs
// at most one per round.
type Certificate struct {
	CommitteeDigest wire.Digest
	DealsDigest     wire.Digest
	PublicKeyHash   wire.Digest
	BundleDigest    wire.Digest
	RosterSize      int
}

// Code implements [wire.Message].
func (m *Certificate) Code(c *wire.Codec) {
	m.CommitteeDigest.Code(c)
	m.DealsDigest.Code(c)
	m.PublicKeyHash.Code(c)
	m.BundleDigest.Code(c)
	c.Int(&m.RosterSize)
}

// HashCertificate returns the digest that key holders sign and that every record covers.
func (r *Round) HashCertificate(certificate *Certificate) wire.Digest {
	return r.Hash("certificate", certificate)
}

// HashConfirmation returns the digest that a member signs after [Membership.VerifyCertification].
func (r *Round) HashConfirmation(certificateDigest wire.Digest) wire.Digest {
	return r.Hash("confirmation", &certificateDigest)
}

// MemberSignature is a [Vote] for a reader that has verified the members' tickets.
type MemberSignature struct {
	MemberIndex int
	Signature   identity.Signature
}

// Code implements [wire.Message].
func (m *MemberSignature) Code(c *wire.Codec) {
	c.Int(&m.MemberIndex)
	m.Signature.Code(c)
}

// VerifyCertification checks that [policy.Quorum] distinct members signed certificateDigest. The caller must
// have called [Membership.VerifyTickets].
func (m *Membership) VerifyCertification(certificateDigest wire.Digest, signatures []MemberSignature) error {
	if len(signatures) != policy.Quorum {
		return fmt.Errorf("signature count is %d, expected %d", len(signatures), policy.Quorum)
	}
	return m.verifyDistinctMembers(certificateDigest, signatures)
}

// RoundKey is what a meter needs in order to encrypt.
type RoundKey struct {
	Certificate Certificate
	PublicKey   []byte // see [Round.SplitPublicKey]
	// Confirmations are over [Round.HashConfirmation]. A key stored under wire version 1 or 2 has the
	// certificate's own votes here, and does not verify.
	Confirmations []Vote
}

// Code implements [wire.Message].
func (k *RoundKey) Code(c *wire.Codec) {
	k.Certificate.Code(c)
	c.Bytes(&k.PublicKey)
	wire.List(c, &k.Confirmations)
}

// NewRoundKey combines verified deals into the round's key and its unsigned certificate. The deals
// must come from exactly [lattice.Threshold] dealers, in ascending order, so that one is honest.
func (s *CommitteeContext) NewRoundKey(deals []*Deal) (*RoundKey, error) {
	if len(deals) != lattice.Threshold {
		return nil, fmt.Errorf("deal count is %d, expected %d", len(deals), lattice.Threshold)
	}
	digests := make([]wire.Message, len(deals))
	for index, deal := range deals {
		if index > 0 && deal.DealerIndex <= deals[index-1].DealerIndex {
			return nil, fmt.Errorf("dealer %d is repeated or out of order", deal.DealerIndex)
		}
		digests[index] = new(s.HashDeal(deal))
	}
	publicKey, err := s.combinePieces(deals)
	if err != nil {
		return nil, err
	}
	return &RoundKey{
		PublicKey: publicKey,
		Certificate: Certificate{
			CommitteeDigest: s.Digest,
			DealsDigest:     s.Hash("deals", digests...),
			PublicKeyHash:   sha256.Sum256(publicKey),
			BundleDigest:    s.Committee.BundleDigest,
			RosterSize:      s.Committee.RosterSize,
		},
	}, nil
}

// VerifyRoundKey checks that a quorum of key holders certified the public key. One of the confirming key
// holders is honest, and has verified that quorum.
func (r *Round) VerifyRoundKey(key *RoundKey) error {
	if sha256.Sum256(key.PublicKey) != key.Certificate.PublicKeyHash {
		return errKeyMismatch
	}
	digest := r.HashConfirmation(r.HashCertificate(&key.Certificate))
	if err := r.verifyQuorum(key.Confirmations, KeyHolderRole, policy.ConfirmationQuorum, digest); err != nil {
		return fmt.Errorf("round certificate: %w", err)
	}
	return nil
}
