package homes

import (
	"context"
	"errors"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/mixture"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/scenario"
	"blindcohort/learner"
)

// GetMixtureVector returns the vector of a group in a scenario whose learner is linear_mixture.
func (h *Homes) GetMixtureVector(groupIndex int) []float32 {
	return mixture.DrawUnitVector(h.scenario.Seed, groupIndex, h.scenario.ParameterCount)
}

// NewMixtureLearner returns the learner with the samples that meter id has in round.
func (h *Homes) NewMixtureLearner(id identity.MeterID, round int) *mixture.Learner {
	return mixture.NewLearner(h.GetMixtureVector(h.population.GetGroupIndex(id, round)), h.population.GetMeter(id).Seed)
}

// PrepareMixtureTraining returns what meter id trains with in round, under the scenario's assignment and defects, and its labels.
func (h *Homes) PrepareMixtureTraining(id identity.MeterID, round int) (_ learner.Func, labels []float32) {
	l, groupIndex := h.NewMixtureLearner(id, round), h.population.GetGroupIndex(id, round)
	return func(ctx context.Context, input learner.Input) (learner.Update, error) {
		switch {
		case h.population.GetMeter(id).Defect == population.DefectEmpty:
			return learner.Update{}, errors.New("the meter has no samples")
		case h.scenario.Assignment == scenario.AssignmentLearned:
			return l.ComputeUpdate(ctx, input)
		}
		input.Models = input.Models[min(groupIndex, len(input.Models)-1):][:1]
		update, err := l.ComputeUpdate(ctx, input)
		update.SlotIndex = groupIndex
		return update, err
	}, l.Labels[:]
}
