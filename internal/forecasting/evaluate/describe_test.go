package evaluate

import (
	"bytes"
	"errors"
	"math"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/models"
)

// runShortPilot evaluates homes with too few days to fine-tune, and returns the report and its text and page.
func runShortPilot(t *testing.T, options Options) (*Report, string) {
	homes := newPilotHomes(6)
	for index := range homes {
		homes[index].KWh = homes[index].KWh[:18*24]
	}
	d, err := NewPilot("pilot", homes, nil)
	if err != nil {
		t.Fatal(err)
	}
	report, err := Run(t.Context(), d, options)
	if err != nil {
		t.Fatal(err)
	}
	var output bytes.Buffer
	if err := errors.Join(report.WriteText(&output), report.WriteHTML(&output)); err != nil {
		t.Fatal(err)
	}
	return report, output.String()
}

func TestReportStatesOnlyWhatWasMeasured(t *testing.T) {
	options := newQuickOptions()
	options.SlotCount = 1
	_, output := runShortPilot(t, options)
	for _, forbidden := range []string{"fine_tuned", "when meters fine-tune", "1 blind group models", "Where grouping helps"} {
		if strings.Contains(output, forbidden) {
			t.Errorf("the report contains %q", forbidden)
		}
	}
	if !strings.Contains(output, "fine-tuning was not measured") {
		t.Errorf("the report does not say that no home fine-tuned:\n%s", output)
	}
}

func TestReportAveragesSeedsAndNamesBestMethod(t *testing.T) {
	options := newQuickOptions()
	options.SeedCount = 2
	report, output := runShortPilot(t, options)
	first, second := report.Seeds[0].Methods[MethodClusteredPrivate].MAE, report.Seeds[1].Methods[MethodClusteredPrivate].MAE
	if mean := report.Methods[MethodClusteredPrivate].MAE; first == second || math.Abs(mean-(first+second)/2) > 1e-12 {
		t.Errorf("the seeds have the errors %v and %v and the mean %v, expected two different errors and their mean", first, second, mean)
	}
	best := MethodYesterday
	for _, name := range report.listMethods() {
		if report.Methods[name].MAE < report.Methods[best].MAE {
			best = name
		}
	}
	for _, expected := range []string{"The best method is " + best + ",", formatKWh(min(first, second)) + " to " + formatKWh(max(first, second)), "<dt>pinball</dt>"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the report lacks %q", expected)
		}
	}
}

func TestNoiseGainIsExplainedBySeedRanges(t *testing.T) {
	for expected, privateMAEs := range map[string][]float64{"": {1.3, 1.4}, "may be chance": {0.9, 1.1}, "with every seed": {0.8, 0.9}} {
		var reports []*Report
		for index, mae := range privateMAEs {
			baseline := Result{MAE: 1 + 0.2*float64(index)}
			reports = append(reports, &Report{Options: Options{SeedCount: 2}, Errors: Errors{
				Methods: map[string]Result{MethodShared: baseline, MethodClustered: baseline}, Epsilons: []EpsilonResult{{1, Pair{mae, 2}}},
			}})
		}
		if note := averageReports(reports).describeNoiseGain(); !strings.Contains(note, expected) || (note == "") != (expected == "") {
			t.Errorf("errors %v have the note %q, expected %q", privateMAEs, note, expected)
		}
	}
}

func TestShortHistoriesAreScoredOnSameHours(t *testing.T) {
	homes := newPilotHomes(3)
	for index := range 4 * 24 { // a gap in the test days
		homes[0].KWh[55*24+index] = float32(math.NaN())
	}
	d, err := NewPilot("pilot", homes, nil)
	training, recipeErr := models.NewRecipe(1, 1, 0)
	if err := errors.Join(err, recipeErr); err != nil {
		t.Fatal(err)
	}
	set, _ := models.NewUntrainedSet(training, NewSeed(1))
	m := newModelMethod([]*models.Set{set, set, set}, nil, false)
	full, err := d.scoreMethod(t.Context(), m)
	if err != nil {
		t.Fatal(err)
	}
	for _, dayCount := range newMeterDayCounts {
		if result, err := d.scoreMethod(t.Context(), limitHistory(m, dayCount)); err != nil || result.HourCount != full.HourCount {
			t.Errorf("a history of %d days is scored on %d hours with error %v, expected %d", dayCount, result.HourCount, err, full.HourCount)
		}
	}
}
