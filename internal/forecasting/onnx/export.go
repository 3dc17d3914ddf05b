// Package onnx exports a published model in the ONNX format. docs/export.md describes the inputs and
// outputs of the graph.
package onnx

import (
	"fmt"

	"blindcohort/internal/forecasting/models"
)

const (
	// These versions date from ONNX 1.8, so that old runtimes load the file too.
	irVersion    = 7
	opsetVersion = 13
	// interfaceVersion is the file's model_version. It changes with the meaning of an input or output.
	interfaceVersion = 1
)

// Export returns the ONNX file of the model in slot.
func Export(set *models.Set, slot int) ([]byte, error) {
	if slot < 0 || slot >= len(set.Models) {
		return nil, fmt.Errorf("onnx: slot is %d, expected 0 to %d", slot, len(set.Models)-1)
	}
	var g graph
	addForecast(&g, addCorrection(&g, set.Models[slot]))
	return g.encodeModel(fmt.Sprintf("blindcohort_slot_%d", slot)), nil
}

// addCorrection adds the equivalent of [models.Model.Forward].
func addCorrection(g *graph, m *models.Model) string {
	context := g.addInput("context", models.MaxContextCount)
	features := g.addInput("features", models.FeatureCount, models.HourCount)

	// Zero weights for the context values that a small model ignores give all models the same inputs.
	contextWeights := make([]float32, m.HiddenCount*models.MaxContextCount)
	for unit := range m.HiddenCount {
		copy(contextWeights[unit*models.MaxContextCount:], m.Context[unit*m.ContextCount:][:m.ContextCount])
	}
	contextTerm := g.addNode("context_term", "MatMul",
		g.addFloats("context_weights", contextWeights, m.HiddenCount, models.MaxContextCount),
		g.addTrailingAxes("context_column", context, 2))
	featureTerm := g.addNode("feature_term", "MatMul",
		g.addFloats("feature_weights", m.Feature, m.HiddenCount, models.FeatureCount), features)
	hourTerm := g.addFloats("hour_weights", m.Hour, m.HiddenCount, models.HourCount)
	hidden := g.addNode("hidden", "Relu", g.addNode("preactivation", "Sum", hourTerm, contextTerm, featureTerm))

	return g.addNode("correction", "Add",
		g.addNode("hidden_term", "MatMul", g.addFloats("output_weights", m.Output, models.OutputCount, m.HiddenCount), hidden),
		g.addNode("linear_term", "MatMul", g.addFloats("linear_weights", m.Linear, models.OutputCount, models.FeatureCount), features))
}

// addForecast applies the correction to the home's base forecast, converts it to kWh and orders the
// quantiles, as a meter does.
func addForecast(g *graph, correction string) {
	base := g.addInput("base", models.OutputCount, models.HourCount)
	scale := g.addTrailingAxes("scale_matrix", g.addInput("scale"), 1)
	kWh := g.addNode("kwh", "Mul", g.addNode("corrected", "Add", base, correction), scale)

	median := g.addRow("p50_kwh", kWh, models.OutputMedian)
	for _, output := range []string{
		g.addRow("expected_kwh", kWh, models.OutputExpected),
		g.addNode("p10_kwh", "Min", g.addRow("low", kWh, models.OutputLow), median),
		median,
		g.addNode("p90_kwh", "Max", g.addRow("high", kWh, models.OutputHigh), median),
	} {
		g.addOutput(output, models.HourCount)
	}
}
