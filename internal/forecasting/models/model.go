// Package models defines the forecasting network and its layout in a flat vector of weights.
//
// For hour h and output o, with context c and hourly features x, a model computes
//
//	hidden[j][h] = relu(Hour[j][h] + Context[j] . c + Feature[j] . x[:][h])
//	output[o][h] = Output[o] . hidden[:][h] + Linear[o] . x[:][h]
//
// The outputs are corrections to statistics of the home's own readings, in units of its mean load.
// Package features computes the inputs and those statistics on the meter.
package models

import (
	"math"

	"blindcohort/internal/forecasting/kernel"
)

// The indexes of a model's outputs.
const (
	OutputLow      = iota // the 10% quantile
	OutputMedian          // the 50% quantile
	OutputHigh            // the 90% quantile
	OutputExpected        // the expected value
)

// Input is what a model reads to forecast one day.
type Input struct {
	// Context describes the whole day. A model reads the first ContextCount values.
	Context [MaxContextCount]float32
	// Features is a FeatureCount x HourCount matrix.
	Features [FeatureCount * HourCount]float32
}

// Output is an OutputCount x HourCount matrix.
type Output [OutputCount * HourCount]float32

// GetRow returns the hourly values of the output at index.
func (o *Output) GetRow(index int) *kernel.Row { return kernel.GetRow(o[:], index) }

// Model is one network. Its row-major matrices are consecutive parts of Weights, in field order.
type Model struct {
	HiddenCount, ContextCount int

	Weights []float32
	Context []float32 // HiddenCount x ContextCount
	Hour    []float32 // HiddenCount x HourCount
	Feature []float32 // HiddenCount x FeatureCount
	Output  []float32 // OutputCount x HiddenCount
	Linear  []float32 // OutputCount x FeatureCount
}

// New returns a model of p's shape whose weights are zero.
func New(p Parameters) *Model { return Wrap(p, make([]float32, p.countWeights())) }

// Wrap returns the model of p's shape that aliases weights, which must have the length of that shape.
func Wrap(p Parameters, weights []float32) *Model {
	m := &Model{HiddenCount: p.HiddenCount, ContextCount: p.ContextCount, Weights: weights}
	take := func(count int) (part []float32) {
		part, weights = weights[:count:count], weights[count:]
		return part
	}
	m.Context = take(p.HiddenCount * p.ContextCount)
	m.Hour = take(p.HiddenCount * HourCount)
	m.Feature = take(p.HiddenCount * FeatureCount)
	m.Output = take(OutputCount * p.HiddenCount)
	m.Linear = take(OutputCount * FeatureCount)
	return m
}

// Workspace holds the activations of one forward pass. The zero value is ready for any model; it
// must not be used concurrently.
type Workspace struct {
	hidden, hiddenGradient []float32 // HiddenCount x HourCount
	perUnit                []float32 // HiddenCount
	outputTransposed       []float32 // HiddenCount x OutputCount
	featuresTransposed     [HourCount * FeatureCount]float32
}

var ones = func() (row kernel.Row) {
	for hour := range row {
		row[hour] = 1
	}
	return row
}()

func (w *Workspace) resize(hiddenCount int) {
	if len(w.perUnit) != hiddenCount {
		w.hidden = make([]float32, hiddenCount*HourCount)
		w.hiddenGradient = make([]float32, hiddenCount*HourCount)
		w.perUnit = make([]float32, hiddenCount)
		w.outputTransposed = make([]float32, hiddenCount*OutputCount)
	}
}

// Forward adds the model's corrections for input to output.
func (m *Model) Forward(w *Workspace, input *Input, output *Output) {
	w.resize(m.HiddenCount)
	clear(w.perUnit)
	kernel.AddDots(w.perUnit, m.Context, input.Context[:m.ContextCount])
	copy(w.hidden, m.Hour)
	kernel.AddProduct(w.hidden, w.perUnit, ones[:])
	kernel.AddProduct(w.hidden, m.Feature, input.Features[:])
	kernel.Clamp(w.hidden, 0, math.MaxFloat32)
	kernel.AddProduct(output[:], m.Output, w.hidden)
	kernel.AddProduct(output[:], m.Linear, input.Features[:])
}

// Backpropagate adds the gradient of a loss with respect to the weights to gradient, given its gradient
// with respect to the output. w must hold the forward pass of the same model and input.
func (m *Model) Backpropagate(w *Workspace, input *Input, outputGradient *Output, gradient *Model) {
	kernel.Transpose(&w.featuresTransposed, &input.Features)
	kernel.AddProduct(gradient.Linear, outputGradient[:], w.featuresTransposed[:])
	for index := range OutputCount {
		kernel.AddDots(gradient.Output[index*m.HiddenCount:][:m.HiddenCount], w.hidden, outputGradient.GetRow(index)[:])
	}

	transpose(w.outputTransposed, m.Output, OutputCount)
	clear(w.hiddenGradient)
	kernel.AddProduct(w.hiddenGradient, w.outputTransposed, outputGradient[:])
	kernel.MaskPositive(w.hiddenGradient, w.hidden)

	kernel.AddScaled(gradient.Hour, 1, w.hiddenGradient)
	kernel.AddProduct(gradient.Feature, w.hiddenGradient, w.featuresTransposed[:])
	clear(w.perUnit)
	kernel.AddDots(w.perUnit, w.hiddenGradient, ones[:])
	kernel.AddOuterProduct(gradient.Context, w.perUnit, input.Context[:m.ContextCount])
}

// transpose writes the transpose of input, which has rowCount rows, to output.
func transpose(output, input []float32, rowCount int) {
	columnCount := len(input) / rowCount
	for row := range rowCount {
		for column, value := range input[row*columnCount:][:columnCount] {
			output[column*rowCount+row] = value
		}
	}
}
