package constraint

import (
	"slices"
	"sync"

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

func (c Challenge) resetStream(stream *keystream.Stream, label string) {
	stream.Reset(new([32]byte(wire.Hash(label, &c.Binding, &c.Commitment, (*wire.Digest)(&c.Seed)))))
}

// streamPool saves a verification most of its garbage. The streams of a challenge are public.
var streamPool = sync.Pool{New: func() any { return new(keystream.Stream) }}

// acquireStream returns a stream that the caller puts into streamPool.
func (c Challenge) acquireStream(label string) *keystream.Stream {
	stream, _ := streamPool.Get().(*keystream.Stream)
	c.resetStream(stream, label)
	return stream
}

// selectorStream has a selector for each projected entry, and then one for each residual.
type selectorStream struct{ stream keystream.Stream }

// reset starts s at the first selector of the first seed.
func (s *selectorStream) reset(first Challenge) { first.resetStream(&s.stream, "validity projections") }

// visitChunks calls visit for consecutive chunks of values, with the next SelectorSize bytes for each.
func (s *selectorStream) visitChunks(values []uint64, visit func(values []uint64, selectors []byte)) {
	const chunkLength = (keystream.MaxReadSize / SelectorSize) &^ 7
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
	Beta        [CombinationCount][]uint64 // by combination and row
}

// DeriveWeights expands the second seed.
func (c Challenge) DeriveWeights(s *Shape) *Weights {
	stream := c.acquireStream("validity weights")
	defer streamPool.Put(stream)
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
		Beta:        [...][]uint64{drawElements(s.WitnessRowCount), drawElements(s.WitnessRowCount)},
	}
}

// DeriveColumns expands the third seed into one column of each stratum, and one independent column of any.
func (c Challenge) DeriveColumns() (columns [reedsolomon.OpeningCount]int) {
	var offsets [reedsolomon.OpeningCount]uint64
	stream := c.acquireStream("validity columns")
	defer streamPool.Put(stream)
	stream.FillUniform(offsets[:reedsolomon.StratumCount], reedsolomon.StratumLength)
	stream.FillUniform(offsets[reedsolomon.StratumCount:], reedsolomon.ColumnCount)
	for index, offset := range offsets {
		if columns[index] = int(offset); index < reedsolomon.StratumCount {
			columns[index] += index * reedsolomon.StratumLength
		}
	}
	return columns
}
