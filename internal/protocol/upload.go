package protocol

import (
	"blindcohort/internal/crypto/pedersen"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// Record is a meter's signed description of its ciphertext.
type Record struct {
	MeterID        identity.MeterID
	HeaderHash     pedersen.Digest // of c1; opens the check-in commitment
	Counts         []byte          // see [CountContext.SplitCounts]; before policy version 4, only the coefficients
	CiphertextHash wire.Digest     // SHA-256 of the whole ciphertext
	Signature      identity.Signature
}

// Code implements [wire.Message].
func (m *Record) Code(c *wire.Codec) {
	m.codeContent(c)
	m.Signature.Code(c)
}

func (m *Record) codeContent(c *wire.Codec) {
	m.MeterID.Code(c)
	m.HeaderHash.Code(c)
	c.Bytes(&m.Counts)
	m.CiphertextHash.Code(c)
}

// HashRecord returns the digest that a meter signs for its record.
func (r *Round) HashRecord(certificateDigest wire.Digest, record *Record) wire.Digest {
	return r.Hash("record", &certificateDigest, wire.Func(record.codeContent))
}

// NewReceipt returns the unsigned receipt of the record's upload.
func (m *Record) NewReceipt(round RoundID) *Receipt {
	return &Receipt{Round: round, MeterID: m.MeterID, CiphertextHash: m.CiphertextHash}
}

// Receipt proves that a ciphertext is stored on a majority of its shard's replicas and is part of
// the round's sum. Signing is deterministic, so every replica issues the same bytes.
type Receipt struct {
	Round          RoundID
	MeterID        identity.MeterID
	CiphertextHash wire.Digest
	Signature      identity.Signature // by the policy's ReceiptKey, over [Receipt.ComputeDigest]
}

// Code implements [wire.Message].
func (m *Receipt) Code(c *wire.Codec) {
	m.codeContent(c)
	m.Signature.Code(c)
}

func (m *Receipt) codeContent(c *wire.Codec) {
	m.Round.Code(c)
	m.MeterID.Code(c)
	m.CiphertextHash.Code(c)
}

// ComputeDigest returns what the receipt's signature covers. It is also the receipt's Merkle leaf.
func (m *Receipt) ComputeDigest() wire.Digest { return wire.Hash("receipt", wire.Func(m.codeContent)) }

// The response headers of the round key, with which a meter needs no announcement, and no record before its commitment.
const (
	// UploadTimeHeader is [Announcement.UploadTime] in milliseconds.
	UploadTimeHeader = "Upload-Ms"
	// RangeCountHeader is [Announcement.RangeCount]. Most meters draw the role of a verifier for a range that does not exist.
	RangeCountHeader = "Range-Count"
	// NonceHeader is [UploadStatus.ReplicaNonce] in hexadecimal. Only a shard sends it.
	NonceHeader = "Replica-Nonce"
)

// UploadStatus answers a record or a ciphertext.
type UploadStatus struct {
	Receipt *Receipt // present once the upload is committed; the other fields are then zero
	// AttemptCount is the number of proof attempts that the meter has started under ReplicaNonce.
	AttemptCount int
	// ReplicaNonce is random, and differs between replicas, rounds and restarts.
	ReplicaNonce wire.Digest
}

// Code implements [wire.Message].
func (m *UploadStatus) Code(c *wire.Codec) {
	wire.Optional(c, &m.Receipt)
	c.Int(&m.AttemptCount)
	m.ReplicaNonce.Code(c)
}
