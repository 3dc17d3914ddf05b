package pedersen

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/gtank/ristretto255"
)

// directChunkLength is the number of generators that share their doublings. Each needs 1.5 KiB.
const directChunkLength = 64

var isTableDisabled atomic.Bool

// DisableTable makes [Hash] derive the generators in every call. One such hash is faster than building
// the table, which suits a process that hashes once or twice per round. See journal/meter-memory.md.
func DisableTable() { isTableDisabled.Store(true) }

func hashDirectly(coefficients *[Length]Coefficient) Digest {
	scalars, generators := make([]*ristretto255.Scalar, directChunkLength), make([]*ristretto255.Element, directChunkLength)
	for index := range scalars {
		scalars[index], generators[index] = ristretto255.NewScalar(), ristretto255.NewIdentityElement()
	}
	total := ristretto255.NewIdentityElement()
	for first := 0; first < Length; first += directChunkLength {
		for offset, coefficient := range coefficients[first:][:directChunkLength] {
			var encoded [32]byte
			binary.LittleEndian.PutUint64(encoded[:], coefficient.Low)
			binary.LittleEndian.PutUint64(encoded[8:], coefficient.High)
			seed := deriveGeneratorSeed(first + offset)
			_, _ = scalars[offset].SetCanonicalBytes(encoded[:]) // every 128-bit integer is canonical
			_, _ = generators[offset].SetUniformBytes(seed[:])   // fails only for another length
		}
		total.Add(total, ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, generators))
	}
	return Digest(total.Bytes())
}
