package profiles

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/models/modelstest"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/learning/update"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/wire"
	"blindcohort/learner"
)

// fixture is a measurement of the first 365 days of a fleet.
type fixture struct {
	t      *testing.T
	fleet  *synthetic.Fleet
	record measurement.Record
	// parameterCount is the size of the task's model, or 0 for the default.
	parameterCount int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, fleet: synthetic.NewFleet(1, 1, 380), parameterCount: 1000}
	var err error
	f.record, err = Parameters{weather.ConvertToDate(f.fleet.GetDate(364)), DefaultDayCount, nil, DefaultMeanLoadKW, 1000}.NewRecord(time.Now())
	requireNoError(t, err)
	f.record.PublicData, f.record.Step = f.fleet.GetWeather().Encode(), 2
	return f
}

// newHeatedHome returns a home that uses 0.5 kW, plus 0.05 kW per °C below 15, plus 0.25 kW on Sundays.
func (f *fixture) newHeatedHome(dayCount int) *readings.Hourly {
	home := &readings.Hourly{Start: f.fleet.GetDate(0)}
	for dayIndex := range dayCount {
		kW := 0.5 + 0.05*max(0, 15-f.fleet.GetWeather().FindDay(weather.ConvertToDate(home.GetDate(dayIndex))).TemperatureC)
		if home.GetDate(dayIndex).Weekday() == time.Sunday {
			kW += 0.25
		}
		home.KWh = append(home.KWh, slices.Repeat([]float32{kW}, hourCount)...)
	}
	return home
}

func (f *fixture) newInput() learner.Input {
	r, err := models.NewRecipe(2, 1, f.parameterCount)
	requireNoError(f.t, err)
	input, err := update.NewInput(r, &protocol.Bundle{Step: 2, Models: modelstest.EncodeUntrainedModels(r), PublicData: f.record.PublicData, Measurement: wire.Marshal(&f.record)})
	requireNoError(f.t, err)
	return input
}

func (f *fixture) computeUpdate(ctx context.Context, home *readings.Hourly) (learner.Update, error) {
	return NewLearner(home, forecast.NewLearner(home, forecast.WithSlot(1))).ComputeUpdate(ctx, f.newInput())
}

// addRound releases slot 1 with 1,000 copies of home and almost no noise.
func (f *fixture) addRound(home *readings.Hourly) *Estimate {
	uploaded, err := f.computeUpdate(f.t.Context(), home)
	requireNoError(f.t, err)
	slots := make([]measurement.Slot, 2)
	slots[uploaded.SlotIndex] = measurement.Slot{Size: 1000, Mean: uploaded.Values[:ValueCount]}
	f.record.Rounds = append(f.record.Rounds, measurement.Round{ReceiptCount: 1040, NoiseSigma: 1e-3, Slots: slots})
	estimate, err := NewEstimate(&f.record)
	requireNoError(f.t, err)
	return estimate
}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= tolerance) {
		t.Errorf("%s is %.4f, expected %.4f ± %v", name, actual, expected, tolerance)
	}
}

func TestProfileRecoversAKnownHome(t *testing.T) {
	f := newFixture(t)
	home := f.newHeatedHome(380)
	f.addRound(home)
	estimate := f.addRound(home)
	groups := estimate.DescribeGroups()
	if len(groups) != 1 || groups[0].Group != 1 || groups[0].HomeCount != 1000 {
		t.Fatalf("the groups are %+v, expected only slot 1 with all homes", groups)
	}
	expectNear(t, "the measured share", estimate.ComputeMeasuredShare(), 1000.0/1040, 1e-9)
	expectNear(t, "the heating response", *groups[0].Heating, 24*0.05, 0.03)
	expectNear(t, "the response to sunshine", *groups[0].Sunshine, 0, 0.03)
	expectNear(t, "the response to a Sunday", *groups[0].Sunday, 24*0.25, 0.05)
	for dayIndex := 365; dayIndex < 380; dayIndex++ {
		demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), nil, weather.ConvertToDate(home.GetDate(dayIndex)))
		requireNoError(t, err)
		expectNear(t, "the demand at noon", demands[0].Expected[12], 1000*float64(home.GetDay(dayIndex)[12]), 5)
	}
}

func TestDescriptionStatesTheNoiseOfItsShape(t *testing.T) {
	const noiseSigma, trialCount = 1, 20
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	home := f.newHeatedHome(365)
	for index := range home.KWh {
		home.KWh[index] += float32(index%hourCount%5) / 10 // a shape in every frequency band, which shrinkage keeps
	}
	exact, round := f.addRound(home).DescribeGroups()[0], &f.record.Rounds[0]
	slot := &round.Slots[1]
	exactMean := slices.Clone(slot.Mean)
	round.NoiseSigma = noiseSigma
	var noised Description
	var squaredError float64
	for range trialCount {
		for index, value := range exactMean {
			slot.Mean[index] = value + float32(random.NormFloat64()*noiseSigma/slot.Size)
		}
		estimate, err := NewEstimate(&f.record)
		requireNoError(t, err)
		noised = estimate.DescribeGroups()[0]
		for hour, kWh := range noised.Shape {
			squaredError += (kWh - exact.Shape[hour]) * (kWh - exact.Shape[hour])
		}
	}
	expectNear(t, "the ratio of the error to NoiseSD", math.Sqrt(squaredError/trialCount/hourCount)/noised.NoiseSD, 1, 0.15)
}

