//go:build amd64 || arm64

package main

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/crypto/counts/prover"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

const (
	rangeCount = (rosterSize-1)/protocol.TargetRangeSize + 1
	rangeSize  = rosterSize / rangeCount
	voteCount  = rangeCount * policy.AttestationQuorum
)

// manifestFixture has the signed records of one range of a full round, and as many verifiers' votes
// as a key holder checks. Verifying them costs the same whatever the ciphertexts are.
type manifestFixture struct {
	round *protocol.Round
	// content is range 0. The votes sign its CertificateDigest in place of a summary.
	header    protocol.RangeHeader
	key       protocol.RoundKey
	entries   []protocol.RangeEntry
	votes     []protocol.Vote
	voteRoles []policy.Role
}

func newRound(authority *identity.Signer) (*protocol.Round, error) {
	const roundCount = 32
	trainingRecipe, err := models.NewRecipe(slotCount, roundCount, 0)
	if err != nil {
		return nil, err
	}
	plan, err := policy.Plan(policy.Request{
		MinRosterSize: rosterSize, MaxRosterSize: rosterSize, EligibleFraction: 1,
		Recipe: trainingRecipe, ReceiptKey: authority.GetPublicKey(), Sequence: 1,
	})
	if err != nil {
		return nil, err
	}
	return protocol.NewRound(protocol.NewRoundID(plan.Sequence, 1), &policy.Task{Policy: plan}, authority.GetPublicKey())
}

func newManifestFixture() (*manifestFixture, error) {
	authority := identity.NewSigner(policy.NewSeed())
	round, err := newRound(authority)
	if err != nil {
		return nil, err
	}
	parameters, err := round.DeriveHeaderParameters()
	if err != nil {
		return nil, err
	}
	f := &manifestFixture{round: round, key: protocol.RoundKey{PublicKey: countstest.NewCommittee(slotCount).PublicKey}}
	f.key.Certificate = protocol.Certificate{RosterSize: rosterSize, PublicKeyHash: sha256.Sum256(f.key.PublicKey)}
	f.header = protocol.RangeHeader{CertificateDigest: round.HashCertificate(&f.key.Certificate), RangeCount: rangeCount, EntryCount: rangeSize}
	countContext, err := round.NewCountContext(&f.key)
	if err != nil {
		return nil, err
	}
	countProver := prover.New(countContext.Statement)
	headerHash := pedersen.Hash(&[pedersen.Length]pedersen.Coefficient{{Low: 1}})
	for meterID := identity.MeterID(1); len(f.entries) < rangeSize; meterID++ {
		if protocol.AssignPartition(meterID, rangeCount) != 0 {
			continue
		}
		keys := identity.NewMeterKeys(policy.NewSeed())
		credential := identity.Credential{MeterID: meterID, SigningKey: keys.Signer.GetPublicKey(), VRFKey: keys.VRF.GetPublicKey(), Eligible: true}
		credential.Signature = authority.Sign(credential.ComputeDigest())
		encrypted, err := countProver.Encrypt(countContext.HashContext(meterID), make([]int32, slotCount), policy.NewSeed())
		if err != nil {
			return nil, err
		}
		record := &protocol.Record{MeterID: meterID, HeaderHash: headerHash, Counts: append(make([]byte, parameters.GetCountsSize()), encrypted...)}
		record.Signature = keys.Signer.Sign(round.HashRecord(f.header.CertificateDigest, record))
		f.entries = append(f.entries, protocol.RangeEntry{Index: len(f.entries), RosterEntry: protocol.RosterEntry{Credential: credential, Record: record}})
		if len(f.votes) < voteCount {
			f.addVoteIfDrawn(keys, credential)
		}
	}
	if len(f.votes) < voteCount {
		return nil, fmt.Errorf("sortition drew %d verifiers among %d meters, expected %d", len(f.votes), rangeSize, voteCount)
	}
	return f, nil
}

func (f *manifestFixture) addVoteIfDrawn(keys *identity.MeterKeys, credential identity.Credential) {
	plan := &f.round.Task.Policy
	if role := plan.DrawRole(keys.VRF.Evaluate(plan.GetSortitionInput(f.round.ID.GetNumber()))); role.Kind == policy.RoleVerifier {
		f.votes = append(f.votes, f.round.NewVote(keys, credential, f.header.CertificateDigest))
		f.voteRoles = append(f.voteRoles, role)
	}
}

// verify does the work of one range verifier, from the encoded range, and of one key holder.
func (f *manifestFixture) verify(r *recorder) error {
	var encodedPages [][]byte
	for entries := range slices.Chunk(f.entries, protocol.MaxRangePageCount) {
		page := protocol.RangePage{RangeHeader: f.header, Entries: entries}
		if encodedPages == nil {
			page.Key = &f.key
		}
		encodedPages = append(encodedPages, wire.Marshal(&page))
	}
	stop := r.startTimer(rangeTime)
	verifier, err := f.round.NewRangeVerifier(0)
	if err != nil {
		return err
	}
	for _, encoded := range encodedPages {
		var page protocol.RangePage
		if err := wire.Unmarshal(encoded, &page); err != nil {
			return err
		}
		if err := verifier.AddPage(&page, true); err != nil {
			return err
		}
	}
	if _, err := verifier.Summarize(); err != nil {
		return err
	}
	stop()

	defer r.startTimer(voteCheckTime)()
	for index := range f.votes {
		if err := f.round.VerifyVote(&f.votes[index], f.voteRoles[index], f.header.CertificateDigest); err != nil {
			return err
		}
	}
	return nil
}
