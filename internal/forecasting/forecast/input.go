package forecast

import (
	"context"
	"errors"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/platform/memo"
	"blindcohort/learner"
)

// Input is the public data of one round, as the forecaster reads it.
type Input struct {
	Round uint32
	// SharedRoundCount is the last round whose update carries the home's signature, if the models have centroids.
	SharedRoundCount int
	Models           *models.Set
	Weather          *weather.Series // may be nil
}

// decodedWeather saves the simulated meters of a process from decoding the same series.
var decodedWeather = memo.New[string, *weather.Series](1)

// DecodeInput interprets the flat weights and the public data of input. The models alias its weights.
func DecodeInput(input learner.Input) (Input, error) {
	spec := input.Spec
	model := recipe.Model{Name: spec.Name, WeightCount: spec.WeightCount, SignatureCount: spec.SignatureCount, Parameters: spec.Parameters}
	set, modelsErr := models.NewSet(model, spec.SlotCount, input.Models)
	if modelsErr == nil {
		set.Centroids = input.Centroids
	}
	series, weatherErr := decodedWeather.Get(string(input.PublicData), func() (*weather.Series, error) { return weather.Decode(input.PublicData) })
	return Input{Round: input.Step, SharedRoundCount: spec.SharedRoundCount, Models: set, Weather: series}, errors.Join(modelsErr, weatherErr)
}

// describeClustering returns the part of a [learner.Input] that its methods for signatures read.
func (input Input) describeClustering() learner.Input {
	spec := learner.Spec{SignatureCount: models.SignatureCount * min(len(input.Models.Centroids), 1), SharedRoundCount: input.SharedRoundCount}
	return learner.Input{Spec: spec, Step: input.Round, Centroids: input.Models.Centroids}
}

// ComputeUpdate implements [learner.Learner] with [Learner.Train].
func (l *Learner) ComputeUpdate(ctx context.Context, input learner.Input) (learner.Update, error) {
	decoded, err := DecodeInput(input)
	if err != nil {
		return learner.Update{}, err
	}
	return l.Train(ctx, decoded)
}
