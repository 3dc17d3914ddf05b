package evaluate

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/readings"
	"blindcohort/internal/forecasting/weather"
)

func newPilotHomes(count int) (homes []readings.Hourly) {
	for index := range count {
		homes = append(homes, *generateHome(index).Home)
	}
	return homes
}

func newQuickOptions() Options {
	options := NewOptions()
	options.RoundCount, options.SweepEpsilons, options.SeedCount = 10, nil, 1
	return options
}

func TestPilotSeparatesHomesAndDays(t *testing.T) {
	homes := newPilotHomes(10)
	homes[0].Start = homes[0].Start.AddDate(30, 0, 0) // a wrong clock
	d, err := NewPilot("pilot", homes, nil)
	if err != nil {
		t.Fatal(err)
	}
	testCount := 0
	for _, f := range d.folds {
		testCount += len(f.test)
		for _, participant := range f.training {
			isTested := slices.ContainsFunc(f.test, func(test TestHome) bool { return test.Home.MeterID == participant.Home.MeterID })
			if end := weather.ConvertToDate(participant.Home.GetDate(participant.Home.GetDayCount())); isTested || end > d.firstTestDate {
				t.Errorf("home %s is trained on until %s; it is also tested: %v", participant.Home.MeterID, end, isTested)
			}
		}
	}
	if testCount != 9 || d.countTestDays() != fleet.GetDayCount()/4 {
		t.Errorf("%d homes are tested on %d days", testCount, d.countTestDays())
	}
}

func TestPilotErrorsNameCause(t *testing.T) {
	short := newPilotHomes(3)
	for index := range short {
		short[index].KWh = short[index].KWh[:5*24]
	}
	_, fewHomes := NewPilot("pilot", newPilotHomes(2), nil)
	_, fewDays := NewPilot("pilot", short, nil)
	_, oldWeather := NewPilot("pilot", newPilotHomes(3), fleet.GetWeather().TruncateAfter(weather.ConvertToDate(fleet.GetDate(5))))
	for expected, err := range map[string]error{"2 homes": fewHomes, "5 days": fewDays, "none of the test days": oldWeather} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestValidateNamesOption(t *testing.T) {
	for expected, corrupt := range map[string]func(*Options){
		"budgets run out after round": func(o *Options) { o.RoundCount = 1000 },
		"epsilon is NaN":              func(o *Options) { o.SweepEpsilons = []float64{math.NaN()} },
		"delta is 0":                  func(o *Options) { o.Delta = 0 },
		"online_count is 40000":       func(o *Options) { o.FleetSize = 1000 },
		"sample_count is 0":           func(o *Options) { o.SampleCount = 0 },
		"seed_count is 0":             func(o *Options) { o.SeedCount = 0 },
		"slot_count is 0":             func(o *Options) { o.SlotCount = 0 },
	} {
		options := NewOptions()
		corrupt(&options)
		if err := options.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestRosterShrinksWithBudgets(t *testing.T) {
	options := Options{RoundCount: 4, FleetSize: 2000, OnlineCount: 1000, MaxParticipations: 2}
	if sizes := options.computeRosterSizes(); !slices.Equal(sizes, []int{1000, 1000, 750, 500}) {
		t.Errorf("roster sizes are %v", sizes)
	}
}

func TestBaselineErrorsMatchDefinitions(t *testing.T) {
	homes := newPilotHomes(3)
	for _, home := range homes {
		for index := range home.KWh {
			home.KWh[index] = float32(index / 24) // a day's load is its index
		}
	}
	d, err := NewPilot("pilot", homes, nil)
	if err != nil {
		t.Fatal(err)
	}
	const meanLoad = 58.5 // of the test days 51 to 66
	for dayCount, lag := range map[int]float64{1: 1, 7: 4} {
		result, err := d.scoreMethod(t.Context(), newAverageMethod(dayCount))
		if err != nil || result.MAE != lag || result.RMSE != lag || math.Abs(result.FleetBias+lag/meanLoad) > 1e-9 || result.FleetMAPE != -result.FleetBias {
			t.Errorf("mean of %d days: result is %+v, error %v", dayCount, result, err)
		}
	}
}

func TestRunWritesAllReports(t *testing.T) {
	d, err := NewSynthetic(t.Context(), 1, 20, 4)
	if err != nil {
		t.Fatal(err)
	}
	d.name = "<script>"
	options := newQuickOptions()
	options.SweepEpsilons = []float64{1, options.Epsilon}
	report, err := Run(t.Context(), d, options)
	if err != nil {
		t.Fatal(err)
	}
	var text, page bytes.Buffer
	encoded, err := json.Marshal(report)
	if err != nil || report.WriteText(&text) != nil || report.WriteHTML(&page) != nil {
		t.Fatalf("writing a report failed: %v", err)
	}
	for _, name := range methodOrder {
		if result := report.Methods[name]; result.MAE <= 0 || result.HourCount != 4*maxTestDayCount*24 {
			t.Errorf("%s: result is %+v", name, result)
		}
		if !bytes.Contains(encoded, []byte(`"`+name+`":{"mae":`)) || !strings.Contains(text.String(), name+" ") || !strings.Contains(page.String(), ">"+name+"<") {
			t.Errorf("a report lacks %s", name)
		}
	}
	for _, forbidden := range []string{"<script", "NaN", "ZgotmplZ", "http"} {
		if strings.Contains(page.String(), forbidden) {
			t.Errorf("the page contains %q", forbidden)
		}
	}
	if len(report.Epsilons) != 2 || len(report.Rounds) != options.RoundCount {
		t.Errorf("report has %d epsilons and %d rounds", len(report.Epsilons), len(report.Rounds))
	}
}

func TestGroupsBeatWeeklyMeanOnRealHomes(t *testing.T) {
	dataDirectory := os.Getenv("BLINDCOHORT_DATA_DIRECTORY")
	if dataDirectory == "" || testing.Short() {
		t.Skip("needs BLINDCOHORT_DATA_DIRECTORY and no -short")
	}
	for _, name := range []string{"london", "swiss"} {
		directory := filepath.Join(dataDirectory, name)
		file, err := readings.Load(filepath.Join(directory, "readings.csv.gz"), readings.Options{})
		if err != nil {
			t.Fatal(err)
		}
		series, err := weather.Load(filepath.Join(directory, "weather.csv.gz"), file.GetHourly()[0].Start.Location())
		if err != nil {
			t.Fatal(err)
		}
		d, err := NewPilot(name, file.GetHourly(), series)
		if err != nil {
			t.Fatal(err)
		}
		options := newQuickOptions()
		var sets []*models.Set
		for _, f := range d.folds {
			training, err := options.newTraining(d, f, variant{slotCount: options.SlotCount, epsilon: options.Epsilon}, nil)
			if err != nil {
				t.Fatal(err)
			}
			set, err := Train(t.Context(), training)
			if err != nil {
				t.Fatal(err)
			}
			sets = append(sets, set)
		}
		actual, modelErr := d.scoreMethod(t.Context(), newModelMethod(sets, series, false))
		baseline, baselineErr := d.scoreMethod(t.Context(), newAverageMethod(7))
		if err := errors.Join(modelErr, baselineErr); err != nil || actual.MAE >= baseline.MAE {
			t.Errorf("%s: MAE is %v, that of the 7-day mean is %v; error %v", name, actual.MAE, baseline.MAE, err)
		}
	}
}
