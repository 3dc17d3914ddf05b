package protocol

import (
	"errors"
	"fmt"

	"blindcohort/internal/crypto/merkle"
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/identity"
	"blindcohort/internal/policy"
	"blindcohort/internal/wire"
)

// TargetRangeSize is the most roster entries that the coordinator puts in a range on average, if the
// policy's range limit allows. It bounds a verifier's download and work.
const TargetRangeSize = 8192

// signatureBatchSize is the number of records whose signatures are verified together.
const signatureBatchSize = 512

// RosterEntry is one meter of the roster.
type RosterEntry struct {
	Credential identity.Credential
	Commitment wire.Digest
	Record     *Record // nil if the meter has no receipt
}

// Code implements [wire.Message]. An entry with a record omits the commitment, which follows from
// the record; an entry without one omits the credential, except for the meter ID.
func (e *RosterEntry) Code(c *wire.Codec) {
	wire.Optional(c, &e.Record)
	if e.Record != nil {
		e.Credential.Code(c)
	} else {
		e.Credential.MeterID.Code(c)
		e.Commitment.Code(c)
	}
}

// HashRoster returns the digest of one range's roster. The entries must be sorted by meter ID.
func (r *Round) HashRoster(entries []RosterEntry) wire.Digest {
	return r.Hash("roster", wire.Func(func(c *wire.Codec) {
		wire.ListFunc(c, &entries, func(c *wire.Codec, entry *RosterEntry) {
			entry.Credential.MeterID.Code(c)
			entry.Commitment.Code(c)
		})
	}))
}

// Range is the part of a sealed round that one verifier checks.
type Range struct {
	CertificateDigest wire.Digest
	RangeCount        int
	Entries           []RosterEntry // sorted by meter ID
}

// Code implements [wire.Message].
func (m *Range) Code(c *wire.Codec) {
	m.CertificateDigest.Code(c)
	c.Int(&m.RangeCount)
	c.LimitList(policy.MaxRangeSize)
	wire.List(c, &m.Entries)
}

// HashRangeRequest returns the digest that a verifier signs to download its range.
func (r *Round) HashRangeRequest() wire.Digest { return r.Hash("range-request") }

// RangeSummary is what a verifier attests: the range has ContributorCount distinct certified meters
// whose records are signed, open their roster commitments and add up to these sums.
type RangeSummary struct {
	CertificateDigest wire.Digest
	RangeIndex        int
	RangeCount        int
	RosterDigest      wire.Digest
	ContributorCount  int
	HeaderHashSum     pedersen.Digest
	CountSum          []byte
	ReceiptRoot       wire.Digest // Merkle root of the receipts' digests, by meter ID
}

// Code implements [wire.Message].
func (s *RangeSummary) Code(c *wire.Codec) {
	s.CertificateDigest.Code(c)
	c.Int(&s.RangeIndex)
	c.Int(&s.RangeCount)
	s.RosterDigest.Code(c)
	c.Int(&s.ContributorCount)
	s.HeaderHashSum.Code(c)
	c.Bytes(&s.CountSum)
	s.ReceiptRoot.Code(c)
}

// HashRangeSummary returns the digest that verifiers sign.
func (r *Round) HashRangeSummary(summary *RangeSummary) wire.Digest {
	return r.Hash("range-summary", summary)
}

// Attestation is a range's summary with verifiers' votes: one when a verifier sends it, and a quorum
// in a manifest.
type Attestation struct {
	Summary RangeSummary
	Votes   []Vote // over [Round.HashRangeSummary]
}

// Code implements [wire.Message].
func (a *Attestation) Code(c *wire.Codec) {
	a.Summary.Code(c)
	wire.List(c, &a.Votes)
}

// VerifyRange checks every entry of a range and returns its summary. It fills in the commitments of
// the entries that have records.
func (r *Round) VerifyRange(rangeIndex int, content *Range) (*RangeSummary, error) {
	if rangeIndex >= content.RangeCount {
		return nil, fmt.Errorf("range index %d is not below the range count %d", rangeIndex, content.RangeCount)
	}
	parameters, err := r.DeriveHeaderParameters()
	if err != nil {
		return nil, err
	}
	var (
		headerHashSum pedersen.Sum
		countSum      = make([]byte, parameters.CountsSize())
		leaves        []wire.Digest
	)
	for index := range content.Entries {
		entry := &content.Entries[index]
		meterID, record := entry.Credential.MeterID, entry.Record
		if index > 0 && meterID <= content.Entries[index-1].Credential.MeterID {
			return nil, fmt.Errorf("meter %d is repeated or out of order", meterID)
		}
		if AssignPartition(meterID, content.RangeCount) != rangeIndex {
			return nil, fmt.Errorf("meter %d does not belong to range %d", meterID, rangeIndex)
		}
		if record == nil {
			continue
		}
		if record.MeterID != meterID {
			return nil, fmt.Errorf("entry of meter %d has the record of meter %d", meterID, record.MeterID)
		}
		if err := errors.Join(headerHashSum.Add(record.HeaderHash), parameters.AddCounts(countSum, record.Counts)); err != nil {
			return nil, fmt.Errorf("record of meter %d: %w", meterID, err)
		}
		entry.Commitment = r.HashCommitment(meterID, record.HeaderHash)
		leaves = append(leaves, record.NewReceipt(r.ID).Digest())
	}
	if err := r.verifyRecordSignatures(content); err != nil {
		return nil, err
	}
	return &RangeSummary{
		CertificateDigest: content.CertificateDigest,
		RangeIndex:        rangeIndex,
		RangeCount:        content.RangeCount,
		RosterDigest:      r.HashRoster(content.Entries),
		ContributorCount:  len(leaves),
		HeaderHashSum:     headerHashSum.Digest(),
		CountSum:          countSum,
		ReceiptRoot:       merkle.ComputeRoot(leaves),
	}, nil
}

func (r *Round) verifyRecordSignatures(content *Range) error {
	for start := 0; start < len(content.Entries); start += signatureBatchSize {
		entries := content.Entries[start:min(start+signatureBatchSize, len(content.Entries))]
		var batch identity.Batch
		for index := range entries {
			entry := &entries[index]
			if entry.Record == nil {
				continue
			}
			digest := r.HashRecord(content.CertificateDigest, entry.Record)
			if err := r.addSigner(&batch, &entry.Credential, digest, entry.Record.Signature); err != nil {
				return err
			}
		}
		if !batch.Verify() {
			return fmt.Errorf("a credential or record signature of meters %d to %d is invalid",
				entries[0].Credential.MeterID, entries[len(entries)-1].Credential.MeterID)
		}
	}
	return nil
}
