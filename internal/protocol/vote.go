package protocol

import (
	"cmp"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// KeyHolderRole is the role of committee members.
var KeyHolderRole = policy.Role{Kind: policy.RoleKeyHolder}

// NewVerifierRole returns the role of the verifiers of one range.
func NewVerifierRole(rangeIndex int) policy.Role {
	return policy.Role{Kind: policy.RoleVerifier, RangeIndex: rangeIndex}
}

// Vote is a signature together with the proof that sortition gave its signer a role in the round.
type Vote struct {
	Credential identity.Credential
	Proof      vrf.Proof
	Signature  identity.Signature
}

// Code implements [wire.Message].
func (v *Vote) Code(c *wire.Codec) {
	v.Credential.Code(c)
	c.Fixed(v.Proof[:])
	v.Signature.Code(c)
}

// NewVote signs digest and attaches the meter's sortition proof.
func (r *Round) NewVote(keys *identity.MeterKeys, credential identity.Credential, digest wire.Digest) Vote {
	return Vote{
		Credential: credential,
		Proof:      keys.VRF.Prove(r.Task.Policy.GetSortitionInput(r.ID.GetNumber())),
		Signature:  keys.Signer.Sign(digest),
	}
}

// VerifyVote checks that a certified, unrevoked meter that holds role signed digest.
func (r *Round) VerifyVote(vote *Vote, role policy.Role, digest wire.Digest) error {
	return r.verifyVotes([]Vote{*vote}, role, []wire.Digest{digest})
}

// verifyVotes is [Round.VerifyVote] for each vote and the digest with its index, in batches. The meters must be distinct.
func (r *Round) verifyVotes(votes []Vote, role policy.Role, digests []wire.Digest) error {
	var signatures identity.Batch
	signers, claims := make(meterSet, len(votes)), make([]vrf.Claim, len(votes))
	for index := range votes {
		vote := &votes[index]
		if err := cmp.Or(signers.add(vote.Credential.MeterID), r.addSigner(&signatures, &vote.Credential, digests[index], vote.Signature)); err != nil {
			return err
		}
		claims[index] = vrf.Claim{Key: vote.Credential.VRFKey, Proof: vote.Proof}
	}
	if !signatures.Verify() {
		for index := range votes { // finds the meter to name
			if err := r.verifySigner(&votes[index].Credential, digests[index], votes[index].Signature); err != nil {
				return err
			}
		}
	}
	for index, verdict := range vrf.VerifyClaims(r.Task.Policy.GetSortitionInput(r.ID.GetNumber()), claims) {
		credential := &votes[index].Credential
		if !r.Task.Policy.IsEligible(credential) {
			return Errorf(Unauthorized, "meter %d is not eligible for sortition", credential.MeterID)
		}
		if err := r.checkDraw(credential, verdict.Output, verdict.Err); err != nil {
			return err
		}
		if r.Task.Policy.DrawRole(verdict.Output) != role {
			return Errorf(Unauthorized, "meter %d did not draw the role that it claims in round %v", credential.MeterID, r.ID)
		}
	}
	return nil
}

// verifyQuorum checks that at least quorum distinct meters that hold role signed digest.
func (r *Round) verifyQuorum(votes []Vote, role policy.Role, quorum int, digest wire.Digest) error {
	if len(votes) < quorum || len(votes) > lattice.CommitteeSize {
		return fmt.Errorf("vote count is %d, expected %d to %d", len(votes), quorum, lattice.CommitteeSize)
	}
	return r.verifyVotes(votes, role, slices.Repeat([]wire.Digest{digest}, len(votes)))
}

// verifySigner checks that a certified, unrevoked meter that the task admits signed digest.
func (r *Round) verifySigner(credential *identity.Credential, digest wire.Digest, signature identity.Signature) error {
	var batch identity.Batch
	if err := r.addSigner(&batch, credential, digest, signature); err != nil {
		return err
	}
	if !batch.Verify() {
		return Errorf(Unauthorized, "credential or signature of meter %d is invalid", credential.MeterID)
	}
	return nil
}

// addSigner is verifySigner with the two signature checks deferred to batch.
func (r *Round) addSigner(batch *identity.Batch, credential *identity.Credential, digest wire.Digest, signature identity.Signature) error {
	if r.Task.Revocations.Contains(credential.MeterID) {
		return Errorf(Unauthorized, "meter %d is revoked", credential.MeterID)
	}
	if err := r.Task.CheckEnrollment(credential); err != nil {
		return Errorf(Unauthorized, "%v", err)
	}
	batch.Add(r.Authority, credential.ComputeDigest(), credential.Signature)
	batch.Add(credential.SigningKey, digest, signature)
	return nil
}

type meterSet map[identity.MeterID]bool

// add inserts meterID and fails if it is already present.
func (s meterSet) add(meterID identity.MeterID) error {
	if s[meterID] {
		return fmt.Errorf("meter %d is listed twice", meterID)
	}
	s[meterID] = true
	return nil
}
