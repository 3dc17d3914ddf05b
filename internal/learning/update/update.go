// Package update connects a learner to the meter's protocol code: it turns a bundle into the learner's
// input, and the learner's update into the bounded integers that the meter encrypts.
//
// The package handles plaintext updates, so servers must never import it.
package update

import (
	"errors"
	"math"
	"math/bits"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/daily"
	"blindcohort/learner"
)

// NewInput decodes a bundle of a task with the recipe r. The result aliases the bundle's public data.
func NewInput(r recipe.Recipe, bundle *protocol.Bundle) (learner.Input, error) {
	set, modelsErr := weights.Decode(r, bundle.Models)
	_, dataErr := daily.Decode(bundle.PublicData)
	if err := errors.Join(modelsErr, dataErr); err != nil {
		return learner.Input{}, err
	}
	spec := learner.Spec{
		Kind: learner.Kind(r.Kind), Name: r.Name, SlotCount: r.SlotCount, WeightCount: r.WeightCount, Dimension: r.GetDimension(), Parameters: r.Parameters,
		SignatureCount: r.SignatureCount, SharedRoundCount: r.SharedRoundCount,
	}
	if len(bundle.Measurement) > 0 {
		spec.Kind = learner.Measurement
	}
	return learner.Input{
		Spec: spec, Step: bundle.Step, Models: set.ListCandidates(), Centroids: set.Centroids, PublicData: bundle.PublicData, Measurement: bundle.Measurement,
	}, nil
}

const (
	// valueFractionBits is the number of fractional bits of a [Normalized] value.
	valueFractionBits = 28
	// factorBits is the length of the integer that scales such a value. Their product fits in an int64.
	factorBits = 33
)

// Normalized is an update after its last floating-point operation. Those take longer on some values,
// so a meter runs them within its fixed training time, before it knows the round's bounds.
type Normalized struct {
	Slot int
	// Weight is 1, or 0 for an update of zeros that does not count toward its group's size.
	Weight int
	values []int32 // fixed-point, with a norm of at most 1
}

// Normalize halves u if r says so, clips it to norm 1 and rotates it. If u.Values is nil, not finite or not of r.Dimension()
// values, the values and the weight are zero; the same steps run in every case.
func Normalize(u learner.Update, r recipe.Recipe, round uint32) *Normalized {
	values := make([]float32, r.GetDimension())
	defer clear(values)
	if copy(values, u.Values); r.HalvesGradients {
		values = rotation.Halve(values, r.WeightCount, round)
	}
	return normalizeValues(values, u.SlotIndex, len(u.Values) == r.GetDimension(), round)
}

// NormalizeMeasurement is [Normalize] for a measurement, which has no gradient and uses only the first r.UploadDimension() values.
func NormalizeMeasurement(u learner.Update, r recipe.Recipe, round uint32) *Normalized {
	values := make([]float32, r.GetUploadDimension())
	copy(values, u.Values)
	return normalizeValues(values, u.SlotIndex, len(u.Values) == r.GetDimension(), round)
}

// normalizeValues erases scaled.
func normalizeValues(scaled []float32, slot int, hasValidLength bool, round uint32) *Normalized {
	defer clear(scaled)
	var squaredNorm float64
	for _, value := range scaled {
		squaredNorm += float64(value) * float64(value)
	}
	n := &Normalized{Slot: slot, values: make([]int32, len(scaled))}
	var validMask uint32
	if hasValidLength && squaredNorm <= math.MaxFloat64 { // false for NaN
		validMask, n.Weight = math.MaxUint32, 1
	}
	factor := (1 << valueFractionBits) / max(1, math.Sqrt(squaredNorm))
	for index, value := range scaled {
		scaled[index] = math.Float32frombits(math.Float32bits(float32(float64(value)*factor)) & validMask)
	}
	rotation.Rotate(scaled, round)
	for index, value := range scaled {
		n.values[index] = int32(value)
	}
	return n
}

// Quantize scales the values by [rotation.Scale] and rounds them. Each result is at most
// coordinateBound in magnitude, and their L2 norm is at most clipNorm. It uses integer arithmetic
// without branches on the values.
func (n *Normalized) Quantize(clipNorm, coordinateBound int) []int32 {
	exponent := factorBits - bits.Len(uint(clipNorm))
	factor, shift := int64(math.Ldexp(rotation.Scale(len(n.values), clipNorm), exponent)), valueFractionBits+exponent
	bound := int32(coordinateBound)
	values := make([]int32, len(n.values))
	for index, value := range n.values {
		rounded := int32((int64(value)*factor + 1<<(shift-1)) >> shift)
		upperSlack, lowerSlack := bound-rounded, bound+rounded // negative beyond the bound
		values[index] = rounded + upperSlack&(upperSlack>>31) - lowerSlack&(lowerSlack>>31)
	}
	enforceNorm(values, clipNorm)
	return values
}

// Erase overwrites the update with zeros. n may be nil.
func (n *Normalized) Erase() {
	if n != nil {
		clear(n.values)
		n.Slot, n.Weight = 0, 0
	}
}

// Quantize is [Normalize] followed by [Normalized.Quantize], for callers that know the bounds at once.
func Quantize(u learner.Update, r recipe.Recipe, round uint32, clipNorm, coordinateBound int) (values []int32, weight int) {
	normalized := Normalize(u, r, round)
	return normalized.Quantize(clipNorm, coordinateBound), normalized.Weight
}

// enforceNorm moves values toward zero by 1, from the first on, until their norm is at most
// clipNorm. One pass suffices: after it no value exceeds its magnitude before rounding.
func enforceNorm(values []int32, clipNorm int) {
	excess := -int64(clipNorm) * int64(clipNorm)
	for _, value := range values {
		excess += int64(value) * int64(value)
	}
	for index, value := range values {
		sign := value>>31 | int32(uint32(-value)>>31)
		step := sign & int32(-excess>>63) // zero unless excess > 0
		values[index] = value - step
		excess -= int64(step) * int64(2*value-step)
	}
}
