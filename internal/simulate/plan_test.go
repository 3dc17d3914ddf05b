package simulate

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/simulate/scenario"
)

func planScenario(text []byte) (*scenario.Scenario, policy.Policy, error) {
	s, err := scenario.Parse(text)
	if err != nil {
		return nil, policy.Policy{}, err
	}
	shardCount, _, err := chooseShape(s)
	if err != nil {
		return nil, policy.Policy{}, err
	}
	taskPolicy, err := derivePolicy(s, shardCount, identity.PublicKey{}, nil)
	return s, taskPolicy, err
}

func TestEveryIncludedScenarioHasAPlan(t *testing.T) {
	paths, err := filepath.Glob("../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		s, _, err := planScenario(text)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for round := 1; round <= s.RoundCount; round++ {
			schedule := newSchedule(s, round)
			if err := schedule.Validate(); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestServersAreToldNothingAboutTheTraffic(t *testing.T) {
	const fleet = "enrolled_count = 300_000\nonline_count = 40_000\n"
	_, expected, err := planScenario([]byte(fleet))
	if err != nil {
		t.Fatal(err)
	}
	s, taskPolicy, err := planScenario([]byte(fleet + `
bursts = [{ round = 1, fraction = 0.1, at_s = 20 }]
links = [{ uplink_kbit_s = 50, rtt_ms = 900 }]
churn = { dropout_fraction = 0.1 }
faults = [{ round = 1, phase = "model_fetch", action = "kill", target = "meters", fraction = 0.05, duration_s = 5000 }]`))
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(taskPolicy, expected) {
		t.Errorf("policy is %+v, expected that of a healthy fleet, %+v", taskPolicy, expected)
	}
	schedule := newSchedule(s, 1)
	if schedule.RoundInterval = control.DefaultSchedule.RoundInterval; schedule != control.DefaultSchedule {
		t.Errorf("schedule is %+v, expected the default", schedule)
	}
}

func TestImpossibleScenariosAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"online_count = 100": "no safe policy fits 100 online meters",
		"online_count = 1000\nround_count = 2\npolicy = { max_participations = 1 }": "only 0 of 1000 online meters have privacy budget",
		"online_count = 600\nshard_count = 20":                                      "has 20 shards",
	} {
		if _, _, err := planScenario([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}

func TestShortDrawIntervalKeepsTheDefaultStolenKeyBound(t *testing.T) {
	for name, maxInterval := range map[string]time.Duration{"small": time.Second, "field": 5 * time.Minute} {
		text, readErr := os.ReadFile("../../scenarios/" + name + ".toml")
		s, taskPolicy, err := planScenario(text)
		if err = errors.Join(readErr, err, taskPolicy.Validate()); err != nil {
			t.Fatal(err)
		}
		sized, err := sizeFleet(s, slices.Min(s.OnlineCount), taskPolicy.MaxRosterSize, 1)
		if err != nil {
			t.Fatal(err)
		}
		if expected := sized.Policy.MinRosterSize / 100; taskPolicy.StolenKeyBound != expected || taskPolicy.DrawInterval > maxInterval {
			t.Errorf("%s: stolen_key_bound is %d and draw_interval is %v, expected %d and at most %v", name, taskPolicy.StolenKeyBound, taskPolicy.DrawInterval, expected, maxInterval)
		}
	}
}

func TestMinimumRosterAllowsForSlowLinks(t *testing.T) {
	for slowLink, expected := range map[string]int{
		"downlink_kbit_s = 1000":                           8000,
		"downlink_kbit_s = 1":                              5600,
		"meters_per_segment = 500, segment_kbit_s = 100.0": 5600,
	} {
		_, taskPolicy, err := planScenario([]byte("online_count = 10000\nlinks = [{ share = 0.7 }, { share = 0.3, " + slowLink + " }]"))
		if err != nil || taskPolicy.MinRosterSize != expected {
			t.Errorf("%s: min_roster_size is %d, expected %d; the error is %v", slowLink, taskPolicy.MinRosterSize, expected, err)
		}
	}
}
