package protocol

import (
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// TargetRangeSize is the most roster entries that the coordinator puts in a range on average, if the
// policy's range limit allows. It bounds a verifier's download and work.
const TargetRangeSize = 4096

// RosterEntry is one meter of the roster.
type RosterEntry struct {
	Credential identity.Credential
	Commitment wire.Digest
	Record     *Record // nil if the meter has no receipt
	// SampleProof is that of the [CheckIn].
	SampleProof *vrf.Proof
}

// Code implements [wire.Message]. An entry with a record omits the commitment, which follows from
// the record; an entry without one omits the sample proof and the credential, except for the meter ID.
func (e *RosterEntry) Code(c *wire.Codec) {
	wire.Optional(c, &e.Record)
	if e.Record != nil {
		e.Credential.Code(c)
		wire.Optional(c, &e.SampleProof)
	} else {
		e.Credential.MeterID.Code(c)
		e.Commitment.Code(c)
	}
}

// HashRoster returns the digest of one range's roster. The entries must be sorted by meter ID.
func (r *Round) HashRoster(entries []RosterEntry) wire.Digest {
	return hashRoster(r, entries, func(e *RosterEntry) (*identity.MeterID, *wire.Digest) { return &e.Credential.MeterID, &e.Commitment })
}

func hashRoster[Entry any](round *Round, entries []Entry, getFields func(*Entry) (meterID *identity.MeterID, commitment *wire.Digest)) wire.Digest {
	return round.Hash("roster", wire.Func(func(c *wire.Codec) {
		wire.ListFunc(c, &entries, func(c *wire.Codec, entry *Entry) {
			meterID, commitment := getFields(entry)
			meterID.Code(c)
			commitment.Code(c)
		})
	}))
}

// RangeSummary is what a verifier attests: the range has ContributorCount distinct certified meters of the sample
// whose records are signed, open their roster commitments, prove their counts valid and add up to these sums.
type RangeSummary struct {
	CertificateDigest wire.Digest
	RangeIndex        int
	RangeCount        int
	RosterDigest      wire.Digest
	ContributorCount  int
	HeaderHashSum     pedersen.Digest
	CountSum          []byte      // of both parts of the records' Counts, without the proofs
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
