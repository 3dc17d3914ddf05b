package cli

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/forecasting/forecast"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/learning/optimizer"
	"blindcohort/internal/operator"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
)

// scoreModel returns the error of the shared model of state on homes of a fleet that no test trains on.
func (s offlineSession) scoreModel(state *optimizer.State) float64 {
	set, err := models.Decode(state.GetRecipe(), state.EncodeModels())
	s.requireNoError(err)
	var total forecast.Errors
	fleet := synthetic.NewFleet(99, 1, 60)
	for id := range uint32(50) {
		total.Merge(forecast.Score(set, fleet.Generate(synthetic.Home{MeterID: id, Profile: fleet.DrawProfile(id)}, 0, 60), fleet.GetWeather(), 40, 60))
	}
	return total.ComputeMAE()
}

// startFromModels returns the error of the models with which the policy starts from modelsPath, relative to untrained ones.
func (s offlineSession) startFromModels(policyPath, modelsPath string) (float64, error) {
	taskPolicy, err := policy.LoadFile(policyPath)
	s.requireNoError(err)
	change := &control.TaskChange{Task: policy.Task{Policy: taskPolicy}}
	if err := operator.LoadInitialModels(change, modelsPath); err != nil {
		return 0, err
	}
	untrained, err := models.DrawInitialWeights(taskPolicy.Recipe.Model, taskPolicy.Seed)
	s.requireNoError(err)
	return s.scoreModel(optimizer.NewState(taskPolicy.Recipe, taskPolicy.Seed, change.InitialWeights)) / s.scoreModel(optimizer.NewState(taskPolicy.Recipe, taskPolicy.Seed, untrained)), nil
}

func TestTrainWritesModelsThatSeedATask(t *testing.T) {
	s, fleet := newOfflineSession(t), synthetic.NewFleet(1, 1, 60)
	text := []byte("meter_id,timestamp,kwh\n")
	for id := range uint32(6) {
		home := fleet.Generate(synthetic.Home{MeterID: id, Profile: synthetic.Profile(id)}, 0, 60)
		for hour, kWh := range home.KWh {
			text = fmt.Appendf(text, "%d,%s,%.3f\n", id, home.Start.Add(time.Duration(hour)*time.Hour).Format(time.RFC3339), kWh)
		}
	}
	s.requireNoError(os.WriteFile("pilot.csv", text, 0o600))
	const trainCommand = "train --readings pilot.csv --time-zone UTC --parameter-count 1000 --output "
	s.expectSuccess(trainCommand+"pilot.models", "Wrote pilot.models")
	s.expectSuccess(referencePlanCommand + "--parameter-count 1000 -o small.toml")
	if ratio, err := s.startFromModels("small.toml", "pilot.models"); err != nil || ratio > 0.95 {
		t.Errorf("the initial models have %v times the error of untrained ones, error %v", ratio, err)
	}
	s.expectSuccess(referencePlanCommand + "-o standard.toml")
	if _, err := s.startFromModels("standard.toml", "pilot.models"); err == nil || !strings.Contains(err.Error(), "--parameter-count") {
		t.Errorf("error is %v for another network, expected it to name --parameter-count", err)
	}

	backup, err := operator.LoadBackup("pilot.models")
	s.requireNoError(err)
	backup.Version = 1
	s.requireNoError(os.WriteFile("cluster.backup", wire.Marshal(backup), 0o600))
	s.expectRefusal(trainCommand+"cluster.backup", "an output of `train`")
	s.expectRefusal(trainCommand+"pilot.csv", "--readings")
	s.requireNoError(os.WriteFile("pilot.csv", text[:slices.Index(text[400:], '\n')+401], 0o600))
	s.expectRefusal(trainCommand+"pilot.models", "no home has a reading after a day")
}

func TestShippedModelsSeedTheDefaultTask(t *testing.T) {
	path, err := filepath.Abs("../../pretrained/synthetic.models")
	s := newOfflineSession(t)
	s.requireNoError(err)
	s.expectSuccess(referencePlanCommand + "-o policy.toml")
	if ratio, err := s.startFromModels("policy.toml", path); err != nil || ratio > 0.85 {
		t.Errorf("the shipped models have %v times the error of untrained ones, error %v", ratio, err)
	}
}

func TestOneSlotPilotSeedsEightSlots(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	shippedPath, err := filepath.Abs("../../pretrained/synthetic.models")
	s := newClusterSession(t, "authority")
	s.requireNoError(err)
	shipped, err := operator.LoadBackup(shippedPath)
	s.requireNoError(err)
	s.requireNoError(os.WriteFile("shipped.models", wire.Marshal(shipped), 0o600))
	s.writeMeters("meters.csv", 0, 600)
	s.runCompleted("plan --fleet-size 600 --online-count 600 --slot-count 1 --output pilot.toml", "authority enroll meters.csv",
		"authority task pilot.toml --output first.bin", "operator pause", "operator add-shard", "operator task first.bin --initial-models shipped.models")
	s.waitForBackup()
	s.requireNoError(os.Rename("models.backup", "pilot.backup"))

	s.runCompleted("plan --fleet-size 600 --online-count 600 --output policy.toml", "authority task policy.toml --output second.bin")
	expectError := func(flags, expected string) {
		t.Helper()
		if err := executeQuoted(t.Context(), "blindcohort operator task second.bin --cluster cluster "+flags); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("with %q the error is %v, expected %q", flags, err, expected)
		}
	}
	expectError("--restore pilot.backup", "pass their backup to --initial-models")
	expectError("--initial-models pilot.toml", "not a valid backup")
	s.runCompleted("operator task second.bin --initial-models pilot.backup")
	var seeded *control.Backup
	for seeded == nil || seeded.Version.GetSequence() < 2 {
		s.requireNoError(os.RemoveAll("models.backup"))
		s.waitForBackup()
		seeded, err = operator.LoadBackup("models.backup")
		s.requireNoError(err)
	}
	if expected := slices.Repeat([][]float32{shipped.Optimizer.CopyMeanModel()}, 8); !slices.EqualFunc(seeded.Optimizer.CopyModels().Models, expected, slices.Equal) {
		t.Error("the second task does not start with eight copies of the pilot's model")
	}
	expectError("--initial-models models.backup", "pass it to --restore")
}

func TestPlanSignsHolidaysAndLowersThePilotsRates(t *testing.T) {
	s := newOfflineSession(t)
	s.requireNoError(os.WriteFile("holidays.csv", []byte("date\n2027-12-25\n2027-01-01\n"), 0o600))
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --holidays holidays.csv -o pilot.toml")
	taskPolicy, err := policy.LoadFile("pilot.toml")
	s.requireNoError(err)
	parameters, err := models.ParseParameters(taskPolicy.Recipe.Model)
	s.requireNoError(err)
	full, err := models.NewRecipe(1, taskPolicy.Recipe.RoundCount, 0)
	s.requireNoError(err)
	if factor := float64(taskPolicy.Recipe.SharedRate / full.SharedRate); math.Abs(factor-math.Sqrt(600*365/1e6)) > 1e-6 || fmt.Sprint(parameters.Holidays) != "[2027-01-01 2027-12-25]" {
		t.Errorf("the rate factor is %v and the holidays are %v", factor, parameters.Holidays)
	}
	s.expectRefusal(referencePlanCommand+"--model-name own --parameter-count 600 --holidays holidays.csv", "only to the built-in forecaster")
}
