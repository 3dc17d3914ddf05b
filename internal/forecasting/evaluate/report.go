package evaluate

import (
	"fmt"

	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/learning/optimizer"
)

const reportVersion = 1

// The keys of [Report.Methods].
const (
	MethodYesterday          = "yesterday"
	MethodMean7Days          = "mean_7_days"
	MethodLocalOnly          = "local_only"
	MethodShared             = "shared"
	MethodSharedPrivate      = "shared_private"
	MethodSharedFineTuned    = "shared_private_fine_tuned"
	MethodOracle             = "oracle"
	MethodClustered          = "clustered"
	MethodClusteredPrivate   = "clustered_private"
	MethodClusteredFineTuned = "clustered_private_fine_tuned"
)

var methodOrder = []string{
	MethodYesterday, MethodMean7Days, MethodLocalOnly,
	MethodShared, MethodSharedPrivate, MethodSharedFineTuned,
	MethodOracle, MethodClustered, MethodClusteredPrivate, MethodClusteredFineTuned,
}

// Report is the result of [Run]. Errors are in kWh per hour and home, and are means over the seeds.
type Report struct {
	Version int    `json:"version"`
	Dataset string `json:"dataset"`
	Options
	NoiseMultiplier float64 `json:"noise_multiplier"`
	// NoiseScaling says how the homes were scaled up to a round of the deployment.
	NoiseScaling string `json:"noise_scaling"`
	// RateFactor is the factor by which the learning rates were lowered for a small data set.
	RateFactor float64 `json:"rate_factor"`

	FoldCount int `json:"fold_count"`
	// TrainingHomeCount is that of one fold; TestHomeCount is that of all folds.
	TrainingHomeCount int    `json:"training_home_count"`
	TestHomeCount     int    `json:"test_home_count"`
	FirstTestDate     string `json:"first_test_date"`
	TestDayCount      int    `json:"test_day_count"`
	WeatherDayCount   int    `json:"weather_day_count"` // among the test days
	// FineTunedFraction is the fraction of forecasts for which the home had enough days to fine-tune. At 0,
	// the fine-tuned methods equal the others.
	FineTunedFraction float64 `json:"fine_tuned_fraction"`
	// UntrainedEpsilons lists the budgets of the sweep at which some training released nothing.
	UntrainedEpsilons []float64 `json:"untrained_epsilons,omitempty"`

	Errors
	// Slots and Rounds describe the clustered_private models of the first fold and seed.
	Slots  []SlotProfile `json:"slots"`
	Rounds []RoundResult `json:"rounds"`
	// Seeds holds the errors with each seed.
	Seeds []Errors `json:"seeds"`
}

// Errors is the errors of all methods and cases. Every one of them is measured on the same hours.
type Errors struct {
	Methods   map[string]Result `json:"methods"`
	Epsilons  []EpsilonResult   `json:"epsilons"`
	NewMeters []NewMeterResult  `json:"new_meters"`
}

// Result is the errors of one method.
type Result struct {
	// MAE scores the median; RMSE scores the expected value.
	MAE  float64 `json:"mae"`
	RMSE float64 `json:"rmse"`
	// FleetMAPE and FleetBias score the hourly sum of the expected values over all homes, as
	// fractions of the mean absolute hourly sum.
	FleetMAPE float64 `json:"fleet_mape"`
	FleetBias float64 `json:"fleet_bias"`
	// Pinball and Coverage score the 10% and 90% quantiles.
	Pinball   float64 `json:"pinball"`
	Coverage  float64 `json:"coverage"`
	HourCount int     `json:"hour_count"`
	// Groups has one entry per true group, if those are known.
	Groups []GroupResult `json:"groups,omitempty"`
}

// GroupResult is one method's errors on the homes of one true group.
type GroupResult struct {
	Name    string  `json:"name"`
	MAE     float64 `json:"mae"`
	Pinball float64 `json:"pinball"`
}

// Pair compares the private shared model with the private clustered models.
type Pair struct {
	SharedMAE    float64 `json:"shared_private_mae"`
	ClusteredMAE float64 `json:"clustered_private_mae"`
}

// ComputeGain returns the fraction of the shared model's error that grouping removes.
func (p Pair) ComputeGain() float64 { return computeGain(p.SharedMAE, p.ClusteredMAE) }

// EpsilonResult is the errors at one privacy budget.
type EpsilonResult struct {
	Epsilon float64 `json:"epsilon"`
	Pair
}

// NewMeterResult is the errors of meters with a short history.
type NewMeterResult struct {
	HistoryDayCount int `json:"history_day_count"`
	Pair
}

// SlotProfile describes the homes that select one slot. It is computed from their plaintext
// readings; a deployment has no such figure.
type SlotProfile struct {
	HomeCount int                           `json:"home_count"`
	MeanKWh   [readings.HoursPerDay]float64 `json:"mean_kwh"`
}

// RoundResult is what the operator sees of one round.
type RoundResult struct {
	Round uint32                  `json:"round"`
	Slots []optimizer.SlotMetrics `json:"slots"`
}

func newReport(d *Dataset, o Options) *Report {
	rosterSizes := o.computeRosterSizes()
	r := &Report{
		Version:           reportVersion,
		Dataset:           d.name,
		Options:           o,
		NoiseMultiplier:   o.computeNoiseMultiplier(o.Epsilon),
		RateFactor:        d.folds[0].computeRateFactor(),
		FoldCount:         len(d.folds),
		TrainingHomeCount: d.folds[0].countTrainingHomes(),
		FirstTestDate:     d.firstTestDate.String(),
		TestDayCount:      d.countTestDays(),
		WeatherDayCount:   d.countWeatherDays(),
		Errors:            Errors{Methods: map[string]Result{}},
	}
	for _, f := range d.folds {
		r.TestHomeCount += f.countScoredHomes()
	}
	r.NoiseScaling = fmt.Sprintf("In each round %d homes train. Their sums and counts are scaled up to the meters that are online and have "+
		"privacy budget (%d in the first round, %d in the last); then the noise of that many meters is added and the release threshold applied.",
		min(o.SampleCount, r.TrainingHomeCount, o.OnlineCount), rosterSizes[0], rosterSizes[len(rosterSizes)-1])
	return r
}

func computeGain(baseline, value float64) float64 {
	if baseline == 0 {
		return 0
	}
	return 1 - value/baseline
}
