package cli

import (
	"encoding/json"
	"testing"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/policy/sizing"
)

const referencePlanCommand = "plan --fleet-size 300000 --online-count 40000 "

func TestPlanPrintsTheEstimates(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess(referencePlanCommand, "15.64 guaranteed", "a noised count of 457", "capture", "KB per round", "3 of 8 cores", "and 0.012 if 30% do")
	s.expectSuccess("plan --fleet-size 450 --online-count 450", "Warning: an average group")
	if files := s.readAllFiles(); len(files) > 0 {
		t.Errorf("plan wrote %d files without --output", len(files))
	}
}

func TestPlanWritesThePolicyThatItReports(t *testing.T) {
	s := newOfflineSession(t)
	var report sizing.Report
	output := s.expectSuccess(referencePlanCommand + "--epsilon 2 --stolen-key-bound 0 --json -o policy.toml")
	s.requireNoError(json.Unmarshal([]byte(output), &report))
	written, err := policy.LoadFile("policy.toml")
	s.requireNoError(err)
	if written != report.Policy || written.Epsilon != 2 || written.StolenKeyBound != 0 {
		t.Errorf("wrote %+v and reported %+v", written, report.Policy)
	}
	s.expectRefusal(referencePlanCommand+"-o policy.toml", "already exists")
}

func TestPlanExplainsRefusals(t *testing.T) {
	s := newOfflineSession(t)
	s.expectRefusal("plan --fleet-size 300000", "--online-count are required")
	for flags, expected := range map[string]string{
		"--epsilon 0":               "--epsilon is 0",
		"--epsilon NaN":             "epsilon is NaN",
		"--delta 0.1":               "delta is 0.1",
		"--stolen-key-bound 5000":   "lower it to",
		"--eligible-fraction 0.001": "make more meters eligible",
		"--round-count 1000":        "a lower round_count",
		"--slot-count 1000":         "slot_count is 1000",
	} {
		s.expectRefusal(referencePlanCommand+"-o policy.toml "+flags, expected)
	}
}
