// Package modelstest gives tests the forecaster's untrained models.
package modelstest

import (
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/recipe"
)

// NewUntrainedState returns the optimizer with which a task of r and seed starts. It panics unless r is the forecaster's.
func NewUntrainedState(r recipe.Recipe, seed [32]byte) *optimizer.State {
	initialWeights, err := models.DrawInitialWeights(r.Model, seed)
	if err != nil {
		panic(err)
	}
	return optimizer.NewState(r, seed, initialWeights)
}

// EncodeUntrainedModels returns the models of a task's first bundle.
func EncodeUntrainedModels(r recipe.Recipe) []byte {
	return NewUntrainedState(r, [32]byte{}).EncodeModels()
}
