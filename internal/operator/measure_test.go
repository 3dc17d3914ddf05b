package operator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/profiles"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/tests/releasedtest"
)

var measurementStart = time.Date(2027, 3, 1, 12, 0, 0, 0, time.Local)

// newUntrainedCluster returns an idle cluster of 1,000 homes that has the weather of the 90 days before measurementStart.
func newUntrainedCluster(t *testing.T, slotCount int) (status *control.Status, backup *control.Backup, publicData []byte) {
	r, err := models.NewRecipe(slotCount, 1, 1000)
	releasedtest.Check(t, err)
	status = &control.Status{Phase: protocol.PhaseIdle.String(), Policy: &policy.Policy{Recipe: r, FleetSize: 1000}}
	backup = &control.Backup{Optimizer: *optimizer.NewState(r, [32]byte{}, make([]float32, r.WeightCount))}
	return status, backup, weather.NewSeriesFromHourly(measurementStart.AddDate(0, 0, -90), make([]float32, 95*24), nil).Encode()
}

func TestMeasureKeepsTheFlagsThatAreNotGivenAgain(t *testing.T) {
	lastDay := weather.ConvertToDate(measurementStart) - 1
	released := []measurement.Round{{Slots: []measurement.Slot{{Size: 1, Mean: make([]float32, profiles.ValueCount)}}}}
	for name, test := range map[string]struct {
		first, second MeasureOptions
		rounds        []measurement.Round
		expected      profiles.Parameters
	}{
		"before a round":    {MeasureOptions{HomeCount: 600, MeanLoadKW: 8}, MeasureOptions{}, nil, profiles.Parameters{LastDay: lastDay + 2, DayCount: 80, MeanLoadKW: 8, HomeCount: 600}},
		"a chosen last day": {MeasureOptions{LastDay: lastDay - 5}, MeasureOptions{}, nil, profiles.Parameters{LastDay: lastDay - 5, DayCount: 80, MeanLoadKW: 0.7, HomeCount: 1000}},
		"corrected":         {MeasureOptions{HomeCount: 600}, MeasureOptions{MeanLoadKW: 2}, nil, profiles.Parameters{LastDay: lastDay + 2, DayCount: 80, MeanLoadKW: 2, HomeCount: 600}},
		"after a round":     {MeasureOptions{}, MeasureOptions{}, released, profiles.Parameters{LastDay: lastDay, DayCount: 80, MeanLoadKW: 0.7, HomeCount: 1000}},
	} {
		status, backup, publicData := newUntrainedCluster(t, 1)
		test.first.DayCount, test.first.RoundCount = 80, 2
		first, err := test.first.newRequest(status, backup, publicData, measurementStart)
		releasedtest.Check(t, err)
		first.Record.PublicData, first.Record.Rounds, first.Record.Progress.RoundLimit = publicData, test.rounds, first.RoundCount
		backup.Measurements = []measurement.Record{first.Record}
		second, err := test.second.newRequest(status, backup, publicData, measurementStart.AddDate(0, 0, 2))
		releasedtest.Check(t, err)
		actual, err := profiles.ParseParameters(&second.Record)
		if releasedtest.Check(t, err); fmt.Sprint(actual) != fmt.Sprint(test.expected) || second.RoundCount != 2 {
			t.Errorf("%s: the request has %+v and %d rounds, expected %+v and 2", name, actual, second.RoundCount, test.expected)
		}
	}
}

func TestMeasureRefusesWhatCannotBeRight(t *testing.T) {
	for expected, options := range map[string]MeasureOptions{
		"--allow-untrained":      {DayCount: 90},
		"has 90 of the 365 days": {AllowsUntrained: true},
		"<nil>":                  {DayCount: 90, AllowsUntrained: true},
	} {
		status, backup, publicData := newUntrainedCluster(t, 2)
		if _, err := options.newRequest(status, backup, publicData, measurementStart); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("the error of %+v is %v, expected %q", options, err, expected)
		}
	}
}

func TestMeasureOfUntrainedGroupsNeedsItsFlagOnceForThoseGroups(t *testing.T) {
	status, backup, publicData := newUntrainedCluster(t, 2)
	request, err := MeasureOptions{DayCount: 90, AllowsUntrained: true}.newRequest(status, backup, publicData, measurementStart)
	releasedtest.Check(t, err)
	request.Record.ModelsDigest = control.HashGroups(&request.Record, &backup.Optimizer)
	backup.Measurements = []measurement.Record{request.Record}
	_, err = MeasureOptions{}.newRequest(status, backup, publicData, measurementStart)
	releasedtest.Check(t, err)

	backup.Measurements[0].ModelsDigest[0]++ // as if a task had discarded the request's models
	if _, err := (MeasureOptions{}).newRequest(status, backup, publicData, measurementStart); !strings.Contains(fmt.Sprint(err), "--allow-untrained") {
		t.Errorf("the error is %v, expected one that names --allow-untrained", err)
	}
}

func TestMeasureWithoutWeatherNeedsItsFlagOnce(t *testing.T) {
	status, backup, _ := newUntrainedCluster(t, 1)
	if _, err := (MeasureOptions{}).newRequest(status, backup, nil, measurementStart); !strings.Contains(fmt.Sprint(err), "--allow-no-weather") {
		t.Errorf("the error is %v, expected one that names --allow-no-weather", err)
	}
	request, err := MeasureOptions{AllowsNoWeather: true}.newRequest(status, backup, nil, measurementStart)
	releasedtest.Check(t, err)
	backup.Measurements = []measurement.Record{request.Record}
	_, err = MeasureOptions{}.newRequest(status, backup, nil, measurementStart)
	releasedtest.Check(t, err)
}
