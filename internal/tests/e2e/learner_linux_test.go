package e2e_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/meter"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/tests/clustertest"
	"blindcohort/learner"
)

// Meters whose learners fail must upload and be charged like the one with the Python example.
func TestOwnModelTrainsWithPythonLearner(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	programPath := clustertest.BuildProgram(t)
	s := newOperatorShell(t, clustertest.Options{EditRequest: func(request *policy.Request) {
		if request.Sequence == 2 {
			request.MinRosterSize, request.MinUploadFraction = request.MinRosterSize+3, 1
			request.Recipe, _ = recipe.New(recipe.Model{Name: "weekly", WeightCount: 8}, 2, 8)
		}
	}})
	ctx, addresses := s.NewContext(), s.Layout.ListPublicAddresses()
	examples, err := filepath.Abs("../../../examples/python")
	s.Check(err)
	publication := "operator task --timeout 5m --discard-models " + s.writeFile(wire.Marshal(s.SignTask(2)))
	s.expectFailure(publication, "needs --initial-weights")
	s.expectSuccess(publication + " --initial-weights " + filepath.Join(examples, "weights.json"))
	s.WaitForTask(ctx, 2)

	homes := []struct {
		*gateway
		flags                   []string
		problemCodes, errorText string
	}{
		{flags: []string{"--learner", fmt.Sprintf("python3 '%s/learner.py'", examples), "--training-time", "10s"}},
		{flags: []string{"--learner", "sleep 1000"}, problemCodes: "training_failed", errorText: "raise --training-time"},
		{flags: []string{"--learner", "false"}, problemCodes: "training_failed"},
		{problemCodes: "misconfigured"},
	}
	for index := range homes {
		g := enrollGateway(t, programPath, s.Authority, identity.MeterID(gatewayMeterID+index))
		g.writeReadings(30*24, time.Hour)
		g.startMeter(addresses, append(homes[index].flags, "--rounds", "1")...)
		homes[index].gateway = g
	}
	for _, home := range homes {
		home.waitUntil(ctx, "the first bundle", func() bool { return home.readFile("meter-state/bundle") != "" })
	}
	for _, home := range s.Homes { // the default gradient is below the noise
		home.Config.Learner = learner.Func(func(context.Context, learner.Input) (learner.Update, error) {
			return learner.NewUpdate(0, slices.Repeat([]float32{0.3}, 8), 0.5), nil
		})
	}
	round := s.OpenRound(ctx)
	waitForHomes := s.StartHomes(ctx)
	summary := s.WaitForSummary(ctx, round)
	if waitForHomes(); summary.Outcome != control.Published || summary.ReceiptCount != len(s.Homes)+3 {
		t.Fatalf("summary is %+v, expected a published round with the receipt of each meter that has a learner", summary)
	}

	var charge float64
	for _, home := range homes {
		home.checkError(home.process.Wait())
		status, codes := home.getStatus(ctx)
		charge = max(charge, status.SpentEpsilon)
		expectedOutcome, expectedCharge := meter.OutcomeReceipted, charge
		if home.flags == nil {
			expectedOutcome, expectedCharge = meter.OutcomeMisconfigured, 0
		}
		if codes != home.problemCodes || !strings.Contains(fmt.Sprint(status.Problems), home.errorText) ||
			status.LastOutcomes[0].Outcome != expectedOutcome || status.SpentEpsilon != expectedCharge || charge == 0 {
			t.Errorf("%q: status is %+v, expected the problems %q, the outcome %s and epsilon %v", home.flags, status, home.problemCodes, expectedOutcome, expectedCharge)
		}
	}

	directory := t.TempDir()
	s.expectSuccess("export --timeout 5m --output "+directory, "slot-0.json")
	var result struct {
		Weights []float32
		Models  [][]float32
	}
	s.Check(json.Unmarshal(s.readFile(directory, "slot-0.json"), &result))
	s.Check(json.Unmarshal([]byte(homes[0].readFile("meter-state/models.json")), &result))
	// Most homes report a positive gradient for every weight.
	if len(result.Weights) != 8 || slices.Max(result.Weights) > -0.001 || !slices.Equal(result.Weights, result.Models[0]) {
		t.Errorf("the export has %v and the meter %v, expected the same 8 trained weights", result.Weights, result.Models)
	}
}
