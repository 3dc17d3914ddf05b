package simulate_test

import "testing"

func TestMixtureLearnsWithoutTheForecaster(t *testing.T) {
	t.Parallel()
	s := newShell(t, `
learner = "linear_mixture"
online_count = 700
slot_count = 2
parameter_count = 10
shard_count = 1
assignment = "fixed"
groups = [{ profile = "standard", share = 0.9 }, { profile = "night_shift", share = 0.1 }]
pass = { min_receipt_fraction = 0.9, required_release_count = 500, min_purity = 1.0 }`)
	s.checkError(s.startCommand("simulate scenario.toml --report report.json")())
	if mae := s.readReport().ForecastMAE; !(mae.Oracle < mae.Shared && mae.Shared < mae.System && mae.System < mae.Untrained) {
		t.Errorf("the errors are %+v, expected one step from the untrained models toward the baselines", mae)
	}
}
