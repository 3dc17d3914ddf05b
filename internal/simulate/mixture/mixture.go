// Package mixture is the learner linear_mixture: the mixture of linear regressions of Ghosh, Chung, Yin and Ramchandran,
// "An Efficient Framework for Clustered Federated Learning". It uses only the public package learner, as your own would.
//
// Each group has a random unit vector. A meter's samples have standard normal inputs, and its group's vector labels them.
package mixture

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	"blindcohort/learner"
)

const (
	// Name is the model's name in a task.
	Name = "linear_mixture"

	sampleCount    = 50
	noiseDeviation = 0.1
)

// DrawUnitVector returns a uniformly random direction, as a function of seed and index.
func DrawUnitVector(seed uint64, index, length int) []float32 {
	vector := drawNormalValues(rand.New(rand.NewPCG(seed, uint64(index))), length)
	normalize(vector)
	return vector
}

// ComputeExpectedError returns the mean absolute error of weights on new samples of the group with vector. It is exact, because
// that error is normally distributed.
func ComputeExpectedError(weights, vector []float32) float64 {
	variance := noiseDeviation * noiseDeviation
	for index, weight := range weights {
		variance += math.Pow(float64(weight-vector[index]), 2)
	}
	return math.Sqrt(2 / math.Pi * variance)
}

// ComputeLowestSharedError returns the lowest expected error that one model can have on groups with vectors and shares.
// That error is convex, and Weiszfeld's iteration finds its minimum.
func ComputeLowestSharedError(vectors [][]float32, shares []float64) (meanError float64) {
	weights := make([]float32, len(vectors[0]))
	for range 200 {
		next, factorSum := make([]float64, len(weights)), 0.0
		meanError = 0
		for group, vector := range vectors {
			groupError := ComputeExpectedError(weights, vector)
			meanError, factorSum = meanError+shares[group]*groupError, factorSum+shares[group]/groupError
			for index, value := range vector {
				next[index] += shares[group] / groupError * float64(value)
			}
		}
		for index, sum := range next {
			weights[index] = float32(sum / factorSum)
		}
	}
	return meanError
}

// Learner implements [learner.Learner] on one meter's samples.
type Learner struct {
	inputs [sampleCount][]float32
	// Labels are as private as a home's readings.
	Labels [sampleCount]float32
}

// NewLearner draws the samples of the meter with seed, whose group has vector.
func NewLearner(vector []float32, seed uint64) *Learner {
	l, random := new(Learner), rand.New(rand.NewPCG(seed, 0))
	for index := range l.inputs {
		l.inputs[index] = drawNormalValues(random, len(vector))
		l.Labels[index] = multiplyVectors(l.inputs[index], vector) + float32(noiseDeviation*random.NormFloat64())
	}
	return l
}

// ComputeUpdate selects the model with the lowest squared error, and returns that error's gradient at full norm.
func (l *Learner) ComputeUpdate(_ context.Context, input learner.Input) (learner.Update, error) {
	if spec := input.Spec; spec.Name != Name || spec.WeightCount != len(l.inputs[0]) {
		return learner.Update{}, fmt.Errorf("the model is %s with %d weights, expected %s with %d", spec.Name, spec.WeightCount, Name, len(l.inputs[0]))
	}
	slotIndex := l.SelectSlot(input.Models)
	residuals, gradient := l.computeResiduals(input.Models[slotIndex]), make([]float32, input.Spec.WeightCount)
	for sampleIndex, inputs := range l.inputs {
		for index, value := range inputs {
			gradient[index] += residuals[sampleIndex] * value
		}
	}
	normalize(gradient)
	loss := math.Sqrt(float64(multiplyVectors(residuals, residuals)) / sampleCount)
	return learner.NewUpdate(slotIndex, gradient, float32(loss)), nil
}

// SelectSlot returns the index of the model with the lowest squared error.
func (l *Learner) SelectSlot(models [][]float32) (slotIndex int) {
	lowestError := float32(math.Inf(1))
	for index, weights := range models {
		if residuals := l.computeResiduals(weights); multiplyVectors(residuals, residuals) < lowestError {
			slotIndex, lowestError = index, multiplyVectors(residuals, residuals)
		}
	}
	return slotIndex
}

func (l *Learner) computeResiduals(weights []float32) []float32 {
	residuals := make([]float32, sampleCount)
	for index, inputs := range l.inputs {
		residuals[index] = multiplyVectors(inputs, weights) - l.Labels[index]
	}
	return residuals
}

func drawNormalValues(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

func multiplyVectors(a, b []float32) (sum float32) {
	for index, value := range a {
		sum += value * b[index]
	}
	return sum
}

func normalize(vector []float32) {
	norm := float32(math.Sqrt(float64(multiplyVectors(vector, vector))))
	for index := range vector {
		vector[index] /= max(norm, math.SmallestNonzeroFloat32)
	}
}
