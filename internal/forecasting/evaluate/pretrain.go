package evaluate

import (
	"context"
	"errors"
	"math/rand/v2"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
)

const (
	// In each of pretrainingRoundCount rounds, at most pretrainingSampleCount homes train.
	pretrainingRoundCount  = 240
	pretrainingSampleCount = 500
	// The synthetic homes belong to pretrainingFleetCount fleets, each with its own weather.
	pretrainingFleetCount = 8
	// firstPretrainingSeed is far from the seeds of scenarios, so that their homes are new to the model.
	firstPretrainingSeed = 1 << 40
)

// Pretrain trains one model on all days of homes, without noise. series may be nil.
func Pretrain(ctx context.Context, model recipe.Model, homes []readings.Hourly, series *weather.Series) (*optimizer.State, error) {
	var f fold
	for index := range homes {
		if hasUsableDay(&homes[index], 0) {
			f.training = append(f.training, Participant{Home: &homes[index], Seed: uint64(index)})
		}
	}
	if len(f.training) == 0 {
		return nil, errors.New("no home has a reading after a day with at least 12 hourly readings")
	}
	random := rand.New(rand.NewPCG(0, 0))
	return pretrainModel(ctx, model, f.computeRateFactor(), func(uint32) (Round, error) {
		round := f.sampleRound(random, pretrainingSampleCount)
		round.Weather = series
		return round, nil
	})
}

// PretrainSynthetic trains one model without noise, on new synthetic homes in every round.
func PretrainSynthetic(ctx context.Context, model recipe.Model) (*optimizer.State, error) {
	return pretrainModel(ctx, model, 1, func(number uint32) (Round, error) {
		fleet := synthetic.NewFleet(firstPretrainingSeed+uint64(number%pretrainingFleetCount), 1, syntheticTrainingDayCount)
		return Round{ParticipantCount: pretrainingSampleCount, Weather: fleet.GetWeather(), GetParticipant: func(index int) Participant {
			meterID := number*pretrainingSampleCount + uint32(index)
			home := synthetic.Home{MeterID: meterID, Profile: fleet.DrawProfile(meterID)}
			return Participant{Home: fleet.Generate(home, 0, fleet.GetDayCount()), Seed: uint64(meterID)}
		}}, nil
	})
}

func pretrainModel(ctx context.Context, model recipe.Model, rateFactor float64, getRound func(uint32) (Round, error)) (*optimizer.State, error) {
	r, err := recipe.New(model, 1, pretrainingRoundCount)
	if err != nil {
		return nil, err
	}
	return trainState(ctx, Training{Recipe: models.ScaleRates(r, rateFactor), GetRound: getRound})
}
