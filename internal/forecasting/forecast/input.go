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
	Round   uint32
	Models  *models.Set
	Weather *weather.Series // may be nil
}

// decodedWeather saves the simulated meters of a process from decoding the same series.
var decodedWeather = memo.New[string, *weather.Series](1)

// DecodeInput interprets the flat weights and the public data of input. The models alias its weights.
func DecodeInput(input learner.Input) (Input, error) {
	spec := input.Spec
	set, modelsErr := models.NewSet(recipe.Model{Name: spec.Name, WeightCount: spec.WeightCount, Parameters: spec.Parameters}, spec.SlotCount, input.Models)
	series, weatherErr := decodedWeather.Get(string(input.PublicData), func() (*weather.Series, error) { return weather.Decode(input.PublicData) })
	return Input{Round: input.Step, Models: set, Weather: series}, errors.Join(modelsErr, weatherErr)
}

// ComputeUpdate implements [learner.Learner] with [Learner.Train].
func (l *Learner) ComputeUpdate(ctx context.Context, input learner.Input) (learner.Update, error) {
	decoded, err := DecodeInput(input)
	if err != nil {
		return learner.Update{}, err
	}
	return l.Train(ctx, decoded)
}
