package forecast

import (
	"context"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

const (
	// Fine-tuning makes fineTuningPassCount passes over the home's days, one day per step, at a rate
	// that falls linearly from fineTuningRate to 0.
	fineTuningPassCount = 12
	fineTuningRate      = 0.04
	// minFineTuningDayCount is the number of usable days below which fine-tuning is not tried.
	minFineTuningDayCount = 14
	// The fine-tuned model's weight in a forecast approaches maxLocalWeight, and is half of that after halfWeightDayCount days.
	maxLocalWeight     = 0.8
	halfWeightDayCount = 40
)

// TrainLocally returns the model of set that fits home best, trained further on home's last year.
func TrainLocally(set *models.Set, home *readings.Hourly, series *weather.Series) *models.Set {
	f := NewForecaster(set, home, series)
	local := set.SelectModel(0)
	local.Models = []*models.Model{f.trainLocalModel(f.buildExamples(home.GetDayCount()))}
	return local
}

// refreshLocalModel fine-tunes a model for the forecast of dayIndex. The more days it has
// seen, the more weight it gets.
func (f *Forecaster) refreshLocalModel(dayIndex int) {
	if dayIndex >= f.localModelDayIndex && dayIndex < f.localModelDayIndex+validationDayCount {
		return
	}
	f.localModelDayIndex, f.localWeight = dayIndex, 0
	f.candidates = slices.Clip(f.set.ListCandidates())
	if examples := f.buildExamples(dayIndex); len(examples) >= minFineTuningDayCount {
		f.candidates = append(f.candidates, f.trainLocalModel(examples))
		f.localWeight = maxLocalWeight * float32(len(examples)) / float32(len(examples)+halfWeightDayCount)
	}
	for index := range f.trials {
		f.trials[index].outputs = nil
	}
}

// HasLocalModel reports whether the home had enough days to fine-tune a model for the last forecast.
func (f *Forecaster) HasLocalModel() bool { return len(f.candidates) > len(f.set.ListCandidates()) }

// buildExamples returns the usable days of the year before endDayIndex.
func (f *Forecaster) buildExamples(endDayIndex int) (examples []*features.Example) {
	for dayIndex := max(endDayIndex-trainingDayCount, 1); dayIndex < endDayIndex; dayIndex++ {
		example := new(features.Example)
		f.builder.Build(example, f.home, f.series, dayIndex, features.WindowDayCount)
		if countValidHours(example) > 0 {
			examples = append(examples, example)
		}
	}
	return examples
}

// trainLocalModel trains a copy of the published model that fits examples best. If training
// diverges, it returns the published model.
func (f *Forecaster) trainLocalModel(examples []*features.Example) *models.Model {
	start := f.set.Models[findLowest(f.evaluateModels(context.Background(), f.set.ListCandidates(), examples))]
	model, gradient := models.Wrap(f.set.Parameters, slices.Clone(start.Weights)), models.New(f.set.Parameters)
	random := rand.New(rand.NewPCG(0, 0))
	stepCount := fineTuningPassCount * len(examples)
	for pass := range fineTuningPassCount {
		for position, index := range random.Perm(len(examples)) {
			clear(gradient.Weights)
			f.addGradient(model, examples[index], gradient)
			rate := fineTuningRate * (1 - float32(pass*len(examples)+position)/float32(stepCount))
			kernel.AddScaled(model.Weights, -rate, gradient.Weights)
		}
	}
	if findLowest(f.evaluateModels(context.Background(), []*models.Model{start, model}, examples)) == 0 {
		return start
	}
	return model
}
