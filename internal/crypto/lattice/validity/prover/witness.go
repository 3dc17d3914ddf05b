package prover

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"math/bits"

	"blindcohort/internal/crypto/lattice/encrypt"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/crypto/lattice/validity"
	"blindcohort/internal/crypto/lattice/validity/internal/constraint"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/proving"
	"blindcohort/internal/platform/slicepool"
	"blindcohort/internal/protocol/wire"
)

// ErrWitnessRange means that a ciphertext has no proof, because its secrets exceed a bound. That
// happens to an honest meter with probability below 2^-44. It must then skip the round, and must
// not encrypt again.
var ErrWitnessRange = errors.New("witness exceeds a norm bound or a count range")

// Witness holds the secrets of one ciphertext, from which any number of attempts can start. It
// discloses the noised update, and nothing of any attempt. It is stored in its encoding:
//
//	format version
//	SHA-256 of the ciphertext
//	for each norm group   its entries plus 2^(width-1), as one packed vector
//	counts                likewise
//
// A width is one more than the bit length of the largest magnitude that the bound allows.
type Witness struct{ encoded []byte }

// NewWitness returns the witness of the results of [encrypt.Ephemeral.EncryptWithOpening], or
// [ErrWitnessRange]. It retains no argument.
func NewWitness(statement *validity.Statement, ciphertext []byte, noised *encrypt.Noised, opening *encrypt.Opening) (*Witness, error) {
	system := statement.GetSystem()
	if err := noised.CheckShape(system.Parameters); err != nil {
		return nil, err
	}
	if len(opening.Keys) != len(noised.Values) {
		return nil, fmt.Errorf("opening has %d keys, expected SlotCount %d", len(opening.Keys), len(noised.Values))
	}
	format, hash := newWitnessFormat(system.Shape), sha256.Sum256(ciphertext)
	witness := &Witness{append(packing.NewMessage(format.getSize()), hash[:]...)}
	var isInRange bool
	err := proving.VisitEntries(system, ciphertext, noised, opening, func(entries []uint64) {
		// FillBits checks the norms modulo p, which is exact for entries that fit their widths.
		isInRange = proving.FillBits(system.Shape, entries)
		var excess uint64
		witness.encoded, excess = format.appendEntries(witness.encoded, entries)
		isInRange = isInRange && excess == 0
	})
	if err == nil && !isInRange {
		err = ErrWitnessRange
	}
	if err != nil {
		witness.Erase()
		return nil, err
	}
	return witness, nil
}

// Code implements [wire.Message] as a byte string, which [New] validates. A decoded witness aliases
// the input, so that Erase also clears it there. The caller erases its encodings.
func (w *Witness) Code(c *wire.Codec) { c.Bytes(&w.encoded) }

// GetCiphertextHash returns the SHA-256 of the ciphertext of a result of [NewWitness].
func (w *Witness) GetCiphertextHash() wire.Digest {
	return wire.Digest(w.encoded[packing.VersionSize:])
}

// Erase clears the witness. Provers that were started from it are not affected.
func (w *Witness) Erase() {
	clear(w.encoded)
	w.encoded = nil
}

// String keeps the witness out of logs.
func (w *Witness) String() string { return fmt.Sprintf("witness of %d bytes", len(w.encoded)) }

var packedEntryPool slicepool.Pool[byte]

// clonePackedEntries returns a copy of the vectors of w, if it is a witness of ciphertext in format.
func (w *Witness) clonePackedEntries(format witnessFormat, ciphertext []byte) ([]byte, error) {
	payload, err := packing.OpenMessage("witness", w.encoded, format.getSize())
	if err != nil {
		return nil, err
	}
	if hash := sha256.Sum256(ciphertext); wire.Digest(payload) != hash {
		return nil, fmt.Errorf("witness is for the ciphertext hash %v, expected %v", wire.Digest(payload), wire.Digest(hash))
	}
	return packedEntryPool.Clone(payload[sha256.Size:]), nil
}

// witnessFormat lists the vectors of an encoded witness.
type witnessFormat []witnessVector

type witnessVector struct {
	entries constraint.Span
	packing.Format
}

func newWitnessFormat(s *constraint.Shape) (format witnessFormat) {
	addVector := func(entries constraint.Span, maxMagnitude uint64) {
		format = append(format, witnessVector{entries, packing.NewFormat(entries.Length, bits.Len64(maxMagnitude)+1)})
	}
	for _, group := range s.NormGroups {
		addVector(group.Span, uint64(math.Sqrt(float64(group.Slack.Maximum))))
	}
	addVector(s.Counts, s.CountBits[0].Maximum)
	return format
}

func (f witnessFormat) getSize() int {
	size := packing.VersionSize + sha256.Size
	for _, vector := range f {
		size += vector.GetSize()
	}
	return size
}

// appendEntries overwrites entries. excess is nonzero if one of them does not fit its width.
func (f witnessFormat) appendEntries(buffer []byte, entries []uint64) (_ []byte, excess uint64) {
	for _, vector := range f {
		values, width := vector.entries.Slice(entries), uint(vector.GetWidth())&63
		field.AddConstant(values, 1<<width/2)
		var usedBits uint64
		for _, value := range values {
			usedBits |= value
		}
		excess |= usedBits >> width
		buffer = vector.Append(buffer, values)
	}
	return buffer, excess
}

func (f witnessFormat) unpackEntries(entries []uint64, packed []byte) {
	for _, vector := range f {
		values, offset := vector.entries.Slice(entries), uint64(1)<<vector.GetWidth()/2
		vector.Unpack(values, packed)
		field.AddConstant(values, field.Modulus-offset)
		packed = packed[vector.GetSize():]
	}
}
