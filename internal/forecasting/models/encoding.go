package models

import (
	"fmt"
	"slices"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/wire"
)

// The encoding of a set is a version byte, a bool that is true while the set is shared, and then:
//
//	version 1   each model in absolute blocks
//	version 2   the mean model in absolute blocks, then each model in difference blocks
//
// Every byte string of the right length after the header decodes to finite weights.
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

func computeSize(r recipe.Recipe, version uint8) int {
	count := r.ParameterCount()
	if version == absoluteVersion {
		return headerSize + r.SlotCount*computeBlocksSize(count, absoluteBitCount)
	}
	return headerSize + computeBlocksSize(count, absoluteBitCount) + r.SlotCount*computeBlocksSize(count, differenceBitCount)
}

// EncodedSize returns the length of the encoding of r's models, unless their magnitudes differ so widely
// that [Set.Encode] needs the longer version 1.
func EncodedSize(r recipe.Recipe) int {
	return min(computeSize(r, absoluteVersion), computeSize(r, differenceVersion))
}

// Encode returns version 2 if that is shorter and keeps every model within maxDifferenceError, and
// version 1 otherwise. The weights must be finite. The result is the same on every architecture.
func (s *Set) Encode() []byte {
	if computeSize(s.Recipe, differenceVersion) < computeSize(s.Recipe, absoluteVersion) {
		if data, relativeError := s.encodeDifferences(); relativeError <= maxDifferenceError {
			return data
		}
	}
	return s.EncodeAbsolute()
}

// EncodeAbsolute returns version 1, which rounds each weight to 8 bits.
func (s *Set) EncodeAbsolute() []byte {
	data := wire.Append(make([]byte, 0, computeSize(s.Recipe, absoluteVersion)), &header{absoluteVersion, s.IsShared})
	for _, model := range s.Models {
		data = appendAbsolute(data, model.Weights)
	}
	return data
}

// encodeDifferences returns version 2, and the largest relative error of a model in it.
func (s *Set) encodeDifferences() (data []byte, relativeError float64) {
	mean := make([]float32, s.Recipe.ParameterCount())
	for _, model := range s.Models {
		for index, weight := range model.Weights {
			mean[index] += weight / float32(len(s.Models))
		}
	}
	data = wire.Append(make([]byte, 0, computeSize(s.Recipe, differenceVersion)), &header{differenceVersion, s.IsShared})
	data = appendAbsolute(data, mean)
	readAbsolute(data[headerSize:], mean) // the differences also correct the mean's rounding error
	for _, model := range s.Models {
		offset, decoded := len(data), slices.Clone(mean)
		data = appendDifferences(data, model.Weights, mean)
		addDifferences(data[offset:], decoded)
		relativeError = max(relativeError, computeRelativeError(decoded, model.Weights))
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
	if size := computeSize(r, h.version); len(data) != size {
		return nil, fmt.Errorf("models: encoding has %d bytes, expected %d", len(data), size)
	}
	s := &Set{Recipe: r, IsShared: h.isShared, Models: make([]*Model, r.SlotCount)}
	for slot := range s.Models {
		s.Models[slot] = New(r)
	}
	if h.version == absoluteVersion {
		for _, model := range s.Models {
			blocks = readAbsolute(blocks, model.Weights)
		}
		return s, nil
	}
	mean := make([]float32, r.ParameterCount())
	blocks = readAbsolute(blocks, mean)
	for _, model := range s.Models {
		copy(model.Weights, mean)
		blocks = addDifferences(blocks, model.Weights)
	}
	return s, nil
}
