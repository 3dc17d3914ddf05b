package simulate

import (
	"blindcohort/internal/learning/weights"
	"blindcohort/internal/protocol"
	"blindcohort/internal/simulate/mixture"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
)

// This file scores a scenario whose learner is linear_mixture.

// scoreMixture returns the expected error of the models that about homeCount meters select from bundle, and how their slots
// agree with their groups.
func (s *simulation) scoreMixture(bundle *protocol.Bundle, homeCount int) (meanError float64, _ *report.Agreement, err error) {
	set, err := weights.Decode(s.task.Policy.Recipe, bundle.Models)
	if err != nil {
		return 0, nil, err
	}
	var slots, groups []int
	ids := s.sampleMeters(homeCount)
	for _, id := range ids {
		group := s.population.GetGroupIndex(id, s.scenario.RoundCount)
		vector, slot := s.homes.GetMixtureVector(group), group
		if s.scenario.Assignment == scenario.AssignmentLearned {
			slot = s.homes.NewMixtureLearner(id, s.scenario.RoundCount).SelectSlot(set.ListCandidates())
		}
		meanError += mixture.ComputeExpectedError(set.Models[slot], vector) / float64(len(ids))
		slots, groups = append(slots, slot), append(groups, group)
	}
	return meanError, report.MeasureAgreement(slots, groups), nil
}

// scoreMixtureBaselines needs no training: it reports the lowest errors that one model, and one model per group, can have.
func (s *simulation) scoreMixtureBaselines() {
	ids, shares := s.sampleMeters(testHomeCount), make([]float64, len(s.scenario.Groups))
	for _, id := range ids {
		shares[s.population.GetGroupIndex(id, s.scenario.RoundCount)] += 1 / float64(len(ids))
	}
	var vectors [][]float32
	for group := range shares {
		vectors = append(vectors, s.homes.GetMixtureVector(group))
	}
	s.report.ForecastMAE.Shared = mixture.ComputeLowestSharedError(vectors, shares)
	s.report.ForecastMAE.Oracle = mixture.ComputeExpectedError(vectors[0], vectors[0])
}
