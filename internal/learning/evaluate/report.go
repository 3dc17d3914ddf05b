package evaluate

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/readings"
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

// Report is the result of [Run]. Errors are in kWh per hour and home.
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

	Methods   map[string]Result `json:"methods"`
	Epsilons  []EpsilonResult   `json:"epsilons"`
	NewMeters []NewMeterResult  `json:"new_meters"`
	// Slots and Rounds describe the first fold's clustered_private models.
	Slots  []SlotProfile `json:"slots"`
	Rounds []RoundResult `json:"rounds"`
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
		TrainingHomeCount: len(d.folds[0].training),
		FirstTestDate:     d.firstTestDate.String(),
		TestDayCount:      d.countTestDays(),
		WeatherDayCount:   d.countWeatherDays(),
		Methods:           map[string]Result{},
	}
	for _, f := range d.folds {
		r.TestHomeCount += len(f.test)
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

// table is a titled grid of text, for the terminal and the HTML report alike.
type table struct {
	Title  string
	Header []string
	Rows   [][]string
}

func formatKWh(value float64) string        { return fmt.Sprintf("%.4f", value) }
func formatPercent(value float64) string    { return fmt.Sprintf("%.1f%%", 100*value) }
func formatDifference(value float64) string { return fmt.Sprintf("%+.1f%%", 100*value) }

// listMethods returns the names in r.Methods, in the order of the table.
func (r *Report) listMethods() (names []string) {
	for _, name := range methodOrder {
		if _, ok := r.Methods[name]; ok {
			names = append(names, name)
		}
	}
	return names
}

func (r *Report) buildTables() []table {
	methods := table{Title: "Day-ahead error (kWh per hour)", Header: []string{"method", "mae", "rmse", "fleet_mape", "fleet_bias", "pinball", "coverage"}}
	for _, name := range r.listMethods() {
		m := r.Methods[name]
		pinball, coverage := formatKWh(m.Pinball), formatPercent(m.Coverage)
		if name == MethodYesterday || name == MethodMean7Days {
			pinball, coverage = "-", "-" // these have no quantiles
		}
		methods.Rows = append(methods.Rows, []string{name, formatKWh(m.MAE), formatKWh(m.RMSE), formatPercent(m.FleetMAPE), formatDifference(m.FleetBias), pinball, coverage})
	}

	gains := table{Title: "Where grouping helps (mae)", Header: []string{"case", MethodSharedPrivate, MethodClusteredPrivate, "gain"}}
	addGain := func(name string, p Pair) {
		gains.Rows = append(gains.Rows, []string{name, formatKWh(p.SharedMAE), formatKWh(p.ClusteredMAE), formatDifference(p.ComputeGain())})
	}
	for _, result := range r.Epsilons {
		addGain(fmt.Sprintf("epsilon %v", result.Epsilon), result.Pair)
	}
	addGain("fine-tuned", Pair{r.Methods[MethodSharedFineTuned].MAE, r.Methods[MethodClusteredFineTuned].MAE})
	for _, result := range r.NewMeters {
		addGain(fmt.Sprintf("%d-day history", result.HistoryDayCount), result.Pair)
	}
	for index, group := range r.Methods[MethodSharedPrivate].Groups {
		addGain(group.Name, Pair{group.MAE, r.Methods[MethodClusteredPrivate].Groups[index].MAE})
	}
	return []table{methods, gains}
}

// summarize states the result in a few sentences.
func (r *Report) summarize() []string {
	compare := func(name, baseline string) string {
		gain := computeGain(r.Methods[baseline].MAE, r.Methods[name].MAE)
		if gain < 0 {
			return formatPercent(-gain) + " above"
		}
		return formatPercent(gain) + " below"
	}
	return []string{
		fmt.Sprintf("At epsilon %v the error of the %d blind group models is %s the 7-day mean's, and %s that of the same models without noise.",
			r.Epsilon, r.SlotCount, compare(MethodClusteredPrivate, MethodMean7Days), compare(MethodClusteredPrivate, MethodClustered)),
		fmt.Sprintf("It is %s the private shared model's, or %s when meters fine-tune both.",
			compare(MethodClusteredPrivate, MethodSharedPrivate), compare(MethodClusteredFineTuned, MethodSharedFineTuned)),
	}
}

// describeMethod states what was measured.
func (r *Report) describeMethod() []string {
	return []string{
		fmt.Sprintf("Tested on %d homes and %d days from %s (%d with weather); no model was trained on its test homes or on these days.",
			r.TestHomeCount, r.TestDayCount, r.FirstTestDate, r.WeatherDayCount),
		fmt.Sprintf("Trained for %d rounds on %d homes, at %.2f times the recipe's learning rates; epsilon %v, delta %v, noise multiplier %.2f.",
			r.RoundCount, r.TrainingHomeCount, r.RateFactor, r.Epsilon, r.Delta, r.NoiseMultiplier),
		r.NoiseScaling,
	}
}

// WriteText writes the report's tables and summary for a terminal.
func (r *Report) WriteText(w io.Writer) error {
	lines := r.describeMethod()
	for _, t := range r.buildTables() {
		lines = append(lines, "", t.Title, strings.Join(t.Header, "\t"))
		for _, row := range t.Rows {
			lines = append(lines, strings.Join(row, "\t"))
		}
	}
	lines = append(append(lines, ""), r.summarize()...)
	aligned := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintln(aligned, strings.Join(lines, "\n")); err != nil {
		return err
	}
	return aligned.Flush()
}
