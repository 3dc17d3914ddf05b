package protocol

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// A meter encrypts its noised counts twice. Only the admitting replica verifies the proof of the lattice
// ciphertext. The second encryption is in the record, with a proof that every range verifier checks.
// [Record.Counts] and [RangeSummary.CountSum] are each their lattice part followed by that count part.

// MaxRecordSize exceeds the size of a [Record], and of a [Commitment] or [Attestation] with one vote.
const MaxRecordSize = 1024 + counts.MaxSize

// CountContext is what the encrypted counts of a round's records are proved and verified against. It is immutable.
type CountContext struct {
	Statement *counts.Statement

	round             *Round
	certificateDigest wire.Digest
}

// NewCountContext returns the context under key, whose confirmations it ignores. Whoever relies on a proof must
// compare the certificate's digest with one that it trusts.
func (r *Round) NewCountContext(key *RoundKey) (*CountContext, error) {
	if sha256.Sum256(key.PublicKey) != key.Certificate.PublicKeyHash {
		return nil, errKeyMismatch
	}
	parameters, err := r.DeriveParameters(key.Certificate.RosterSize)
	if err != nil {
		return nil, err
	}
	_, countKey := r.SplitPublicKey(key.PublicKey)
	statement, err := counts.NewStatement(parameters, countKey)
	if err != nil {
		return nil, fmt.Errorf("count key: %w", err)
	}
	return &CountContext{statement, r, r.HashCertificate(&key.Certificate)}, nil
}

var errKeyMismatch = errors.New("public key does not match the round certificate")

// HashContext returns the context of a meter's proof, so that no other meter can copy its encrypted counts.
func (t *CountContext) HashContext(meterID identity.MeterID) wire.Digest {
	return t.round.Hash("count-context", &t.certificateDigest, &meterID)
}

// SplitCounts returns the count coefficients of the record's ciphertext, and its encrypted counts with their proof.
func (t *CountContext) SplitCounts(record *Record) (coefficients, encrypted []byte) {
	return CutCountPart(record.Counts, t.Statement.GetSize())
}

// VerifyProofs returns an error unless the encrypted counts of all records are proved to be within their bounds.
func (t *CountContext) VerifyProofs(records ...*Record) error {
	return t.Statement.VerifyBatch(t.listEntries(records))
}

func (t *CountContext) listEntries(records []*Record) []counts.Entry {
	entries := make([]counts.Entry, len(records))
	for index, record := range records {
		entries[index].Context = t.HashContext(record.MeterID)
		_, entries[index].Encrypted = t.SplitCounts(record)
	}
	return entries
}

func (r *Round) splitCountSum(summary *RangeSummary) (coefficients, encrypted []byte) {
	return CutCountPart(summary.CountSum, counts.GetSumSize(r.GetSlotCount()))
}

// SumEncryptedCounts returns the sum of all contributors' encrypted counts. The manifest must be a result of
// [CommitteeContext.VerifyTally].
func (s *CommitteeContext) SumEncryptedCounts(manifest *Manifest) ([]byte, error) {
	sums := make([][]byte, len(manifest.Summaries))
	for index := range sums {
		_, sums[index] = s.splitCountSum(&manifest.Summaries[index])
	}
	return counts.Add(s.GetSlotCount(), sums...)
}
