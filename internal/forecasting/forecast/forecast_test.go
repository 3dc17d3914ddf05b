package forecast

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/learning/weights"
	"blindcohort/learner"
)

const dayCount = 200

var fleet = synthetic.NewFleet(1, 280, dayCount+1)

func newInput(parameterCount int) Input {
	r, _ := models.NewRecipe(8, 1, parameterCount)
	set, _ := models.NewUntrainedSet(r, [32]byte{})
	return Input{Round: 1, Models: set, Weather: fleet.GetWeather()}
}

func generateHome(meterID uint32, profile synthetic.Profile) *readings.Hourly {
	return fleet.Generate(synthetic.Home{MeterID: meterID, Profile: profile}, 0, dayCount)
}

// newSpecializedInput returns untrained models without centroids, except that slot has been trained on home.
func newSpecializedInput(slot int, home *readings.Hourly) Input {
	input := newInput(0)
	input.Models.Centroids = nil
	input.Models.Models[slot] = TrainLocally(input.Models, home, input.Weather).Models[0]
	return input
}

// getUpdate returns the learner's update, which must have values exactly if there is no error.
func getUpdate(tb testing.TB, trainer *Learner, input Input) learner.Update {
	tb.Helper()
	trained, err := trainer.Train(tb.Context(), input)
	if (err == nil) != (trained.Values != nil) {
		tb.Errorf("Train returned %d values and the error %v", len(trained.Values), err)
	}
	return trained
}

func TestTrainSelectsBestModel(t *testing.T) {
	home := generateHome(1, synthetic.HeatPump)
	input := newSpecializedInput(5, home)
	selected, fixed := getUpdate(t, NewLearner(home, WithSeed(1)), input), getUpdate(t, NewLearner(home, WithSeed(1), WithSlot(2)), input)
	if selected.SlotIndex != 5 || fixed.SlotIndex != 2 {
		t.Fatalf("slots are %d and %d, expected 5 and 2", selected.SlotIndex, fixed.SlotIndex)
	}
	if last := len(selected.Values) - 1; selected.Values[last] >= fixed.Values[last] {
		t.Errorf("encoded losses are %v and %v, expected the first to be lower", selected.Values[last], fixed.Values[last])
	}
	if input.Models.IsShared = true; getUpdate(t, NewLearner(home), input).SlotIndex != 0 {
		t.Error("the learner left slot 0 in the shared phase")
	}
}

func TestTrainFollowsTheCentroidUnlessAnotherGroupFitsBetter(t *testing.T) {
	home := generateHome(1, synthetic.HeatPump)
	input, signature := newSpecializedInput(5, home), features.ComputeSignature(home, fleet.GetWeather())
	input.SharedRoundCount, input.Models.Centroids = 1, slices.Repeat([]learner.Centroid{{Size: 500, Values: make([]float32, len(signature))}}, 8)
	input.Models.Centroids[3].Values = slices.Clone(signature[:])
	input.Models.Centroids[3].Values[0] += 0.1
	for _, test := range []struct {
		round, fittingGroupSize uint32
		slot                    int
		residual                float64
	}{{1, 500, 3, -0.1 * math.Sqrt(0.5) / 0.8}, {2, 500, 5, 0}, {2, 0, 3, 0}} {
		input.Round, input.Models.Centroids[5].Size = test.round, test.fittingGroupSize
		update := getUpdate(t, NewLearner(home, WithSeed(1)), input)
		if residual := float64(update.Values[len(input.Models.Models[0].Weights)]); update.SlotIndex != test.slot || math.Abs(residual-test.residual) > 1e-5 {
			t.Errorf("%+v: the slot is %d and the residual %v", test, update.SlotIndex, residual)
		}
	}
}

func TestTrainHandlesDefectiveReadings(t *testing.T) {
	generate := func(defects synthetic.Defects) *readings.Hourly {
		return fleet.Generate(synthetic.Home{Defects: defects}, 0, dayCount)
	}
	newConstant := func(kWh float64, dayCount int) *readings.Hourly {
		return &readings.Hourly{KWh: slices.Repeat([]float32{float32(kWh)}, 24*dayCount)}
	}
	for _, test := range []struct {
		name      string
		home      *readings.Hourly
		hasValues bool
	}{
		{"nil", nil, false},
		{"one day", newConstant(1, 1), false},
		{"all NaN", newConstant(math.NaN(), 50), false},
		{"two days", newConstant(1, 2), true},
		{"all zero", newConstant(0, 50), true},
		{"gaps", generate(synthetic.Defects{GapFraction: 0.4, GapMeanHours: 30}), true},
		{"outliers", generate(synthetic.Defects{HasOutliers: true}), true},
	} {
		for _, parameterCount := range []int{0, 1000} {
			values := getUpdate(t, NewLearner(test.home), newInput(parameterCount)).Values
			var squaredNorm float32
			for _, value := range values {
				squaredNorm += value * value
			}
			if (values != nil) != test.hasValues || !(squaredNorm < 1.001) {
				t.Errorf("%s: update has %d values and squared norm %v", test.name, len(values), squaredNorm)
			}
		}
	}
}

