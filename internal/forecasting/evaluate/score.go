package evaluate

import (
	"context"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// TestHome is a home whose last days are held out.
type TestHome struct {
	// Home holds the history and then the held-out days.
	Home *readings.Hourly
	// FirstDayIndex is the first held-out day.
	FirstDayIndex int
	// Group is the home's true group.
	Group int
}

// selectModels returns the models among which the home chooses.
func (h TestHome) selectModels(set *models.Set, useTrueGroups bool) *models.Set {
	if useTrueGroups {
		return set.SelectModel(h.Group % len(set.Models))
	}
	return set
}

// Scoring describes the test of one set of models.
type Scoring struct {
	Models    *models.Set
	Weather   *weather.Series
	HomeCount int
	// GetHome is called once for each index below HomeCount, concurrently.
	GetHome func(index int) TestHome
	// UseTrueGroups forecasts each home by the model of its true group, in place of the meter's mixture.
	UseTrueGroups bool
}

// ScoreHomes forecasts every held-out day one day ahead, as a meter does, and returns the errors of
// all hours. Its MAE method gives the day-ahead mean absolute error.
func ScoreHomes(ctx context.Context, scoring Scoring) (forecast.Errors, error) {
	homeErrors := make([]forecast.Errors, scoring.HomeCount)
	err := runParallel(ctx, scoring.HomeCount, func(index int) error {
		test := scoring.GetHome(index)
		set := test.selectModels(scoring.Models, scoring.UseTrueGroups)
		homeErrors[index] = forecast.Score(set, test.Home, scoring.Weather, test.FirstDayIndex, test.Home.GetDayCount())
		return nil
	})
	var total forecast.Errors
	for _, errors := range homeErrors {
		total.Merge(errors)
	}
	return total, err
}

// SelectSlots returns the slot of set that each participant would train in the round with that number, and its true group.
func SelectSlots(ctx context.Context, set *models.Set, number uint32, round Round) (slots, groups []int, err error) {
	slots, groups = make([]int, round.ParticipantCount), make([]int, round.ParticipantCount)
	input := forecast.Input{Round: number, Models: set, Weather: round.Weather}
	err = runParallel(ctx, round.ParticipantCount, func(index int) error {
		participant := round.GetParticipant(index)
		trained, _ := forecast.NewLearner(participant.Home, forecast.WithSeed(participant.Seed)).Train(ctx, input) // a failure has a slot too
		slots[index], groups[index] = trained.SlotIndex, participant.Group
		return nil
	})
	return slots, groups, err
}
