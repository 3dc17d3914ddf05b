package vectors

import (
	"errors"
	"slices"
	"testing"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func (f *fixture) generateRound(t *testing.T) object {
	requireNoError(t, errors.Join(f.round.VerifyCheckIn(f.checkIn), f.verifyRoundKey(f.roundKey), f.verifyReceipt(f.receipt)))
	countContext, err := f.round.NewCountContext(f.roundKey)
	requireNoError(t, err)
	requireNoError(t, countContext.VerifyProofs(f.record))
	_, encryptedCounts := countContext.SplitCounts(f.record)
	return object{
		"authority_key": f.authority.GetPublicKey(), "round": f.round.ID,
		"task": wire.Marshal(f.round.Task), "task_digest": f.round.Task.ComputeDigest(),
		"bundle": wire.Marshal(f.bundle), "bundle_digest": f.bundle.ComputeDigest(),
		"stored_bundle": protocol.StoredBundle{Version: f.bundle.Version, ContentTag: protocol.ComputeContentTag(wire.Marshal(f.bundle))}.String(),
		"meter_seed":    f.contributor.seed, "credential": wire.Marshal(&f.contributor.credential), "header_hash": f.record.HeaderHash,
		"commitment": f.checkIn.Commitment, "check_in_digest": f.round.HashCheckIn(f.checkIn.Commitment), "check_in": wire.Marshal(f.checkIn),
		"round_key": wire.Marshal(f.roundKey), "certificate_digest": f.hashCertificate(), "confirmation_digest": f.round.HashConfirmation(f.hashCertificate()),
		"count_context": countContext.HashContext(contributorID), "encrypted_counts": encryptedCounts,
		"record_digest": f.round.HashRecord(f.hashCertificate(), f.record), "record": wire.Marshal(f.record),
		"receipt_digest": f.receipt.ComputeDigest(), "receipt": wire.Marshal(f.receipt), "receipt_file": protocol.MarshalReceiptFile(f.receipt),
		"attempt":            f.generateAttempt(),
		"invalid_round_keys": f.generateInvalidRoundKeys(t), "invalid_receipts": f.generateInvalidReceipts(t),
	}
}

// verifyRoundKey combines the product's checks as a meter does.
func (f *fixture) verifyRoundKey(key *protocol.RoundKey) error {
	if err := f.round.VerifyRoundKey(key); err != nil {
		return err
	}
	if key.Certificate.BundleDigest != f.bundle.ComputeDigest() {
		return errors.New("the certificate is for another bundle")
	}
	parameters, err := f.round.DeriveParameters(key.Certificate.RosterSize)
	if err == nil {
		latticeKey, _ := f.round.SplitPublicKey(key.PublicKey)
		_, err = encrypt.ParsePublicKey(parameters, latticeKey)
	}
	return err
}

// verifyReceipt combines the product's checks as a meter does.
func (f *fixture) verifyReceipt(receipt *protocol.Receipt) error {
	if receipt.ComputeDigest() != f.record.NewReceipt(f.round.ID).ComputeDigest() {
		return errors.New("the receipt is for another upload")
	}
	if !f.round.Task.Policy.ReceiptKey.Verify(receipt.ComputeDigest(), receipt.Signature) {
		return errors.New("the receipt's signature is invalid")
	}
	return nil
}

func (f *fixture) generateInvalidRoundKeys(t *testing.T) (cases []object) {
	replaceVoter := func(m meter) func(*protocol.RoundKey) {
		return func(key *protocol.RoundKey) {
			key.Confirmations[0] = f.round.NewVote(m.keys, m.credential, f.round.HashConfirmation(f.hashCertificate()))
		}
	}
	voterID, sequence := f.keyHolders[0].credential.MeterID, f.round.Task.Policy.Sequence
	for _, c := range []struct {
		name, cause string
		modify      func(*protocol.RoundKey)
	}{
		{"public key does not match its hash", "does not match", func(key *protocol.RoundKey) { key.PublicKey[1] ^= 1 }},
		{"count key does not match its hash", "does not match", func(key *protocol.RoundKey) { key.PublicKey[len(key.PublicKey)-1] ^= 1 }},
		{"certificate is not the signed one", "signature", func(key *protocol.RoundKey) { key.Certificate.RosterSize++ }},
		{"19 confirmations", "vote count", func(key *protocol.RoundKey) { key.Confirmations = key.Confirmations[1:] }},
		{"vote for the certificate instead of a confirmation", "signature", func(key *protocol.RoundKey) {
			key.Confirmations[0] = f.collectVotes(f.hashCertificate())[0]
		}},
		{"repeated voter", "twice", func(key *protocol.RoundKey) { key.Confirmations[0] = key.Confirmations[1] }},
		{"credential is not the authority's", "credential", func(key *protocol.RoundKey) { key.Confirmations[0].Credential.Signature[0] ^= 1 }},
		{"invalid vote signature", "signature", func(key *protocol.RoundKey) { key.Confirmations[0].Signature = key.Confirmations[1].Signature }},
		{"invalid VRF proof", "sortition proof", func(key *protocol.RoundKey) { key.Confirmations[0].Proof = key.Confirmations[1].Proof }},
		{"voter drew another role", "did not draw", replaceVoter(f.findMeter(1, protocol.NewVerifierRole(0)))},
		{"voter is revoked", "revoked", replaceVoter(f.findMeter(revokedMeterID, protocol.KeyHolderRole))},
		{"voter is outside the pilot", "does not name", replaceVoter(f.findMeter(outsiderID, protocol.KeyHolderRole))},
		{"voter is not eligible", "not eligible", replaceVoter(f.enrollMeter(voterID, false, 1))},
		{"voter enrolled after the policy", "not eligible", replaceVoter(f.enrollMeter(voterID, true, sequence+1))},
		{"certified for another bundle", "another bundle", func(key *protocol.RoundKey) { key.Certificate.BundleDigest[0] ^= 1; f.confirmKey(key) }},
		{"certified roster_size is below the minimum", "roster size", func(key *protocol.RoundKey) { key.Certificate.RosterSize = 299; f.confirmKey(key) }},
	} {
		var key protocol.RoundKey
		requireNoError(t, wire.Unmarshal(wire.Marshal(f.roundKey), &key))
		c.modify(&key)
		edit := describeEdit(wire.Marshal(f.roundKey), wire.Marshal(&key))
		cases = append(cases, declareInvalid(t, c.name, f.verifyRoundKey(&key), c.cause, object{"edit": edit}))
	}
	return cases
}

func (f *fixture) generateInvalidReceipts(t *testing.T) (cases []object) {
	for _, c := range []struct {
		name, cause string
		signer      *identity.Signer
		modify      func(*protocol.Receipt)
	}{
		{"signed by another key", "signature", f.authority, func(*protocol.Receipt) {}},
		{"for another round", "another upload", f.receiptSigner, func(r *protocol.Receipt) { r.Round++ }},
		{"for another meter", "another upload", f.receiptSigner, func(r *protocol.Receipt) { r.MeterID++ }},
		{"for another ciphertext", "another upload", f.receiptSigner, func(r *protocol.Receipt) { r.CiphertextHash[0] ^= 1 }},
	} {
		receipt := *f.receipt
		c.modify(&receipt)
		receipt.Signature = c.signer.Sign(receipt.ComputeDigest())
		cases = append(cases, declareInvalid(t, c.name, f.verifyReceipt(&receipt), c.cause, object{"receipt": wire.Marshal(&receipt)}))
	}
	return cases
}

// newEvidence returns an endorsed manifest of two ranges, and the proof of the contributor's receipt.
// The other receipts and the sums are arbitrary: an inclusion check does not read them.
func (f *fixture) newEvidence() (*protocol.Evidence, *merkle.Proof) {
	const rangeCount = 2
	var leaves [rangeCount][]wire.Digest
	for meterID := identity.MeterID(contributorID - 200); meterID < contributorID+100; meterID++ {
		receipt := &protocol.Receipt{Round: f.round.ID, MeterID: meterID, CiphertextHash: deriveSeed("ciphertext", int(meterID))}
		if meterID == contributorID {
			receipt = f.receipt
		}
		rangeIndex := protocol.AssignPartition(meterID, rangeCount)
		leaves[rangeIndex] = append(leaves[rangeIndex], receipt.ComputeDigest())
	}
	manifest := protocol.Manifest{CertificateDigest: f.hashCertificate(), HeaderSumHash: deriveSeed("header sum", 0)}
	for rangeIndex, digests := range leaves {
		manifest.Summaries = append(manifest.Summaries, protocol.RangeSummary{
			CertificateDigest: manifest.CertificateDigest, RangeIndex: rangeIndex, RangeCount: rangeCount, RosterDigest: deriveSeed("roster", rangeIndex),
			ContributorCount: len(digests), HeaderHashSum: f.record.HeaderHash, CountSum: f.record.Counts[:f.parameters.GetCountsSize()+counts.GetSumSize(f.round.GetSlotCount())],
			ReceiptRoot: merkle.ComputeRoot(digests),
		})
	}
	ownLeaves := leaves[protocol.AssignPartition(contributorID, rangeCount)]
	evidence := &protocol.Evidence{Task: *f.round.Task, Manifest: manifest, Endorsements: f.collectVotes(f.round.HashManifest(&manifest))}
	return evidence, merkle.NewProof(ownLeaves, slices.Index(ownLeaves, f.receipt.ComputeDigest()))
}

func (f *fixture) generateInclusion(t *testing.T) object {
	evidence, proof := f.newEvidence()
	proofs := []object{declareValid(t, "valid", f.round.VerifyInclusion(f.receipt, evidence, proof), object{"proof": wire.Marshal(proof)})}
	reversed := slices.Clone(proof.Siblings)
	slices.Reverse(reversed)
	for _, c := range []struct {
		name  string
		proof merkle.Proof
	}{
		{"wrong leaf_index", merkle.Proof{LeafIndex: proof.LeafIndex + 1, Siblings: proof.Siblings}},
		{"siblings from the leaf up", merkle.Proof{LeafIndex: proof.LeafIndex, Siblings: reversed}},
		{"missing sibling", merkle.Proof{LeafIndex: proof.LeafIndex, Siblings: proof.Siblings[1:]}},
		{"extra sibling", merkle.Proof{LeafIndex: proof.LeafIndex, Siblings: slices.Concat(proof.Siblings, reversed[:1])}},
	} {
		err := f.round.VerifyInclusion(f.receipt, evidence, &c.proof)
		proofs = append(proofs, declareInvalid(t, c.name, err, "does not include", object{"proof": wire.Marshal(&c.proof)}))
	}

	withoutQuorum, withOtherManifest := *evidence, *evidence
	withoutQuorum.Endorsements = evidence.Endorsements[1:]
	withOtherManifest.Manifest.HeaderSumHash[0] ^= 1
	describeEvidence := func(name, cause string, modified *protocol.Evidence) object {
		edit := describeEdit(wire.Marshal(evidence), wire.Marshal(modified))
		return declareInvalid(t, name, f.round.VerifyInclusion(f.receipt, modified, proof), cause, object{"edit": edit})
	}
	return object{
		"authority_key": f.authority.GetPublicKey(), "receipt": wire.Marshal(f.receipt),
		"evidence": wire.Marshal(evidence), "manifest_digest": f.round.HashManifest(&evidence.Manifest), "proofs": proofs,
		"invalid_evidence": []object{
			describeEvidence("59 endorsements", "vote count", &withoutQuorum),
			describeEvidence("manifest is not the endorsed one", "signature", &withOtherManifest),
		},
	}
}
