// Package prover encrypts a meter's noised counts and proves that they are within their bounds. It handles
// plaintext counts, so servers must not import it.
package prover

import (
	"encoding/binary"
	"fmt"

	"blindcohort/internal/crypto/counts"
	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/counts/internal/relation"
	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/protocol/wire"
)

// Prover holds the tables of one statement. It is immutable and safe for concurrent use.
type Prover struct {
	relation *relation.Relation
	tables   []*table // by generator
	minTable *table   // of Min * G
}

// New returns the prover for statement.
func New(statement *counts.Statement) *Prover {
	r := statement.GetRelation()
	p := &Prover{relation: r, tables: make([]*table, len(r.Generators))}
	for index, encoding := range r.Generators {
		var generator group.Point
		_, _ = generator.SetBytes(encoding[:]) // a relation has only valid points
		bitCount := scalarBits
		if index >= relation.FirstDigitIndex+r.Radix && index < r.FirstKeyIndex {
			bitCount = maskBits
		}
		p.tables[index] = newTable(getPackedArithmetic(), generator, bitCount)
	}
	p.minTable = newTable(getPackedArithmetic(), *new(group.Point).ScalarBaseMult(new(group.ConvertInteger(r.Min))), 1)
	return p
}

// Encrypt returns the encryption of noisedCounts with its proof for context. seed must be secret and uniform; the
// result is a function of the arguments. For valid counts, no branch or address depends on them.
func (p *Prover) Encrypt(context wire.Digest, noisedCounts []int32, seed [32]byte) ([]byte, error) {
	r := p.relation
	if len(noisedCounts) != r.SlotCount {
		return nil, fmt.Errorf("noisedCounts has length %d, expected SlotCount %d", len(noisedCounts), r.SlotCount)
	}
	w := newWitness(&r.Layout)
	defer w.erase()
	if !w.setCounts(&r.Layout, noisedCounts) {
		return nil, fmt.Errorf("noisedCounts has a value outside %d to %d", r.Min, r.Max) // the value is secret
	}
	encodedCounts := make([]byte, 0, 4*len(noisedCounts))
	for _, count := range noisedCounts {
		encodedCounts = binary.BigEndian.AppendUint32(encodedCounts, uint32(count))
	}
	stream := keystream.New(group.Hash("count prover", seed[:], r.Digest[:], context[:], encodedCounts))
	defer stream.Erase()
	clear(encodedCounts)
	clear(seed[:])
	return p.proveWitness(context, w, stream), nil
}

// proveWitness repeats the proof until its responses are uniform. The number of attempts does not depend on w.
func (p *Prover) proveWitness(context wire.Digest, w *witness, stream *keystream.Stream) []byte {
	encrypted := make([]byte, p.relation.GetSize())
	a := attempt{Prover: p, witness: w, fields: p.relation.SplitFields(encrypted), masks: make([]group.Scalar, len(w.digits))}
	defer a.erase()
	for {
		a.drawRandomness(stream)
		a.writeCiphertext()
		a.transcript.DeriveWeights(p.relation, context, &a.fields)
		a.commitToMasks()
		a.commitToPolynomial()
		a.transcript.DeriveChallenge(&a.fields)
		if a.writeResponses() {
			a.openPolynomial()
			return encrypted
		}
	}
}
