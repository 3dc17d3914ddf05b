package constraint

import (
	"slices"

	"blindcohort/internal/crypto/keystream"
	"blindcohort/internal/crypto/lattice/validity/internal/field"
	"blindcohort/internal/crypto/lattice/validity/internal/reedsolomon"
	"blindcohort/internal/protocol/wire"
)

// Challenge is a seed of the verifier with the values to which its expansion is bound. A verifier
// therefore cannot prepare an expansion in advance, or use one for two meters.
type Challenge struct {
	Binding, Commitment wire.Digest
	Seed                [32]byte
}

func (c Challenge) newStream(label string) *keystream.Stream {
	return keystream.New(wire.Hash(label, &c.Binding, &c.Commitment, (*wire.Digest)(&c.Seed)))
}

// newSelectorStream expands the first seed.
func (c Challenge) newSelectorStream() selectorStream {
	return selectorStream{c.newStream("validity projections")}
}

// selectorStream has a selector for each projected entry, and then one for each residual.
type selectorStream struct{ stream *keystream.Stream }

// visitChunks calls visit for consecutive chunks of values, with the next SelectorSize bytes for each.
func (s selectorStream) visitChunks(values []uint64, visit func(values []uint64, selectors []byte)) {
	const chunkLength = 768
	for chunk := range slices.Chunk(values, chunkLength) {
		visit(chunk, s.stream.Next(SelectorSize*len(chunk)))
	}
}

// Weights holds one uniform element for each constraint and each row.
type Weights struct {
	Projections []uint64
	Norms       []uint64 // by norm group
	Counts      []uint64 // by slot
	Bits        uint64
	Beta        []uint64 // by row
}

// DeriveWeights expands the second seed.
func (c Challenge) DeriveWeights(s *Shape) *Weights {
	stream := c.newStream("validity weights")
	drawElements := func(length int) []uint64 {
		elements := make([]uint64, length)
		stream.FillUniform(elements, field.Modulus)
		return elements
	}
	return &Weights{
		Projections: drawElements(ProjectionCount),
		Norms:       drawElements(len(s.NormGroups)),
		Counts:      drawElements(len(s.CountBits)),
		Bits:        drawElements(1)[0],
		Beta:        drawElements(s.WitnessRowCount),
	}
}

// DeriveColumns expands the third seed into one column of each coset.
func (c Challenge) DeriveColumns() (columns [reedsolomon.CosetCount]int) {
	var offsets [reedsolomon.CosetCount]uint64
	c.newStream("validity columns").FillUniform(offsets[:], rowLength)
	for coset, offset := range offsets {
		columns[coset] = coset*rowLength + int(offset)
	}
	return columns
}
