package evaluate

import (
	"context"
	"math"
	"sync"
	"sync/atomic"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

// predictor forecasts one home's day from the readings before it.
type predictor func(dayIndex int) (forecast.Day, error)

// method returns the predictor for a test home of the fold at foldIndex.
type method func(foldIndex int, test TestHome) predictor

// newAverageMethod forecasts each hour by its mean over the last dayCount days. If the hour is
// missing on all of them, it takes the latest earlier reading.
func newAverageMethod(dayCount int) method {
	return func(_ int, test TestHome) predictor {
		return func(dayIndex int) (day forecast.Day, _ error) {
			for hour := range day.Hours {
				var sum, count float32
				for age := 1; age <= min(dayIndex, features.WindowDayCount) && (age <= dayCount || count == 0); age++ {
					if value := test.Home.GetDay(dayIndex - age)[hour]; features.IsPlausible(value) {
						sum, count = sum+value, count+1
					}
				}
				mean := sum / max(count, 1)
				day.Hours[hour] = forecast.Hour{Expected: mean, Low: mean, Median: mean, High: mean}
			}
			return day, nil
		}
	}
}

// newLocalMethod trains an untrained model on nothing but the home's own days before the test.
func newLocalMethod(untrained *models.Set, series *weather.Series) method {
	return func(_ int, test TestHome) predictor {
		trained := forecast.TrainLocally(untrained, sliceDays(test.Home, 0, test.FirstDayIndex), series)
		return newModelMethod([]*models.Set{trained}, series, false)(0, test)
	}
}

// newModelMethod forecasts as a meter does without fine-tuning, with one set of models per fold.
func newModelMethod(sets []*models.Set, series *weather.Series, useTrueGroups bool) method {
	return func(foldIndex int, test TestHome) predictor {
		forecaster := forecast.NewForecaster(test.selectModels(sets[foldIndex], useTrueGroups), test.Home, series)
		forecaster.CorrectBias = true
		return forecaster.Predict
	}
}

// fineTuningCounter counts forecasts, and those of them for which the home had enough days to fine-tune.
type fineTuningCounter struct{ forecastCount, fineTunedCount atomic.Int64 }

// newMethod forecasts as a meter does, with one set of models per fold.
func (c *fineTuningCounter) newMethod(sets []*models.Set, series *weather.Series) method {
	return func(foldIndex int, test TestHome) predictor {
		forecaster := forecast.NewForecaster(sets[foldIndex], test.Home, series)
		forecaster.FineTune, forecaster.CorrectBias = true, true
		return func(dayIndex int) (forecast.Day, error) {
			day, err := forecaster.Predict(dayIndex)
			if c.forecastCount.Add(1); forecaster.HasLocalModel() {
				c.fineTunedCount.Add(1)
			}
			return day, err
		}
	}
}

func (c *fineTuningCounter) computeFraction() float64 {
	return float64(c.fineTunedCount.Load()) / float64(max(c.forecastCount.Load(), 1))
}

// limitHistory makes each forecast of m see only the last historyDayCount days, like a new meter. If those
// have too few readings it reaches further back, so that m is scored on the same days as with a full history.
func limitHistory(m method, historyDayCount int) method {
	return func(foldIndex int, test TestHome) predictor {
		return func(dayIndex int) (forecast.Day, error) {
			home := sliceDays(test.Home, dayIndex-historyDayCount, dayIndex)
			for dayCount := historyDayCount + 1; dayCount <= dayIndex && !features.HasHistory(home, home.GetDayCount()); dayCount++ {
				home = sliceDays(test.Home, dayIndex-dayCount, dayIndex)
			}
			return m(foldIndex, TestHome{Home: home, Group: test.Group})(home.GetDayCount())
		}
	}
}

// tally accumulates one method's errors over all test homes.
type tally struct {
	mutex   sync.Mutex
	total   forecast.Errors
	byGroup []forecast.Errors
	// The sums over all homes for each test hour.
	expectedSums, actualSums []float64
}

// scoreMethod scores m on every test day of all folds. All methods are scored on the
// same hours: those with a reading, on days that a meter can forecast.
func (d *Dataset) scoreMethod(ctx context.Context, m method) (Result, error) {
	hourCount := d.countTestDays() * readings.HoursPerDay
	t := &tally{byGroup: make([]forecast.Errors, max(len(d.groupNames), 1)), expectedSums: make([]float64, hourCount), actualSums: make([]float64, hourCount)}
	for foldIndex, f := range d.folds {
		err := runParallel(ctx, len(f.test), func(index int) error {
			test := f.test[index]
			predict := m(foldIndex, test)
			for dayIndex := max(test.FirstDayIndex, 0); dayIndex < test.Home.GetDayCount(); dayIndex++ {
				if !features.HasHistory(test.Home, dayIndex) {
					continue
				}
				if day, err := predict(dayIndex); err == nil {
					t.addDay(test, dayIndex, &day)
				}
			}
			return nil
		})
		if err != nil {
			return Result{}, err
		}
	}
	return t.summarize(d.groupNames), nil
}

func (t *tally) addDay(test TestHome, dayIndex int, day *forecast.Day) {
	var errors forecast.Errors
	errors.AddDay(day, test.Home.GetDay(dayIndex))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.total.Merge(errors)
	t.byGroup[test.Group].Merge(errors)
	offset := (dayIndex - test.FirstDayIndex) * readings.HoursPerDay
	for hour, actual := range test.Home.GetDay(dayIndex) {
		if features.IsPlausible(actual) {
			t.expectedSums[offset+hour] += float64(day.Hours[hour].Expected)
			t.actualSums[offset+hour] += float64(actual)
		}
	}
}

func (t *tally) summarize(groupNames []string) Result {
	result := Result{MAE: t.total.ComputeMAE(), RMSE: t.total.ComputeRMSE(), Pinball: t.total.ComputePinball(), Coverage: t.total.ComputeCoverage(), HourCount: t.total.HourCount}
	var errorSum, absoluteErrorSum, loadSum float64
	for hour, actual := range t.actualSums {
		errorSum += t.expectedSums[hour] - actual
		absoluteErrorSum += math.Abs(t.expectedSums[hour] - actual)
		loadSum += math.Abs(actual)
	}
	if loadSum > 0 {
		result.FleetMAPE, result.FleetBias = absoluteErrorSum/loadSum, errorSum/loadSum
	}
	for group, name := range groupNames {
		result.Groups = append(result.Groups, GroupResult{Name: name, MAE: t.byGroup[group].ComputeMAE(), Pinball: t.byGroup[group].ComputePinball()})
	}
	return result
}
