package cli

import (
	"encoding/json"
	"fmt"
	"strings"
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

func TestPlanSamplesALargeFleet(t *testing.T) {
	output := newOfflineSession(t).expectSuccess("plan --fleet-size 3000000 --online-count 1000000 --round-size 40000", "probability 0.04", "32000 to 60000 meters", "3 of 8 cores")
	if strings.Contains(output, "Warning") {
		t.Errorf("the plan has a warning:\n%s", output)
	}
}

func TestPlanLastsForItsDays(t *testing.T) {
	s := newOfflineSession(t)
	s.expectSuccess(referencePlanCommand+"--days 365", "one per 3h0m0s, for 365 days", "0.658 rounds a day", "day 49 for a home that is always online, and on day 365 for")
	s.expectSuccess(referencePlanCommand+"--days 2", "one per 3m0s, for 2 days", "120 rounds a day")
	s.expectSuccess("plan --fleet-size 600 --online-count 600 --slot-count 1 --profile-years 3", "for 1098 days")
}

func TestPlanAcceptsTheParameterCountThatItStates(t *testing.T) {
	s := newOfflineSession(t)
	for _, command := range []string{referencePlanCommand, referencePlanCommand + "--model-name own "} {
		var limit int
		_, err := s.execute(command + "--parameter-count 100000")
		_, statement, _ := strings.Cut(fmt.Sprint(err), "allow at most")
		_, err = fmt.Sscanf(statement, "%d", &limit)
		s.requireNoError(err)
		s.expectSuccess(fmt.Sprint(command, "--parameter-count ", limit))
		s.expectRefusal(fmt.Sprint(command, "--parameter-count ", limit+1), fmt.Sprint("at most ", limit))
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
		"--epsilon 0":                 "--epsilon is 0",
		"--epsilon NaN":               "epsilon is NaN",
		"--delta 0.1":                 "delta is 0.1",
		"--stolen-key-bound 5000":     "lower it to",
		"--eligible-fraction 0.001":   "make more meters eligible",
		"--round-count 1000":          "a lower round_count",
		"--round-size 40001":          "round_size is 40001",
		"--days -1":                   "days is -1",
		"--days 1 --draw-interval 1h": "permit only 32 rounds",
		"--days 365 --max-round 960":  "lasts for less than 365 days",
		"--slot-count 1000":           "slot_count is 1000",
	} {
		s.expectRefusal(referencePlanCommand+"-o policy.toml "+flags, expected)
	}
}