func TestFineTuningImprovesPoorModels(t *testing.T) {
	input, home := newInput(0), generateHome(1, synthetic.StorageHeater)
	var tuned Errors
	forecaster := NewForecaster(input.Models, home, input.Weather)
	forecaster.FineTune = true
	for dayIndex := 150; dayIndex < dayCount; dayIndex++ {
		day, err := forecaster.Predict(dayIndex)
		if err != nil {
			t.Fatal(err)
		}
		tuned.AddDay(&day, home.GetDay(dayIndex))
	}
	if plain := Score(input.Models, home, input.Weather, 150, dayCount); tuned.ComputeMAE() > 0.9*plain.ComputeMAE() || tuned.HourCount != plain.HourCount {
		t.Errorf("MAE is %v with fine-tuning and %v without", tuned.ComputeMAE(), plain.ComputeMAE())
	}
}

func TestForecastIgnoresLaterReadings(t *testing.T) {
	input, home := newInput(0), generateHome(2, synthetic.RooftopSolar)
	forecaster := NewForecaster(input.Models, home, input.Weather)
	forecaster.FineTune, forecaster.CorrectBias = true, true
	actual, _ := forecaster.Predict(100)
	expected, err := Predict(input.Models, &readings.Hourly{Start: home.Start, KWh: home.KWh[:100*24]}, input.Weather, 100, 1)
	if err != nil || actual != expected[0] || !actual.Start.Equal(fleet.GetDate(100)) {
		t.Errorf("the forecast depends on its own day or later ones, error %v", err)
	}
}

func TestSelectionFollowsDrift(t *testing.T) {
	const driftDay = 70
	before, after := generateHome(3, synthetic.Standard), generateHome(3, synthetic.StorageHeater)
	input := newSpecializedInput(1, before)
	input.Models.Models[6] = newSpecializedInput(6, after).Models.Models[6]
	drifting := &readings.Hourly{Start: before.Start, KWh: slices.Concat(before.KWh[:driftDay*24], after.KWh[driftDay*24:])}
	forecaster := NewForecaster(input.Models, drifting, input.Weather)
	if first, second := forecaster.SelectSlot(driftDay), forecaster.SelectSlot(driftDay+35); first != 1 || second != 6 {
		t.Errorf("slots are %d before the drift and %d after it, expected 1 and 6", first, second)
	}
	if slot := getUpdate(t, NewLearner(drifting, WithSeed(1)), input).SlotIndex; slot != 6 {
		t.Errorf("the learner trains slot %d, expected 6", slot)
	}
}

func TestBiasCorrectionRemovesConstantExcess(t *testing.T) {
	r, _ := models.NewRecipe(1, 1, 0)
	set, _ := models.NewSet(r.Model, 1, [][]float32{make([]float32, r.WeightCount)})
	set.Models[0].Linear[models.OutputExpected*models.FeatureCount] = 1 // feature 0 is the constant 0.5
	forecaster := NewForecaster(set, &readings.Hourly{KWh: slices.Repeat([]float32{0.95}, 24*40)}, nil)
	plain, _ := forecaster.Predict(40)
	forecaster.CorrectBias = true
	corrected, _ := forecaster.Predict(40)
	if math.Abs(float64(plain.Hours[3].Expected)-1.45) > 1e-3 || math.Abs(float64(corrected.Hours[3].Expected)-1.05) > 1e-3 {
		t.Errorf("expected values are %v and %v, expected 1.45 and 1.05", plain.Hours[3].Expected, corrected.Hours[3].Expected)
	}
}

func TestOnlyHomesThatExportedGetNegativeForecasts(t *testing.T) {
	r, _ := models.NewRecipe(1, 1, 0)
	set, _ := models.NewSet(r.Model, 1, [][]float32{make([]float32, r.WeightCount)})
	for output := range models.OutputCount {
		set.Models[0].Linear[output*models.FeatureCount] = -4 // feature 0 is the constant 0.5
	}
	for firstKWh, isNegative := range map[float32]bool{0: false, -1e6: false, -0.1: true} {
		home := &readings.Hourly{KWh: slices.Repeat([]float32{1}, 24*40)}
		home.KWh[0] = firstKWh
		day, err := NewForecaster(set, home, nil).Predict(40)
		hour := day.Hours[3]
		for _, kWh := range []float32{hour.Expected, hour.Low, hour.Median, hour.High} {
			if err != nil || (kWh < 0) != isNegative {
				t.Errorf("after a first reading of %v kWh the forecast is %+v with error %v", firstKWh, hour, err)
			}
		}
	}
}

// countdownContext is canceled after a number of calls of Err.
type countdownContext struct {
	context.Context
	remainingCount int
}

