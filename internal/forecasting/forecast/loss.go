package forecast

import (
	"context"
	"math"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/kernel"
	"blindcohort/internal/forecasting/models"
)

// outputLosses defines the training loss by its slope in each output's residual (forecast less
// target): weight * (clamp(residual/width, -limit, limit) + offset). With limit 1 that is a smoothed
// pinball loss for the quantile (1-offset)/2; with a large limit it is the squared loss.
var outputLosses = [models.OutputCount]struct{ weight, width, limit, offset float32 }{
	models.OutputLow:      {weight: 0.35, width: 0.02, limit: 1, offset: 0.8},
	models.OutputMedian:   {weight: 1, width: 0.05, limit: 1},
	models.OutputHigh:     {weight: 0.35, width: 0.1, limit: 1, offset: -0.8},
	models.OutputExpected: {weight: 0.2, width: 1, limit: 10},
}

// network runs models on examples. The zero value is ready; it must not be used concurrently.
type network struct {
	workspace      models.Workspace
	output         models.Output
	outputGradient models.Output
}

// predict returns model's forecast for example, in units of its scale. The next call overwrites it.
func (n *network) predict(model *models.Model, example *features.Example) *models.Output {
	n.output = example.Base
	model.Forward(&n.workspace, &example.Input, &n.output)
	return &n.output
}

// addGradient adds the gradient of example's loss, averaged over the hours, to gradient.
func (n *network) addGradient(model *models.Model, example *features.Example, gradient *models.Model) {
	output := n.predict(model, example)
	for index, loss := range outputLosses {
		slopes, forecast := n.outputGradient.GetRow(index), output.GetRow(index)
		inverseWidth, weight := 1/loss.width, loss.weight/models.HourCount
		for hour := range slopes {
			slopes[hour] = (forecast[hour] - example.Target[hour]) * inverseWidth
		}
		kernel.Clamp(slopes[:], -loss.limit, loss.limit)
		for hour := range slopes {
			slopes[hour] = (slopes[hour] + loss.offset) * weight * example.Valid[hour]
		}
	}
	model.Backpropagate(&n.workspace, &example.Input, &n.outputGradient, gradient)
}

// evaluateModels returns each candidate's summed absolute error on examples. The sums are incomplete
// if ctx is done.
func (n *network) evaluateModels(ctx context.Context, candidates []*models.Model, examples []*features.Example) []float32 {
	errorSums := make([]float32, len(candidates))
	for index, model := range candidates {
		for _, example := range examples {
			if ctx.Err() != nil {
				return errorSums
			}
			errorSums[index] += sumAbsoluteErrors(n.predict(model, example), example)
		}
	}
	return errorSums
}

// findLowest returns the index of the lowest value, or 0 if a value is NaN.
func findLowest(values []float32) int { return max(slices.Index(values, slices.Min(values)), 0) }

// sumAbsoluteErrors returns the absolute error of output's median, summed over the valid hours.
func sumAbsoluteErrors(output *models.Output, example *features.Example) float32 {
	var sum float32
	for hour, median := range output.GetRow(models.OutputMedian) {
		sum += example.Valid[hour] * math.Float32frombits(math.Float32bits(median-example.Target[hour])&math.MaxInt32)
	}
	return sum
}

// sumExcess returns output's expected value less the target, summed over the valid hours.
func sumExcess(output *models.Output, example *features.Example) float32 {
	var sum float32
	for hour, expected := range output.GetRow(models.OutputExpected) {
		sum += example.Valid[hour] * (expected - example.Target[hour])
	}
	return sum
}

func countValidHours(example *features.Example) float32 {
	var count float32
	for _, valid := range example.Valid {
		count += valid
	}
	return count
}
