// Package learner lets a meter train your own model.
//
// Implement [Learner], build its result with [NewUpdate], and call [ServeRequest] from a program that you pass to
// `blindcohort meter --learner`. The meter clips, noises and encrypts the update, and charges the home's privacy
// budget. Servers see only each group's noised total. docs/learners.md shows how to publish the task.
package learner

import (
	"context"
	"math"

	"blindcohort/internal/learning/recipe"
)

// Kind says what the servers do with a round's totals.
type Kind string

const (
	// Training is the kind of round in which the servers take one Adam step against each slot's mean gradient.
	Training = Kind(recipe.Training)
	// Measurement is the kind of round in which they only record each slot's mean. It occurs only under a policy with
	// profile_years. The meter's built-in learner computes those uploads, so a program never receives this kind.
	Measurement Kind = "measurement"
)

// Spec is the part of the signed task that describes the model.
type Spec struct {
	Kind Kind `json:"kind"`
	// Name identifies the model. A learner should refuse a name that it does not know.
	Name string `json:"name"`
	// SlotCount is the number of groups, each of which gets its own model.
	SlotCount int `json:"slot_count"`
	// WeightCount is the length of one model, and Dimension that of [Update.Values].
	WeightCount int `json:"weight_count"`
	Dimension   int `json:"dimension"`
	// SignatureCount is the length of a signature, or 0 if the task does not cluster by signatures.
	SignatureCount int `json:"signature_count"`
	// SharedRoundCount is the number of initial steps in which all homes train one model, and servers cluster the signatures.
	SharedRoundCount int `json:"shared_round_count"`
	// Parameters is text that only the learner interprets.
	Parameters string `json:"parameters"`
}

// Input is what a learner reads in one round. The learner must not modify it.
type Input struct {
	Spec Spec `json:"spec"`
	// Readings is the home's history, and Weather the decoded PublicData, oldest first.
	Readings Readings     `json:"readings,omitzero"`
	Weather  []WeatherDay `json:"weather"`
	// Step is the position in the training schedule, from 1.
	Step uint32 `json:"step"`
	// Models holds the weights of each slot's model. Without signatures it has only one entry while all homes train a shared model.
	Models [][]float32 `json:"models"`
	// Centroids describes the group in each slot. It is empty if the task has no signatures.
	Centroids []Centroid `json:"centroids,omitempty"`
	// PublicData is the encoded weather that the operator has published. A program receives only Weather.
	PublicData []byte `json:"-"`
	// Measurement is the encoded measurement with its results so far, and is empty in a training round.
	Measurement []byte `json:"-"`
}

// Update is a home's private contribution to one round.
type Update struct {
	// SlotIndex is the home's group: the index in [Input.Models] of the model that the learner has trained.
	SlotIndex int `json:"slot_index"`
	// Values has [Spec.Dimension] entries: the gradient, the residual of the signature, then the encoded loss. The meter clips it to an L2 norm of 1.
	Values []float32 `json:"values"`
}

// Learner trains on one home's data.
type Learner interface {
	// ComputeUpdate selects a model and computes its update. It must return within a few milliseconds once ctx is done.
	// The caller owns the values and erases them. After an error the meter uploads zeros, which no server can tell
	// from an update.
	ComputeUpdate(ctx context.Context, input Input) (Update, error)
}

// NewUpdate returns the update of a training task. loss is the model's error on this home, from 0 to 1.5, whose noised mean
// the operator sees. gradient is clipped to the norm that the loss leaves, which is at least 0.86. Scale it so that most
// homes reach that norm, because the noise is the same for a small gradient.
func NewUpdate(slotIndex int, gradient []float32, loss float32) Update {
	var squaredNorm float64
	for _, value := range gradient {
		squaredNorm += float64(value) * float64(value)
	}
	encodedLoss := recipe.EncodeLoss(max(loss, 0))
	factor := min(1, math.Sqrt((1-float64(encodedLoss*encodedLoss))/squaredNorm))
	values := make([]float32, 0, len(gradient)+1)
	for _, value := range gradient {
		values = append(values, float32(factor*float64(value)))
	}
	return Update{SlotIndex: slotIndex, Values: append(values, encodedLoss)}
}
