package models

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
)

// The fixed parts of the network's shape.
const (
	// HourCount is the number of hours in a forecast.
	HourCount = 24
	// FeatureCount is the number of inputs that describe one hour.
	FeatureCount = 24
	// MaxContextCount is the number of inputs that describe the whole day.
	MaxContextCount = 72
	// OutputCount is the number of outputs per hour: three quantiles and the expected value.
	OutputCount = 4
	// SignatureCount is the number of values by which homes are clustered.
	SignatureCount = 19
)

// The limits of the parameterCount of [SelectParameters].
const (
	MinParameterCount = 500
	MaxParameterCount = 100_000
)

const maxHiddenCount = 1024

// The deviations of the initial weights.
const (
	initialContextDeviation = 0.03
	initialFeatureDeviation = 0.12
	initialOutputWeight     = 0.2
)

var namePattern = regexp.MustCompile(`^forecaster-\d+x\d+$`)

// Parameters is what a recipe's opaque parameters hold for the forecaster.
type Parameters struct {
	// HiddenCount is the number of hidden units.
	HiddenCount int `json:"hidden_count"`
	// ContextCount is the number of whole-day inputs that the model reads.
	ContextCount int `json:"context_count"`
	// LocalRate is the learning rate of a meter's pass over its own days.
	LocalRate float32 `json:"local_rate"`
	// Holidays count as Sundays.
	Holidays calendar.Holidays `json:"holidays,omitempty"`
}

// SelectParameters returns the default network if parameterCount is 0, and else one with that many weights or up to 5% more.
func SelectParameters(parameterCount int) (Parameters, error) {
	p := Parameters{HiddenCount: 32, ContextCount: MaxContextCount, LocalRate: 0.05}
	if parameterCount == 0 {
		return p, nil
	}
	if parameterCount < MinParameterCount || parameterCount > MaxParameterCount {
		return Parameters{}, fmt.Errorf("parameter_count is %d, expected %d to %d", parameterCount, MinParameterCount, MaxParameterCount)
	}
	p.HiddenCount = 1
	for p.countWeights() < parameterCount {
		p.HiddenCount++
	}
	for p.countWeights()*100 > parameterCount*105 {
		p.ContextCount--
	}
	return p, nil
}

func (p Parameters) countWeights() int {
	return p.HiddenCount*(p.ContextCount+HourCount+FeatureCount+OutputCount) + OutputCount*FeatureCount
}

// DescribeModel returns the network as a task signs it. The name includes the layout, because servers continue from any
// weights with the same name and count.
func (p Parameters) DescribeModel() recipe.Model {
	encoded, _ := json.Marshal(p) // fails only for a rate that is not finite
	return recipe.Model{
		Name:           fmt.Sprintf("forecaster-%dx%d", p.HiddenCount, p.ContextCount),
		WeightCount:    p.countWeights(),
		SignatureCount: SignatureCount,
		Parameters:     string(encoded),
	}
}

// NewRecipe returns the default recipe for the network that [SelectParameters] returns.
func NewRecipe(slotCount, roundCount, parameterCount int) (recipe.Recipe, error) {
	p, err := SelectParameters(parameterCount)
	if err != nil {
		return recipe.Recipe{}, err
	}
	return recipe.New(p.DescribeModel(), slotCount, roundCount)
}

// IsForecaster reports whether name is that of a built-in network.
func IsForecaster(name string) bool { return namePattern.MatchString(name) }

// ParseParameters is the inverse of [Parameters.DescribeModel].
func ParseParameters(model recipe.Model) (p Parameters, err error) {
	if !IsForecaster(model.Name) {
		return p, fmt.Errorf("the model %q is not the built-in forecaster", model.Name)
	}
	decoder := json.NewDecoder(strings.NewReader(model.Parameters))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&p); err != nil {
		return p, fmt.Errorf("recipe: parameters: %w", err)
	}
	switch expected := p.DescribeModel(); {
	case p.HiddenCount < 1 || p.HiddenCount > maxHiddenCount:
		return p, fmt.Errorf("recipe: hidden_count is %d, expected 1 to %d", p.HiddenCount, maxHiddenCount)
	case p.ContextCount < 1 || p.ContextCount > MaxContextCount:
		return p, fmt.Errorf("recipe: context_count is %d, expected 1 to %d", p.ContextCount, MaxContextCount)
	case p.LocalRate < 0 || p.LocalRate > 1:
		return p, fmt.Errorf("recipe: local_rate is %v, expected 0 to 1", p.LocalRate)
	case model.SignatureCount != 0 && model.SignatureCount != SignatureCount:
		return p, fmt.Errorf("recipe: signature_count is %d, expected %d or 0", model.SignatureCount, SignatureCount)
	case model.Name != expected.Name || model.WeightCount != expected.WeightCount:
		return p, fmt.Errorf("recipe: name is %q and weight_count is %d, but its parameters need %q and %d", model.Name, model.WeightCount, expected.Name, expected.WeightCount)
	}
	return p, nil
}

// DrawInitialWeights returns the untrained weights of model, as a function of seed.
func DrawInitialWeights(model recipe.Model, seed [32]byte) ([]float32, error) {
	p, err := ParseParameters(model)
	if err != nil {
		return nil, err
	}
	m, random := New(p), optimizer.NewRandom(seed, "initial weights", 0)
	optimizer.FillRandom(m.Context, random, initialContextDeviation)
	optimizer.FillRandom(m.Feature, random, initialFeatureDeviation)
	for index := range m.Output {
		m.Output[index] = float32(1-2*(index%p.HiddenCount%2)) * initialOutputWeight
	}
	return m.Weights, nil
}
