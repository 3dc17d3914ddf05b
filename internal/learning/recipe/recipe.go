// Package recipe defines what a task computes, without reference to any model: the sizes of the vectors, the
// optimizer's schedule, and parameters that only the learner interprets. A recipe is part of the signed task
// policy, so meters and servers train by the same one.
package recipe

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"unicode/utf8"

	"blindcohort/internal/protocol/wire"
)

// Kind says what the servers do with a round's totals.
type Kind string

// Training is the kind whose totals are gradients, each followed by the loss.
const Training Kind = "training"

// Limits of a valid recipe.
const (
	MaxSlotCount      = 64
	MaxRoundCount     = 1 << 20
	MaxWeightCount    = 1 << 17
	MaxSignatureCount = 1 << 10
	MaxParametersSize = 8 << 10
	// MaxWeightLimit is below the largest weight that a bundle can encode.
	MaxWeightLimit = 1024
)

const (
	formatVersion       = 2
	trainingMetricCount = 1
	// clusteringRoundCount rounds suffice to cluster signatures; see journal/signature-clustering.md.
	clusteringRoundCount = 15
	maxMomentum          = 0.875
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

// Model is the part of a recipe that the author of a learner chooses.
type Model struct {
	// Name tells a learner whether the task is meant for it.
	Name string `json:"name"`
	// WeightCount is the number of weights in one slot's model.
	WeightCount int `json:"weight_count"`
	// SignatureCount is the length of the signatures by which servers cluster the homes. With 0, each meter selects the
	// model with the lowest loss instead.
	SignatureCount int `json:"signature_count"`
	// Parameters is UTF-8 text that only the learner interprets.
	Parameters string `json:"parameters"`
}

// Recipe is a model with its training schedule.
type Recipe struct {
	Kind Kind `json:"kind"`
	Model
	// MetricCount is the number of values that follow the gradient in an update.
	MetricCount int `json:"metric_count"`
	// SlotCount is the number of group models.
	SlotCount int `json:"slot_count"`
	// RoundCount is the length of the schedule. Later rounds train at the last round's rate.
	RoundCount int `json:"round_count"`
	// SharedRoundCount is the number of initial rounds in which all meters train one model, and upload their signatures.
	SharedRoundCount int `json:"shared_round_count"`
	// SharedRate and GroupRate are the server's peak learning rates for the shared model and for the groups' models.
	SharedRate float32 `json:"shared_rate"`
	GroupRate  float32 `json:"group_rate"`
	// Momentum is the decay of Adam's first moment.
	Momentum float32 `json:"momentum"`
	// WeightLimit bounds the magnitude of every weight, whatever the totals.
	WeightLimit float32 `json:"weight_limit"`
	// WeightDecay times the learning rate is the fraction by which each step shrinks the weights.
	WeightDecay float32 `json:"weight_decay"`
	// HalvesGradients makes each step upload half of the gradient's rotated coordinates. That saves up to 40 KB of a meter's 235 per
	// round. It is off by default, because it can cost a short schedule accuracy; turn it on for narrowband links.
	// See journal/narrowband-turns.md.
	HalvesGradients bool `json:"halves_gradients"`
}

// New returns the default recipe that trains model for slotCount groups in roundCount rounds.
func New(model Model, slotCount, roundCount int) (Recipe, error) {
	r := Recipe{
		Kind:             Training,
		Model:            model,
		MetricCount:      trainingMetricCount,
		SlotCount:        slotCount,
		RoundCount:       roundCount,
		SharedRoundCount: roundCount / 10,
		SharedRate:       0.04,
		GroupRate:        0.03,
		Momentum:         0.6,
		WeightLimit:      64,
		WeightDecay:      0.1,
	}
	if r.SignatureCount > 0 {
		r.SharedRoundCount = min(roundCount/2, clusteringRoundCount)
	}
	if slotCount == 1 && r.SignatureCount > 0 { // one slot has the least noise, so a short schedule can take longer steps
		r.SharedRate *= float32(min(max(math.Sqrt(200/float64(roundCount)), 1), 2))
	}
	if slotCount == 1 {
		r.SharedRoundCount, r.SignatureCount = roundCount, 0
	}
	return r, r.Validate()
}

// GetDimension returns the length of an update: the gradient, the residual of the signature, then the metrics.
func (r Recipe) GetDimension() int { return r.WeightCount + r.SignatureCount + r.MetricCount }

// GetUploadDimension returns the number of values that a meter encrypts for an update.
func (r Recipe) GetUploadDimension() int {
	if r.HalvesGradients {
		return r.GetDimension() - r.WeightCount/2
	}
	return r.GetDimension()
}

// IsSharedRound reports whether all meters train one model in round, which counts from 1.
func (r Recipe) IsSharedRound(round uint32) bool {
	return r.SlotCount == 1 || int64(round) <= int64(r.SharedRoundCount)
}

// HasSameShape reports whether the weights of r's models also fit other's.
func (r Recipe) HasSameShape(other Recipe) bool {
	return r.SlotCount == other.SlotCount && r.Name == other.Name && r.WeightCount == other.WeightCount
}

// Validate reports the first field that is out of range.
func (r Recipe) Validate() error {
	switch {
	case r.Kind != Training:
		return fmt.Errorf("recipe: kind is %.64q, expected %q", r.Kind, Training)
	case !namePattern.MatchString(r.Name):
		return fmt.Errorf("recipe: name is %.80q, expected 1 to 64 letters, digits, dots, hyphens or underscores", r.Name)
	case len(r.Parameters) > MaxParametersSize || !utf8.ValidString(r.Parameters):
		return fmt.Errorf("recipe: parameters has %d bytes, expected valid UTF-8 of at most %d bytes", len(r.Parameters), MaxParametersSize)
	case r.MetricCount != trainingMetricCount:
		return fmt.Errorf("recipe: metric_count is %d, expected %d for training", r.MetricCount, trainingMetricCount)
	}
	return cmp.Or(
		checkRange("slot_count", r.SlotCount, 1, MaxSlotCount),
		checkRange("weight_count", r.WeightCount, 1, MaxWeightCount),
		checkRange("signature_count", r.SignatureCount, 0, MaxSignatureCount),
		checkRange("round_count", r.RoundCount, 1, MaxRoundCount),
		checkRange("shared_round_count", r.SharedRoundCount, 0, r.RoundCount),
		checkRange("shared_rate", r.SharedRate, 0, 1),
		checkRange("group_rate", r.GroupRate, 0, 1),
		checkRange("momentum", r.Momentum, 0, maxMomentum),
		checkRange("weight_limit", r.WeightLimit, 1, MaxWeightLimit),
		checkRange("weight_decay", r.WeightDecay, 0, 1),
	)
}

// CheckWeights returns an error unless weights can be one model of r.
func (r Recipe) CheckWeights(weights []float32) error {
	if len(weights) != r.WeightCount {
		return fmt.Errorf("there are %d weights, and the recipe has weight_count %d", len(weights), r.WeightCount)
	}
	for index, weight := range weights {
		if !(weight >= -r.WeightLimit && weight <= r.WeightLimit) {
			return fmt.Errorf("weight %d is %v, and the recipe has weight_limit %v", index, weight, r.WeightLimit)
		}
	}
	return nil
}

// checkRange rejects NaN too.
func checkRange[T cmp.Ordered](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("recipe: %s is %v, expected %v to %v", name, value, low, high)
}

// Code implements [wire.Message]. A decoded recipe must pass [Recipe.Validate] before it is used.
func (r *Recipe) Code(c *wire.Codec) {
	c.Version(formatVersion)
	c.String((*string)(&r.Kind))
	c.String(&r.Name)
	c.Int(&r.WeightCount)
	c.Int(&r.SignatureCount)
	c.String(&r.Parameters)
	c.Int(&r.MetricCount)
	c.Int(&r.SlotCount)
	c.Int(&r.RoundCount)
	c.Int(&r.SharedRoundCount)
	c.Float32(&r.SharedRate)
	c.Float32(&r.GroupRate)
	c.Float32(&r.Momentum)
	c.Float32(&r.WeightLimit)
	c.Float32(&r.WeightDecay)
	c.Bool(&r.HalvesGradients)
}
