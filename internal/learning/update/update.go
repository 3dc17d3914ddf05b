// Package update is the interface between a learner and the meter's protocol code: what a learner
// reads, what it returns, and how that becomes the bounded integers that the meter encrypts.
//
// The package handles plaintext updates, so servers must never import it.
package update

import (
	"math"

	"blindcohort/internal/learning/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/learning/rotation"
	"blindcohort/internal/learning/weather"
)

// Input is the public data of one round.
type Input struct {
	Recipe  recipe.Recipe
	Round   uint32
	Models  *models.Set
	Weather *weather.Series // may be nil
}

// Update is a meter's private contribution to one round.
type Update struct {
	// Slot is the meter's group.
	Slot int
	// Values has Recipe.Dimension() entries: the gradient, then the metrics. It is clipped to norm 1.
	// Nil means that the meter has nothing to contribute.
	Values []float32
}

// Learner trains on one home's data.
type Learner interface {
	// Train selects a group and computes its update. The work must not depend on the home's readings
	// or group, and no input may make it panic.
	Train(Input) Update
}

// Quantize clips u to norm 1, rotates it, scales it by [rotation.Scale] and rounds it. The result
// has r.Dimension() values, each at most coordinateBound in magnitude, with an L2 norm of at most
// clipNorm, and weight 1. If u.Values is nil, not finite or of another length, the values and the
// weight are zero; the same steps run in every case.
func Quantize(u Update, r recipe.Recipe, round uint32, clipNorm, coordinateBound int) (values []int32, weight int) {
	scaled := make([]float32, r.Dimension())
	copy(scaled, u.Values)
	var squaredNorm float64
	for _, value := range scaled {
		squaredNorm += float64(value) * float64(value)
	}
	var validMask uint32
	if len(u.Values) == len(scaled) && squaredNorm <= math.MaxFloat64 { // false for NaN
		validMask, weight = math.MaxUint32, 1
	}
	factor := rotation.Scale(len(scaled), clipNorm) / max(1, math.Sqrt(squaredNorm))
	for index, value := range scaled {
		scaled[index] = math.Float32frombits(math.Float32bits(float32(float64(value)*factor)) & validMask)
	}
	rotation.Rotate(scaled, round)

	values = make([]int32, len(scaled))
	bound := int32(coordinateBound)
	for index, value := range scaled {
		values[index] = min(max(int32(math.RoundToEven(float64(value))), -bound), bound)
	}
	enforceNorm(values, clipNorm)
	return values, weight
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
