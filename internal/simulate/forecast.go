package simulate

import (
	"cmp"
	"context"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/forecasting/evaluate"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/population"
	"blindcohort/internal/simulate/report"
	"blindcohort/internal/simulate/scenario"
)

// The approximate numbers of homes whose forecasts are scored, and whose slots are compared with their groups.
const (
	testHomeCount      = 2000
	agreementHomeCount = 10_000
)

func (s *simulation) scoresForecasts() bool {
	return s.scenario.Assignment == scenario.AssignmentLearned || s.scenario.Pass.MinGapClosure != nil || s.scenario.Pass.MinPurity > 0
}

// scoreBundle returns the mean absolute error of the bundle's models on the held-out days.
func (s *simulation) scoreBundle(ctx context.Context, bundle *protocol.Bundle) (float64, error) {
	if s.scenario.Learner == scenario.LearnerLinearMixture {
		meanError, _, err := s.scoreMixture(bundle, testHomeCount)
		return meanError, err
	}
	set, err := models.Decode(s.task.Policy.Recipe, bundle.Models)
	if err != nil {
		return 0, err
	}
	return s.scoreModels(ctx, set, false)
}

// sampleMeters returns about count meters without defects, evenly spaced over the IDs.
func (s *simulation) sampleMeters(count int) (ids []identity.MeterID) {
	for id := 0; id < s.population.CountMeters(); id += max(s.population.CountMeters()/count, 1) {
		if meter := s.population.GetMeter(identity.MeterID(id)); meter.Defect == population.DefectNone {
			ids = append(ids, meter.ID)
		}
	}
	return ids
}

// describeParticipant returns meter id as it trains in round.
func (s *simulation) describeParticipant(id identity.MeterID, round int) evaluate.Participant {
	return evaluate.Participant{Home: s.homes.GenerateReadings(id, round), Group: s.population.GetGroupIndex(id, round), Seed: s.population.GetMeter(id).Seed}
}

func (s *simulation) scoreBundleSlots(ctx context.Context, bundle *protocol.Bundle) (*report.Agreement, error) {
	if s.scenario.Learner == scenario.LearnerLinearMixture {
		_, agreement, err := s.scoreMixture(bundle, agreementHomeCount)
		return agreement, err
	}
	set, err := models.Decode(s.task.Policy.Recipe, bundle.Models)
	if err != nil {
		return nil, err
	}
	return s.scoreSlots(ctx, set)
}

// scoreSlots compares the true groups with the slots that meters would train after the last round.
func (s *simulation) scoreSlots(ctx context.Context, set *models.Set) (*report.Agreement, error) {
	ids, lastRound := s.sampleMeters(agreementHomeCount), s.scenario.RoundCount
	slots, groups, err := evaluate.SelectSlots(ctx, set, uint32(lastRound+1), evaluate.Round{
		ParticipantCount: len(ids),
		GetParticipant:   func(index int) evaluate.Participant { return s.describeParticipant(ids[index], lastRound) },
		Weather:          s.homes.GetWeather(lastRound),
	})
	return report.MeasureAgreement(slots, groups), err
}

func (s *simulation) scoreModels(ctx context.Context, set *models.Set, usesTrueGroups bool) (float64, error) {
	ids := s.sampleMeters(testHomeCount)
	errors, err := evaluate.ScoreHomes(ctx, evaluate.Scoring{
		Models:        set,
		Weather:       s.homes.GetTestWeather(),
		HomeCount:     len(ids),
		UseTrueGroups: usesTrueGroups,
		GetHome: func(index int) (test evaluate.TestHome) {
			test.Home, test.FirstDayIndex = s.homes.GenerateTestReadings(ids[index])
			test.Group = s.population.GetGroupIndex(ids[index], s.scenario.RoundCount)
			return test
		},
	})
	return errors.ComputeMAE(), err
}

// baseline is a way to train on the scenario's online meters with the code of the evaluate command.
type baseline struct {
	slotCount      int
	usesTrueGroups bool
	isPrivate      bool // with the task's quantization, noise and release threshold
	// sampleCount, if not 0, is the number of online meters that train in each round and stand for all of them.
	sampleCount int
}

// scoreBaselines trains one shared model and one model per true group without noise, and the task's own
// models without encryption.
func (s *simulation) scoreBaselines(ctx context.Context) (err error) {
	if s.scenario.Learner == scenario.LearnerLinearMixture {
		s.scoreMixtureBaselines()
		return nil
	}
	s.Logf("training the baselines")
	s.reportProgress(float64(s.scenario.CountAllRounds()), "training the baselines")
	mae := s.report.ForecastMAE
	if mae.Shared, err = s.scoreBaseline(ctx, baseline{slotCount: 1}); err != nil {
		return err
	}
	if mae.Oracle, err = s.scoreBaseline(ctx, baseline{slotCount: len(s.scenario.Groups), usesTrueGroups: true}); err != nil {
		return err
	}
	if s.scenario.Assignment == scenario.AssignmentLearned {
		mae.Unencrypted, err = s.scoreBaseline(ctx, baseline{slotCount: s.scenario.SlotCount, isPrivate: true})
	}
	return err
}

func (s *simulation) scoreBaseline(ctx context.Context, method baseline) (float64, error) {
	set, err := s.trainBaseline(ctx, method)
	if err != nil {
		return 0, err
	}
	return s.scoreModels(ctx, set, method.usesTrueGroups)
}

func (s *simulation) trainBaseline(ctx context.Context, method baseline) (*models.Set, error) {
	training, err := models.NewRecipe(method.slotCount, s.scenario.RoundCount, s.scenario.ParameterCount)
	if err != nil {
		return nil, err
	}
	return evaluate.Train(ctx, evaluate.Training{
		Recipe:        training,
		Seed:          s.task.Policy.Seed,
		UseTrueGroups: method.usesTrueGroups,
		GetRound: func(number uint32) (_ evaluate.Round, err error) {
			round := int(number)
			online := s.population.GetRound(round).Online
			count := cmp.Or(method.sampleCount, len(online))
			result := evaluate.Round{ParticipantCount: count, ContributorCount: len(online), Weather: s.homes.GetWeather(round), GetParticipant: func(index int) evaluate.Participant {
				return s.describeParticipant(online[index*len(online)/count], round)
			}}
			if method.isPrivate {
				result.Noise, err = lattice.Derive(s.task.Policy.GetLatticeSpec(len(online)))
			}
			return result, err
		},
	})
}