func (c *countdownContext) Err() error {
	if c.remainingCount--; c.remainingCount < 0 {
		return context.Canceled
	}
	return nil
}

func TestTrainStopsAtEveryStep(t *testing.T) {
	input, learner := newInput(0), NewLearner(generateHome(1, synthetic.Standard))
	// Each day is built and used for one gradient, and some are evaluated by every model.
	stepCount := 2*sampleDayCount + selectionDayCount*len(input.Models.ListCandidates())
	for step := range stepCount {
		ctx := &countdownContext{context.Background(), step}
		trained, err := learner.Train(ctx, input)
		if !errors.Is(err, context.Canceled) || trained.Values != nil || ctx.remainingCount < -5 {
			t.Fatalf("canceled at step %d: error is %v, with %d values and %d later checks", step, err, len(trained.Values), -ctx.remainingCount)
		}
	}
}

func TestPredictNeedsHistory(t *testing.T) {
	if _, err := Predict(newInput(0).Models, &readings.Hourly{}, nil, 0, 2); !errors.Is(err, ErrNoHistory) {
		t.Errorf("error is %v, expected %v", err, ErrNoHistory)
	}
}

func TestErrorsMatchDefinitions(t *testing.T) {
	var day Day
	day.Hours[0], day.Hours[1] = Hour{Expected: 2, Low: 0, Median: 1, High: 3}, Hour{Expected: 2, Low: 0, Median: 1, High: 3}
	var e Errors
	e.AddDay(&day, []float32{2, 5, float32(math.NaN()), 1e6})
	actual := []float64{e.ComputeMAE(), e.ComputeRMSE(), e.ComputePinball(), e.ComputeCoverage()}
	expected := []float64{2.5, math.Sqrt(4.5), (0.2 + 0.1 + 0.5 + 1.8) / 4, 0.5}
	if !slices.EqualFunc(actual, expected, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) {
		t.Errorf("errors are %v, expected %v", actual, expected)
	}
}

func FuzzAdversarialModels(f *testing.F) {
	r, _ := models.NewRecipe(2, 1, 1000)
	home := fleet.Generate(synthetic.Home{}, 0, 45)
	for _, pattern := range []string{"\x00", "\xff\x7f", "\xff\x80\x7f", "\xc0\x7f\x01"} {
		f.Add([]byte(pattern))
	}
	f.Fuzz(func(t *testing.T, pattern []byte) {
		data := append([]byte{1, 0}, slices.Repeat(pattern, weights.ComputeEncodedSize(r)/max(len(pattern), 1))...)
		set, err := models.Decode(r, append(data, make([]byte, weights.ComputeEncodedSize(r))...)[:weights.ComputeEncodedSize(r)])
		if err != nil {
			t.Fatal(err)
		}
		values := getUpdate(t, NewLearner(home, WithSeed(1)), Input{Models: set}).Values
		days, err := Predict(set, home, nil, home.GetDayCount(), 1)
		if err != nil {
			t.Fatal(err)
		}
		for _, hour := range days[0].Hours {
			if values = append(values, hour.Expected, hour.Low, hour.High); !(hour.Low <= hour.Median && hour.Median <= hour.High) {
				t.Fatalf("quantiles are %+v", hour)
			}
		}
		if !(slices.Min(values) > -math.MaxFloat32 && slices.Max(values) < math.MaxFloat32) {
			t.Error("the update or the forecast is not finite")
		}
	})
}

// The cases must take the same time.
func BenchmarkTrain(b *testing.B) {
	for name, home := range map[string]synthetic.Home{
		"standard": {},
		"solar":    {Profile: synthetic.RooftopSolar},
		"empty":    {Defects: synthetic.Defects{IsEmpty: true}},
		"gaps":     {Defects: synthetic.Defects{GapFraction: 0.4, GapMeanHours: 6, HasOutliers: true}},
	} {
		b.Run(name, func(b *testing.B) {
			input, learner := newInput(0), NewLearner(fleet.Generate(home, 0, dayCount))
			for b.Loop() {
				input.Round++
				_, _ = learner.Train(b.Context(), input)
			}
		})
	}
}

func BenchmarkPredict(b *testing.B) {
	year := synthetic.NewFleet(1, 1, 401)
	input, home := newInput(0), year.Generate(synthetic.Home{}, 0, 400)
	for b.Loop() {
		if _, err := Predict(input.Models, home, year.GetWeather(), home.GetDayCount(), 2); err != nil {
			b.Fatal(err)
		}
	}
}

func TestSparseHistoryAlwaysGivesAnUpdate(t *testing.T) {
	home, input := generateHome(1, synthetic.HeatPump), newInput(0)
	for index := 1; index < len(home.KWh)-3*readings.HoursPerDay; index++ {
		home.KWh[index] = float32(math.NaN())
	}
	for input.Round = range 20 {
		if _, err := NewLearner(home).Train(t.Context(), input); err != nil {
			t.Errorf("round %d has error %v, expected an update", input.Round, err)
		}
	}
}
