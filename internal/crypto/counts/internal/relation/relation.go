package relation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"blindcohort/internal/crypto/counts/internal/group"
	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol/wire"
)

// Indexes in [Relation.Generators]. The public key follows the last G_j.
const (
	BaseIndex       = 0 // G
	BlindingIndex   = 1 // H
	FirstDigitIndex = 2 // G_0
)

// Relation is the public input that all proofs of a round share. It is immutable.
type Relation struct {
	Layout
	Digest        wire.Digest
	Generators    [][group.ElementSize]byte
	FirstKeyIndex int // of P_0 in Generators

	digitWeights []group.Scalar
}

// derivedGenerators caches H and every G_j, on first use.
var derivedGenerators = func() (getters [1 + lattice.MaxSlotCount*MaxDigitCount]func() [group.ElementSize]byte) {
	for index := range getters {
		getters[index] = sync.OnceValue(func() [group.ElementSize]byte { return group.GetElement(group.DeriveGenerator(index).Bytes(), 0) })
	}
	return getters
}()

// New returns the relation for counts in layout that are encrypted under publicKey.
func New(layout Layout, publicKey []byte) (*Relation, error) {
	if _, err := group.ParsePoints(publicKey, layout.SlotCount); err != nil {
		return nil, fmt.Errorf("count public key: %w", err)
	}
	shape := []byte{byte(layout.SlotCount), byte(layout.Radix)}
	shape = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(shape, uint64(layout.Min)), uint64(layout.Max))
	r := &Relation{Layout: layout, Digest: group.Hash("count statement", shape, publicKey), Generators: [][group.ElementSize]byte{group.Base}}
	for _, getGenerator := range derivedGenerators[:1+max(layout.CountDigits(), layout.Radix)] {
		r.Generators = append(r.Generators, getGenerator())
	}
	r.FirstKeyIndex = len(r.Generators)
	for key := range slices.Chunk(publicKey, group.ElementSize) {
		r.Generators = append(r.Generators, [group.ElementSize]byte(key))
	}
	for _, weight := range layout.DigitWeights {
		r.digitWeights = append(r.digitWeights, group.ConvertInteger(weight))
	}
	return r, nil
}

// Transcript derives the Fiat-Shamir challenges of one proof, in the order of its methods.
type Transcript struct {
	PointWeights     [lattice.MaxSlotCount + 1]group.Scalar // y: of R, and of each V
	ConstraintWeight group.Scalar                           // w
	Challenge        group.Scalar                           // c
	OpeningChallenge group.Scalar                           // e

	digest wire.Digest
}

// DeriveWeights starts t, and sets PointWeights and ConstraintWeight.
func (t *Transcript) DeriveWeights(r *Relation, context wire.Digest, f *Fields) {
	t.digest = group.Hash("count weights", r.Digest[:], context[:], f.Ciphertext, f.DigitCommitment)
	t.ConstraintWeight = group.DeriveChallenge(t.digest, 0)
	for index := range r.SlotCount + 1 {
		t.PointWeights[index] = group.DeriveChallenge(t.digest, 1+index)
	}
}

// DeriveChallenge sets Challenge.
func (t *Transcript) DeriveChallenge(f *Fields) {
	t.digest = group.Hash("count masks", t.digest[:], f.MaskCommitment, f.PolynomialCommitment)
	challenge := t.digest
	challenge[ChallengeBits/8] &= 1<<(ChallengeBits%8) - 1
	t.Challenge = group.DecodeShort(challenge[:ChallengeBits/8+1])
}

// DeriveOpeningChallenge sets OpeningChallenge.
func (t *Transcript) DeriveOpeningChallenge(f *Fields) {
	t.digest = group.Hash("count opening", t.digest[:], f.DigitResponses, f.RandomnessResponse, f.OpeningCommitment)
	t.OpeningChallenge = group.DecodeShort(t.digest[:group.ElementSize-1])
}

// ComputeBaseCoefficient returns the coefficient of G in the weighted sum of a ciphertext's points, if it has
// this randomness and each count is offset plus its weighted digits. The masks and the responses go through the same map.
func (r *Relation) ComputeBaseCoefficient(t *Transcript, randomness, offset *group.Scalar, digits []group.Scalar) (coefficient group.Scalar) {
	coefficient.Multiply(&t.PointWeights[0], randomness)
	for slot := range r.SlotCount {
		count := *offset
		for position := range r.digitWeights {
			count.MultiplyAdd(&r.digitWeights[position], &digits[slot*len(r.digitWeights)+position], &count)
		}
		coefficient.MultiplyAdd(&t.PointWeights[1+slot], &count, &coefficient)
	}
	return coefficient
}
