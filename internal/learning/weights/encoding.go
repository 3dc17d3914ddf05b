package weights

import (
	"fmt"
	"slices"

	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/wire"
)

// The encoding of a set is a version byte, a bool that is true while the set is shared, and then:
//
//	version 1   each model in absolute blocks
//	version 2   the mean model in absolute blocks, then each model in difference blocks
//
// The centroids follow, if the recipe has signatures. Every byte string of the right length after the header decodes to finite weights.
const (
	absoluteVersion   = 1
	differenceVersion = 2
	headerSize        = 2
)

// maxDifferenceError limits the norm of a model's rounding error in version 2, as a fraction of the norm of
// its weights. Unrelated models of equal norm reach 0.04; more means that one model's weights dominate the
// mean. journal/model-differences.md has the forecast error on both sides of the limit.
const maxDifferenceError = 0.05

type header struct {
	version  uint8
	isShared bool
}

func (h *header) Code(c *wire.Codec) {
	c.VersionUpTo(&h.version, differenceVersion)
	c.Bool(&h.isShared)
}

func computeSize(slotCount, weightCount int, version uint8) int {
	if version == absoluteVersion {
		return headerSize + slotCount*computeBlocksSize(weightCount, absoluteBitCount)
	}
	return headerSize + computeBlocksSize(weightCount, absoluteBitCount) + slotCount*computeBlocksSize(weightCount, differenceBitCount)
}

func (s *Set) computeSize(version uint8) int {
	return computeSize(len(s.Models), len(s.Models[0]), version)
}

// ComputeEncodedSize returns the length of the encoding of r's models, unless their magnitudes differ so widely
// that [Set.Encode] needs the longer version 1.
func ComputeEncodedSize(r recipe.Recipe) int {
	modelsSize := min(computeSize(r.SlotCount, r.WeightCount, absoluteVersion), computeSize(r.SlotCount, r.WeightCount, differenceVersion))
	return modelsSize + centroids.GetEncodedSize(r.SlotCount, r.SignatureCount)
}

// Encode returns version 2 if that is shorter and keeps every model within maxDifferenceError, and
// version 1 otherwise. The weights must be finite. The result is the same on every architecture.
func (s *Set) Encode() []byte {
	if s.computeSize(differenceVersion) < s.computeSize(absoluteVersion) {
		if data, relativeError := s.encodeDifferences(); relativeError <= maxDifferenceError {
			return centroids.AppendEncoding(data, s.Centroids)
		}
	}
	return s.EncodeAbsolute()
}

// EncodeAbsolute returns version 1, which rounds each weight to 8 bits.
func (s *Set) EncodeAbsolute() []byte {
	data := wire.Append(make([]byte, 0, s.computeSize(absoluteVersion)), &header{absoluteVersion, s.IsShared})
	for _, model := range s.Models {
		data = appendAbsolute(data, model)
	}
	return centroids.AppendEncoding(data, s.Centroids)
}

// encodeDifferences returns version 2, and the largest relative error of a model in it.
func (s *Set) encodeDifferences() (data []byte, relativeError float64) {
	mean := make([]float32, len(s.Models[0]))
	for _, model := range s.Models {
		for index, weight := range model {
			mean[index] += weight / float32(len(s.Models))
		}
	}
	data = wire.Append(make([]byte, 0, s.computeSize(differenceVersion)), &header{differenceVersion, s.IsShared})
	data = appendAbsolute(data, mean)
	readAbsolute(data[headerSize:], mean) // the differences also correct the mean's rounding error
	for _, model := range s.Models {
		offset, decoded := len(data), slices.Clone(mean)
		data = appendDifferences(data, model, mean)
		addDifferences(data[offset:], decoded)
		relativeError = max(relativeError, computeRelativeError(decoded, model))
	}
	return data, relativeError
}

// Decode is the inverse of [Set.Encode]. The result does not alias data.
func Decode(r recipe.Recipe, data []byte) (*Set, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	var h header
	blocks, err := wire.UnmarshalPrefix(data, &h)
	if err != nil {
		return nil, fmt.Errorf("models: %w", err)
	}
	modelsSize := computeSize(r.SlotCount, r.WeightCount, h.version)
	if size := modelsSize + centroids.GetEncodedSize(r.SlotCount, r.SignatureCount); len(data) != size {
		return nil, fmt.Errorf("models: encoding has %d bytes, expected %d", len(data), size)
	}
	s := &Set{IsShared: h.isShared && r.SignatureCount == 0, Models: make([][]float32, r.SlotCount), Centroids: centroids.Decode(data[modelsSize:], r.SignatureCount)}
	for slot := range s.Models {
		s.Models[slot] = make([]float32, r.WeightCount)
	}
	if h.version == absoluteVersion {
		for _, model := range s.Models {
			blocks = readAbsolute(blocks, model)
		}
		return s, nil
	}
	mean := make([]float32, r.WeightCount)
	blocks = readAbsolute(blocks, mean)
	for _, model := range s.Models {
		copy(model, mean)
		blocks = addDifferences(blocks, model)
	}
	return s, nil
}
