package dealproof

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"blindcohort/internal/crypto/lattice/internal/header"
	"blindcohort/internal/crypto/lattice/internal/packing"
	"blindcohort/internal/protocol/wire"
)

// formatVersion is the first byte of a share and of a commitment. Version 1 had no proof of the bounds.
const formatVersion = 2

func checkFraming(message []byte, expectedSize int) error {
	if len(message) != expectedSize {
		return fmt.Errorf("size is %d bytes, expected %d", len(message), expectedSize)
	}
	if message[0] != formatVersion {
		return fmt.Errorf("format version is %d, expected %d", message[0], formatVersion)
	}
	return nil
}

// Share is a member's values of a deal's polynomials, or the dealer's values at point 0.
//
// Its encoding is the version, the witness and the masks.
type Share struct{ Witness, Masks header.Residues }

// AppendWitness appends the start of a share's encoding to buffer. The masks complete it.
func AppendWitness(layout *header.DealLayout, buffer []byte, witness header.Residues) []byte {
	return layout.WitnessFormat.Append(append(buffer, formatVersion), witness)
}

// Append appends the encoding of s to buffer.
func (s Share) Append(layout *header.DealLayout, buffer []byte) []byte {
	return layout.MaskFormat.Append(AppendWitness(layout, buffer, s.Witness), s.Masks)
}

// Unpack decodes an untrusted share into s. The caller erases s, also after an error.
func (s Share) Unpack(layout *header.DealLayout, encoded []byte) error {
	err := checkFraming(encoded, layout.GetShareSize())
	if err == nil {
		payload := encoded[packing.VersionSize:]
		err = errors.Join(layout.WitnessFormat.Unpack(s.Witness, payload), layout.MaskFormat.Unpack(s.Masks, payload[layout.WitnessFormat.GetSize():]))
	}
	if err != nil {
		return fmt.Errorf("deal share: %w", err)
	}
	return nil
}

// HashShare returns the hash of a share from the SHA-256 of the result of [AppendWitness] and the
// encoded masks. A dealer that tries new masks therefore hashes no witness again.
func HashShare(witnessHash wire.Digest, encodedMasks []byte) wire.Digest {
	return wire.Hash("lattice deal share", &witnessHash, wire.Func(func(c *wire.Codec) { c.Fixed(encodedMasks) }))
}

func hashEncodedShare(layout *header.DealLayout, encoded []byte) wire.Digest {
	witnessSize := min(len(encoded), packing.VersionSize+layout.WitnessFormat.GetSize())
	return HashShare(sha256.Sum256(encoded[:witnessSize]), encoded[witnessSize:])
}

// ShareHashes holds the results of [HashShare], by member index.
type ShareHashes [header.CommitteeSize]wire.Digest

// Code implements [wire.Message].
func (h *ShareHashes) Code(c *wire.Codec) {
	for index := range h {
		h[index].Code(c)
	}
}

// Projections holds the masked projections of both sets.
type Projections [2 * header.ProjectionCount]int64

// Code implements [wire.Message].
func (p *Projections) Code(c *wire.Codec) {
	for index := range p {
		wire.Uint64(c, &p[index])
	}
}

// Commitment is the public part of a deal. Its encoding is the version and then the fields.
type Commitment struct {
	ShareHashes ShareHashes
	Projections Projections
	// The results of [Challenge.CombineShare], concatenated: the linear combinations of the first
	// Threshold members, and the constraint combinations of the first ProductDegree members.
	Linear, Constraint header.Residues
}

// Marshal returns the encoding of m.
func (m *Commitment) Marshal(layout *header.DealLayout) []byte {
	encoded := append(make([]byte, 0, layout.GetCommitmentSize()), formatVersion)
	encoded = wire.Append(wire.Append(encoded, &m.ShareHashes), &m.Projections)
	return layout.ConstraintFormat.Append(layout.LinearFormat.Append(encoded, m.Linear), m.Constraint)
}

// ParseCommitment decodes an untrusted commitment and checks the ranges of its projections.
func ParseCommitment(layout *header.DealLayout, encoded []byte) (*Commitment, error) {
	if err := checkFraming(encoded, layout.GetCommitmentSize()); err != nil {
		return nil, err
	}
	m := &Commitment{Linear: header.NewResidues(layout.LinearFormat.GetLength()), Constraint: header.NewResidues(layout.ConstraintFormat.GetLength())}
	rest, err := wire.UnmarshalPrefix(encoded[packing.VersionSize:], wire.Func(func(c *wire.Codec) {
		m.ShareHashes.Code(c)
		m.Projections.Code(c)
	}))
	if err != nil {
		return nil, err
	}
	for index, projection := range m.Projections {
		if limit := layout.ProjectionSets[index/header.ProjectionCount].Limit; projection < -limit || projection >= limit {
			return nil, fmt.Errorf("projection %d is %d, expected %d to %d", index, projection, -limit, limit-1)
		}
	}
	return m, errors.Join(layout.LinearFormat.Unpack(m.Linear, rest), layout.ConstraintFormat.Unpack(m.Constraint, rest[layout.LinearFormat.GetSize():]))
}