func TestForecastStatesTheNoiseOfALaterRound(t *testing.T) {
	const noiseSigma, trialCount = 0.5, 1000
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	home := f.fleet.Generate(synthetic.Home{MeterID: 1, Profile: synthetic.StorageHeater}, 0, 365)
	first := f.addRound(home)
	first.groups[1].pool = pool{} // only the later round counts
	var squaredError, statedVariance float64
	regressors := first.basis.computeRegressors(&first.basis.days[10])
	for range trialCount {
		g, slot := first.groups[1], measurement.Slot{Size: 1000, Mean: make([]float32, ValueCount)}
		for index := range slot.Mean {
			slot.Mean[index] = float32(random.NormFloat64() * noiseSigma / slot.Size)
		}
		first.addRound(&g, &measurement.Round{NoiseSigma: noiseSigma}, slot)
		var noise coefficients
		noise.addScaled(&g.deviationSum, 1/g.precision)
		noise.scaleResponses(1 / responseScale)
		for hour := range regressors {
			kWh := regressors[hour].computeDot(&noise[hour])
			squaredError += kWh * kWh
			statedVariance += g.computeNoiseVariance(hour, &regressors[hour])
		}
	}
	expectNear(t, "the ratio of the squared error to the stated variance", squaredError/statedVariance, 1, 0.04)
}

func TestQualityIsThatOfTheLatestForecasts(t *testing.T) {
	for dayCount, expectedStaleness := range map[int]float64{363: 0, 362: 1} {
		f := newFixture(t)
		home := f.fleet.Generate(synthetic.Home{MeterID: 1}, 0, dayCount)
		input, err := forecast.DecodeInput(f.newInput())
		requireNoError(t, err)
		var expected forecast.Errors
		var excessKWh float64
		for dayIndex := dayCount - QualityDayCount; dayIndex < dayCount; dayIndex++ {
			day, err := forecast.NewForecaster(input.Models, home, input.Weather).Predict(dayIndex) // without the meter's own corrections
			requireNoError(t, err)
			expected.AddDay(&day, home.GetDay(dayIndex))
			for hour, kWh := range home.GetDay(dayIndex) {
				excessKWh += float64(day.Hours[hour].Expected - kWh)
			}
		}
		actual := f.addRound(home).ListQualities()[0]
		expectNear(t, "the bias", actual.Bias.Value, excessKWh/float64(expected.HourCount), 1e-4)
		expectNear(t, "the error", actual.Error.Value, expected.ComputeMAE(), 1e-4)
		expectNear(t, "the coverage", actual.Coverage.Value, expected.ComputeCoverage(), 1e-4)
		expectNear(t, "the stale fraction", actual.StaleFraction.Value, expectedStaleness, 1e-4)
	}
}

func TestUploadStaysWithinItsNormWhateverTheReadings(t *testing.T) {
	f := newFixture(t)
	for kWh, dayCount := range map[float32]int{-100: 365, 0: 365, 100: 365, -99: 30, 99: 30} {
		home := f.newHeatedHome(dayCount)
		for index := range home.KWh {
			home.KWh[index] = []float32{kWh, float32(math.NaN()), kWh, float32(math.Inf(1)), kWh}[index%5]
		}
		uploaded, err := f.computeUpdate(t.Context(), home)
		requireNoError(t, err)
		var squaredNorm float64
		for _, value := range uploaded.Values {
			squaredNorm += float64(value) * float64(value)
		}
		if !(squaredNorm <= 1+1e-6) {
			t.Errorf("readings of %v kWh give a squared norm of %v", kWh, squaredNorm)
		}
	}
}

func TestHomeWithoutUsableReadingsHasNoUpdate(t *testing.T) {
	f := newFixture(t)
	late := f.newHeatedHome(10)
	late.Start = f.fleet.GetDate(366)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		ctx      context.Context
		home     *readings.Hourly
		expected error
	}{{t.Context(), nil, forecast.ErrNoTrainingData}, {t.Context(), late, ErrNoReadings}, {canceled, f.newHeatedHome(365), context.Canceled}} {
		if uploaded, err := f.computeUpdate(test.ctx, test.home); uploaded.Values != nil || !errors.Is(err, test.expected) {
			t.Errorf("the update has %d values and the error %v, expected none and %v", len(uploaded.Values), err, test.expected)
		}
	}
}

