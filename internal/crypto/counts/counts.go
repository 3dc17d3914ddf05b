// Package counts verifies and adds the second encryption of a meter's noised counts. Unlike the lattice ciphertext, it
// has a short proof that anyone can verify, so the key holders' gate does not depend on a server.
//
// The counts are encrypted with exponential ElGamal on edwards25519, under one committee key per slot. Call
// [NewStatement] once per round, then [Statement.VerifyBatch] and [Add]. Meters encrypt with package prover,
// and key holders use package countkey. docs/spec/counts.md explains the construction, and docs/spec/wire/counts.md specifies the proof.
package counts

import (
	"fmt"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/lattice"
)

// MaxSize bounds [Statement.GetSize].
const MaxSize = 4096

// GetSumSize returns the size of a result of [Add].
func GetSumSize(slotCount int) int { return group.ElementSize * (slotCount + 1) }

// GetDecryptionShareSize returns the size of one member's decryption share of a sum, with its proof.
func GetDecryptionShareSize(slotCount int) int { return group.ElementSize * (slotCount + 2) }

// Statement is the public key and the bounds of one round. It is immutable and safe for concurrent use.
type Statement struct{ relation *relation.Relation }

// NewStatement returns the statement that every count is encrypted under publicKey, and is at most ClipNorm plus
// the count margin of p and at least the negative margin less 6.
func NewStatement(p *lattice.Parameters, publicKey []byte) (*Statement, error) {
	layout, err := relation.ChooseRoundLayout(p)
	if err != nil {
		return nil, err
	}
	r, err := relation.New(layout, publicKey)
	if err != nil {
		return nil, err
	}
	return &Statement{relation: r}, nil
}

// GetSize returns the size of one meter's encrypted counts, with their proof.
func (s *Statement) GetSize() int { return s.relation.GetSize() }

// GetRelation returns the layout and the generators, for the subpackages of counts.
func (s *Statement) GetRelation() *relation.Relation { return s.relation }

// Add returns the sum of items, each of which is encrypted counts or an earlier sum. It verifies no proof. The
// result is canonical, and does not depend on the order or the grouping of items.
func Add(slotCount int, items ...[]byte) ([]byte, error) {
	for index, item := range items {
		if len(item) < GetSumSize(slotCount) {
			return nil, fmt.Errorf("encrypted counts %d have size %d, expected at least %d", index, len(item), GetSumSize(slotCount))
		}
	}
	return group.AddVectors(slotCount+1, items...)
}
