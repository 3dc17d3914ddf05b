// Package recipe defines the shape of the forecasting model and its training schedule. A recipe is
// part of the signed task policy, so meters and servers train by the same one.
package recipe

import (
	"fmt"
	"math"

	"blindcohort/internal/protocol/wire"
)

// The fixed parts of the model's shape.
const (
	// HourCount is the number of hours in a forecast.
	HourCount = 24
	// FeatureCount is the number of inputs that describe one hour.
	FeatureCount = 24
	// MaxContextCount is the number of inputs that describe the whole day.
	MaxContextCount = 72
	// OutputCount is the number of outputs per hour: three quantiles and the expected value.
	OutputCount = 4
	// MetricCount is the number of values that follow the gradient in an update: the loss.
	MetricCount = 1
)

// Limits of a valid recipe.
const (
	MaxSlotCount      = 64
	MaxRoundCount     = 1 << 20
	MinParameterCount = 500
	MaxParameterCount = 100_000
)

const (
	formatVersion      = 1
	defaultHiddenCount = 32
)

// Recipe is the shape of the model and its training schedule.
type Recipe struct {
	// SlotCount is the number of group models.
	SlotCount int `json:"slot_count"`
	// RoundCount is the length of the schedule. Later rounds train at the last round's rate.
	RoundCount int `json:"round_count"`
	// SharedRoundCount is the number of initial rounds in which all meters train slot 0.
	SharedRoundCount int `json:"shared_round_count"`
	// HiddenCount is the number of hidden units.
	HiddenCount int `json:"hidden_count"`
	// ContextCount is the number of whole-day inputs that the model reads.
	ContextCount int `json:"context_count"`
	// SharedRate and GroupRate are the server's peak learning rates in the two phases.
	SharedRate float32 `json:"shared_rate"`
	GroupRate  float32 `json:"group_rate"`
	// LocalRate is the learning rate of a meter's pass over its own days.
	LocalRate float32 `json:"local_rate"`
}

// New returns the default recipe for slotCount groups and roundCount rounds. A parameterCount of 0
// selects the default model; any other selects one with that many parameters or up to 5% more.
func New(slotCount, roundCount, parameterCount int) (Recipe, error) {
	r := Recipe{
		SlotCount:        slotCount,
		RoundCount:       roundCount,
		SharedRoundCount: roundCount * 3 / 10,
		HiddenCount:      defaultHiddenCount,
		ContextCount:     MaxContextCount,
		SharedRate:       0.04,
		GroupRate:        0.02,
		LocalRate:        0.1,
	}
	if slotCount == 1 {
		r.SharedRoundCount = roundCount
	}
	if parameterCount != 0 {
		if parameterCount < MinParameterCount || parameterCount > MaxParameterCount {
			return Recipe{}, fmt.Errorf("parameter_count is %d, expected %d to %d", parameterCount, MinParameterCount, MaxParameterCount)
		}
		r.resize(parameterCount)
	}
	return r, r.Validate()
}

// resize selects the fewest hidden units that reach parameterCount, then drops context inputs while
// the model is more than 5% too large.
func (r *Recipe) resize(parameterCount int) {
	r.HiddenCount = 1
	for r.ParameterCount() < parameterCount {
		r.HiddenCount++
	}
	for r.ParameterCount()*100 > parameterCount*105 {
		r.ContextCount--
	}
}

// ParameterCount returns the number of weights in one model.
func (r Recipe) ParameterCount() int {
	return r.HiddenCount*(r.ContextCount+HourCount+FeatureCount+OutputCount) + OutputCount*FeatureCount
}

// Dimension returns the length of an update: the gradient, then the metrics.
func (r Recipe) Dimension() int { return r.ParameterCount() + MetricCount }

// IsSharedRound reports whether all meters train slot 0 in round, which counts from 1.
func (r Recipe) IsSharedRound(round uint32) bool {
	return r.SlotCount == 1 || int64(round) <= int64(r.SharedRoundCount)
}

// HasSameShape reports whether the weights of r's models also fit other's.
func (r Recipe) HasSameShape(other Recipe) bool {
	return r.SlotCount == other.SlotCount && r.HiddenCount == other.HiddenCount && r.ContextCount == other.ContextCount
}

// Validate reports the first field that is out of range.
func (r Recipe) Validate() error {
	for _, field := range []struct {
		name             string
		value, low, high int
	}{
		{"slot_count", r.SlotCount, 1, MaxSlotCount},
		{"round_count", r.RoundCount, 1, MaxRoundCount},
		{"shared_round_count", r.SharedRoundCount, 0, r.RoundCount},
		{"hidden_count", r.HiddenCount, 1, 1024},
		{"context_count", r.ContextCount, 1, MaxContextCount},
	} {
		if field.value < field.low || field.value > field.high {
			return fmt.Errorf("recipe: %s is %d, expected %d to %d", field.name, field.value, field.low, field.high)
		}
	}
	for _, field := range []struct {
		name  string
		value float32
	}{{"shared_rate", r.SharedRate}, {"group_rate", r.GroupRate}, {"local_rate", r.LocalRate}} {
		if math.IsNaN(float64(field.value)) || field.value < 0 || field.value > 1 {
			return fmt.Errorf("recipe: %s is %v, expected 0 to 1", field.name, field.value)
		}
	}
	return nil
}

// Code implements [wire.Message]. A decoded recipe must pass [Recipe.Validate] before it is used.
func (r *Recipe) Code(c *wire.Codec) {
	c.Version(formatVersion)
	c.Int(&r.SlotCount)
	c.Int(&r.RoundCount)
	c.Int(&r.SharedRoundCount)
	c.Int(&r.HiddenCount)
	c.Int(&r.ContextCount)
	c.Float32(&r.SharedRate)
	c.Float32(&r.GroupRate)
	c.Float32(&r.LocalRate)
}
