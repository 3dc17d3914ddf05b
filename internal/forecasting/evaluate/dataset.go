package evaluate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
)

const (
	// pilotFoldCount is the number of parts into which a pilot's homes are divided. Each part is
	// tested with models that were trained on the other parts.
	pilotFoldCount = 3
	// The last quarter of a pilot's days is held out, up to maxTestDayCount.
	testDayDivisor  = 4
	maxTestDayCount = 112
	// minPilotDayCount leaves two test days and six days before them.
	minPilotDayCount = 8

	syntheticTrainingDayCount = 365
)

// Dataset is a set of homes, divided so that no model is tested on a home or a day that it was
// trained on.
type Dataset struct {
	name    string
	weather *weather.Series
	// groupNames is nil if the true groups are unknown.
	groupNames []string
	// The test days are firstTestDate to before endDate.
	firstTestDate, endDate weather.Date
	folds                  []fold
}

// fold is one training run's homes, cut off before the test days, and the homes that test it.
type fold struct {
	training []Participant
	test     []TestHome
}

// NewPilot divides real homes into folds and holds out the last quarter of their days. series may be nil.
func NewPilot(name string, homes []readings.Hourly, series *weather.Series) (*Dataset, error) {
	if len(homes) < pilotFoldCount {
		return nil, fmt.Errorf("%s has readings of %d homes, expected at least %d", name, len(homes), pilotFoldCount)
	}
	// The period is that of the median home, so that one meter with a wrong clock cannot move it.
	var starts, ends []weather.Date
	for index := range homes {
		start := weather.ConvertToDate(homes[index].Start)
		starts, ends = append(starts, start), append(ends, start+weather.Date(homes[index].GetDayCount()))
	}
	slices.Sort(starts)
	slices.Sort(ends)
	start, end := starts[len(homes)/2], ends[len(homes)/2]
	if end-start < minPilotDayCount {
		return nil, fmt.Errorf("the median home of %s has %d days of readings, expected at least %d", name, end-start, minPilotDayCount)
	}
	d := &Dataset{name: name, weather: series, endDate: end, folds: make([]fold, pilotFoldCount)}
	d.firstTestDate = end - min((end-start)/testDayDivisor, maxTestDayCount)
	if series != nil && d.countWeatherDays() == 0 {
		return nil, fmt.Errorf("the weather has none of the test days of %s, which are %s to %s", name, d.firstTestDate, end-1)
	}

	for position, index := range rand.New(rand.NewPCG(0, 0)).Perm(len(homes)) {
		for foldIndex := range d.folds {
			d.addHome(&d.folds[foldIndex], &homes[index], 0, position%pilotFoldCount == foldIndex)
		}
	}
	for _, f := range d.folds {
		if f.countTrainingHomes() == 0 {
			return nil, fmt.Errorf("too few homes of %s have two days of readings before the test days start on %s", name, d.firstTestDate)
		}
	}
	return d, nil
}

// NewSynthetic generates trainingHomeCount homes with a year of readings, and testHomeCount other
// homes with 112 more days.
func NewSynthetic(ctx context.Context, seed uint64, trainingHomeCount, testHomeCount int) (*Dataset, error) {
	if trainingHomeCount < 1 || testHomeCount < 1 {
		return nil, fmt.Errorf("synthetic fleet has %d training homes and %d test homes, expected at least 1 of each", trainingHomeCount, testHomeCount)
	}
	fleet := synthetic.NewFleet(seed, 1, syntheticTrainingDayCount+maxTestDayCount)
	d := &Dataset{
		name:          fmt.Sprintf("synthetic fleet %d", seed),
		weather:       fleet.GetWeather(),
		firstTestDate: weather.ConvertToDate(fleet.GetDate(syntheticTrainingDayCount)),
		folds:         make([]fold, 1),
	}
	d.endDate = d.firstTestDate + maxTestDayCount
	for profile := range synthetic.Profile(synthetic.ProfileCount) {
		d.groupNames = append(d.groupNames, profile.String())
	}
	homes := make([]*readings.Hourly, trainingHomeCount+testHomeCount)
	err := runParallel(ctx, len(homes), func(index int) error {
		dayCount := syntheticTrainingDayCount
		if index >= trainingHomeCount {
			dayCount = fleet.GetDayCount()
		}
		homes[index] = fleet.Generate(synthetic.Home{MeterID: uint32(index), Profile: fleet.DrawProfile(uint32(index))}, 0, dayCount)
		return nil
	})
	if err != nil {
		return nil, err
	}
	for index, home := range homes {
		d.addHome(&d.folds[0], home, int(fleet.DrawProfile(uint32(index))), index >= trainingHomeCount)
	}
	return d, nil
}

// addHome adds home to the test homes or the training homes of f, unless it lacks the days for that.
func (d *Dataset) addHome(f *fold, home *readings.Hourly, group int, isTest bool) {
	start := weather.ConvertToDate(home.Start)
	firstTestIndex := int(d.firstTestDate - start)
	if isTest {
		if home = sliceDays(home, 0, int(d.endDate-start)); home.GetDayCount() > max(firstTestIndex, 0) {
			f.test = append(f.test, TestHome{Home: home, FirstDayIndex: firstTestIndex, Group: group})
		}
	} else if home = sliceDays(home, 0, firstTestIndex); home.GetDayCount() >= 2 {
		f.training = append(f.training, Participant{Home: home, Group: group, Seed: uint64(len(f.training))})
	}
}

// sliceDays returns the days of home that lie from firstIndex to before endIndex.
func sliceDays(home *readings.Hourly, firstIndex, endIndex int) *readings.Hourly {
	endIndex = min(max(endIndex, 0), home.GetDayCount())
	firstIndex = min(max(firstIndex, 0), endIndex)
	return &readings.Hourly{
		MeterID: home.MeterID,
		Start:   home.GetDate(firstIndex),
		KWh:     home.KWh[firstIndex*readings.HoursPerDay : endIndex*readings.HoursPerDay],
	}
}

func (d *Dataset) countTestDays() int { return int(d.endDate - d.firstTestDate) }

// countWeatherDays returns the number of test days that have weather.
func (d *Dataset) countWeatherDays() (count int) {
	for date := d.firstTestDate; date < d.endDate; date++ {
		if d.weather.FindDay(date) != nil {
			count++
		}
	}
	return count
}

// hasUsableDay reports whether a day from firstIndex on has a plausible reading and a history to forecast it from.
func hasUsableDay(home *readings.Hourly, firstIndex int) bool {
	for dayIndex := max(firstIndex, 0); dayIndex < home.GetDayCount(); dayIndex++ {
		if slices.ContainsFunc(home.GetDay(dayIndex), features.IsPlausible) && features.HasHistory(home, dayIndex) {
			return true
		}
	}
	return false
}

func (f fold) countScoredHomes() int {
	return len(slices.DeleteFunc(slices.Clone(f.test), func(test TestHome) bool { return !hasUsableDay(test.Home, test.FirstDayIndex) }))
}

func (f fold) countTrainingHomes() int {
	return len(slices.DeleteFunc(slices.Clone(f.training), func(participant Participant) bool { return !hasUsableDay(participant.Home, 0) }))
}

func (f fold) countTrainingDays() (count int) {
	for _, participant := range f.training {
		count += participant.Home.GetDayCount()
	}
	return count
}