func TestNoiseIsNotAmplifiedByUnseenWeather(t *testing.T) {
	f := newFixture(t)
	newWeather := func(temperatureC float32) *weather.Series {
		return weather.NewSeriesFromHourly(f.fleet.GetDate(0), slices.Repeat([]float32{temperatureC}, 380*hourCount), nil)
	}
	f.record.PublicData = newWeather(16).Encode()
	estimate, date := f.addRound(f.newHeatedHome(365)), weather.ConvertToDate(f.fleet.GetDate(370))
	mild, mildErr := estimate.ForecastDemand(newWeather(16), nil, date)
	hot, hotErr := estimate.ForecastDemand(newWeather(21), nil, date)
	requireNoError(t, errors.Join(mildErr, hotErr))
	if hot[0] != mild[0] {
		t.Errorf("the noise at 21 °C is %v, expected the %v of the only measured temperature", hot[0].NoiseSD[0], mild[0].NoiseSD[0])
	}
	for _, temperatureC := range []float32{11, 30} {
		if _, err := estimate.ForecastDemand(newWeather(temperatureC), nil, date); !errors.Is(err, ErrNotMeasured) {
			t.Errorf("the error at %v °C is %v, expected %v", temperatureC, err, ErrNotMeasured)
		}
	}
}

func TestForecastNeedsTheWeatherThatWasMeasured(t *testing.T) {
	f := newFixture(t)
	estimate := f.addRound(f.newHeatedHome(365))
	withoutIrradiance := weather.NewSeriesFromHourly(f.fleet.GetDate(370), make([]float32, hourCount), nil)
	for dayIndex, expected := range map[int]string{370: "no irradiance", 371: "no complete day"} {
		if _, err := estimate.ForecastDemand(withoutIrradiance, nil, weather.ConvertToDate(f.fleet.GetDate(dayIndex))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestScalingDividesTheDifferenceByMagnitude(t *testing.T) {
	for _, test := range []struct{ loads, expected []float64 }{
		{[]float64{10, 30}, []float64{20, 60}},
		{[]float64{-40, 40}, []float64{0, 80}},
		{[]float64{0, 0}, []float64{40, 40}},
	} {
		ScaleToTotal(test.loads, 80)
		for index, load := range test.loads {
			expectNear(t, "a scaled load", load, test.expected[index], 1e-9)
		}
	}
}

func TestHolidaysCountAsSundays(t *testing.T) {
	f := newFixture(t)
	home, holidays := f.newHeatedHome(380), calendar.Holidays(nil)
	for dayIndex := range home.GetDayCount() {
		if date := home.GetDate(dayIndex); date.Weekday() == time.Monday && dayIndex%2 == 0 {
			holidays = append(holidays, weather.ConvertToDate(date))
			for hour := range hourCount {
				home.GetDay(dayIndex)[hour] += 0.25
			}
		}
	}
	parameters, err := ParseParameters(&f.record)
	requireNoError(t, err)
	parameters.Holidays = holidays
	f.record, err = parameters.NewRecord(time.Now())
	requireNoError(t, err)
	f.record.PublicData = f.fleet.GetWeather().Encode()
	estimate := f.addRound(home)
	for dayIndex := 365; dayIndex < 380; dayIndex++ {
		demands, err := estimate.ForecastDemand(f.fleet.GetWeather(), holidays, weather.ConvertToDate(home.GetDate(dayIndex)))
		requireNoError(t, err)
		expectNear(t, "the demand at noon", demands[0].Expected[12], 1000*float64(home.GetDay(dayIndex)[12]), 5)
	}
}

// The model, the clip norm and the coordinate bound are those of the default policy.
func TestRoundingErrorsOfEqualHomesCancel(t *testing.T) {
	const homeCount, clipNorm, coordinateBound = 100, 127, 8
	f := newFixture(t)
	home := f.newHeatedHome(30)
	f.parameterCount = 0
	r, err := models.NewRecipe(2, 1, f.parameterCount)
	requireNoError(t, err)
	input, total := f.newInput(), optimizer.Total{Values: make([]int32, r.GetDimension()), Count: homeCount * clipNorm}
	var uploaded learner.Update
	for range homeCount {
		uploaded, err = NewLearner(home, forecast.NewLearner(home)).ComputeUpdate(t.Context(), input)
		requireNoError(t, err)
		values, _ := update.Quantize(uploaded, r, 1, clipNorm, coordinateBound)
		for index, value := range values {
			total.Values[index] += value
		}
	}
	_, mean := total.DecodeMean(r.GetDimension(), 1, clipNorm)
	var squaredError float64
	for index, value := range uploaded.Values[:ValueCount] {
		squaredError += float64((mean[index] - value) * (mean[index] - value))
	}
	// One home's rounding error has a deviation of 0.29, which independent errors divide by 10.
	expectNear(t, "the rounding error of the mean", clipNorm*math.Sqrt(squaredError/ValueCount), 0, 0.1)
}
