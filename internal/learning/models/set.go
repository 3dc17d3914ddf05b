package models

import (
	"fmt"
	"math"
	"slices"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/wire"
)

// The encoding of a set:
//
//	version   1 byte
//	shared    bool
//	blocks    for each model, for each run of up to blockLength weights: a step code, then one
//	          signed byte per weight; weight = byte * decodeStep(step code)
//
// Every byte string of the right length decodes to finite weights.
const (
	formatVersion = 1
	headerSize    = 2
	blockLength   = 32
	maxLevel      = math.MaxInt8
)

// Set is the models of all slots, as published in one bundle. It is immutable and safe for
// concurrent use.
type Set struct {
	// Recipe gives the shape of the models.
	Recipe recipe.Recipe
	// IsShared is true in the first phase of training: all models are equal and meters train slot 0.
	IsShared bool
	// Models has one entry per slot.
	Models []*Model
}

// EncodedSize returns the length of the encoding of r's models.
func EncodedSize(r recipe.Recipe) int {
	count := r.ParameterCount()
	return headerSize + r.SlotCount*(count+(count+blockLength-1)/blockLength)
}

// decodeStep maps a code to a float with 3 mantissa bits, from 2^-28 to 15.
func decodeStep(code uint8) float32 {
	return float32(math.Ldexp(float64(8+code%8), int(code/8)-31))
}

// selectStepCode returns the smallest code whose range covers block.
func selectStepCode(block []float32) uint8 {
	largest := max(slices.Max(block), -slices.Min(block))
	var code uint8
	for bit := uint8(1 << 7); bit > 0; bit >>= 1 {
		if decodeStep(code+bit-1)*maxLevel < largest {
			code += bit
		}
	}
	return code
}

// Encode rounds the weights, which must be finite, to 8 bits each.
func (s *Set) Encode() []byte {
	data := wire.Append(make([]byte, 0, EncodedSize(s.Recipe)), codeHeader(&s.IsShared))
	for _, model := range s.Models {
		for block := range slices.Chunk(model.Weights, blockLength) {
			code := selectStepCode(block)
			step := decodeStep(code)
			data = append(data, code)
			for _, weight := range block {
				level := min(max(math.Round(float64(weight/step)), -maxLevel), maxLevel)
				data = append(data, byte(int8(level)))
			}
		}
	}
	return data
}

func codeHeader(isShared *bool) wire.Func {
	return func(c *wire.Codec) {
		c.Version(formatVersion)
		c.Bool(isShared)
	}
}

// Decode is the inverse of [Set.Encode]. The result does not alias data.
func Decode(r recipe.Recipe, data []byte) (*Set, error) {
	if err := r.Validate(); err != nil {
		return nil, err
	}
	if len(data) != EncodedSize(r) {
		return nil, fmt.Errorf("models: encoding has %d bytes, expected %d", len(data), EncodedSize(r))
	}
	s := &Set{Recipe: r, Models: make([]*Model, r.SlotCount)}
	data, err := wire.UnmarshalPrefix(data, codeHeader(&s.IsShared))
	if err != nil {
		return nil, fmt.Errorf("models: %w", err)
	}
	for slot := range s.Models {
		s.Models[slot] = New(r)
		for block := range slices.Chunk(s.Models[slot].Weights, blockLength) {
			step := decodeStep(data[0])
			for index := range block {
				block[index] = step * float32(int8(data[1+index]))
			}
			data = data[1+len(block):]
		}
	}
	return s, nil
}

// ListCandidates returns the distinct models: only the first while the set is shared.
func (s *Set) ListCandidates() []*Model {
	if s.IsShared {
		return s.Models[:1]
	}
	return s.Models
}

// SelectModel returns the set that consists of the model in slot.
func (s *Set) SelectModel(slot int) *Set {
	only := &Set{Recipe: s.Recipe, IsShared: true, Models: s.Models[slot : slot+1]}
	only.Recipe.SlotCount = 1
	return only
}
