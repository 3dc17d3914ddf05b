package simulate

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/identity"
)

func planScenario(text []byte) (*simulation, error) {
	s, err := newSimulation(Options{ScenarioText: text})
	if err != nil {
		return nil, err
	}
	terms, err := s.plan.derivePolicy(s.scenario.Seed, identity.PublicKey{}, nil)
	if err == nil {
		_, _, err = chooseShape(s.scenario, &terms)
	}
	return s, err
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
		s, err := planScenario(text)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for _, schedule := range s.plan.schedules {
			if err := schedule.Validate(); err != nil {
				t.Errorf("%s: %v", path, err)
			}
		}
	}
}

func TestCheckInWaitsForABurst(t *testing.T) {
	s, err := planScenario([]byte("online_count = 1000\nround_count = 2\nbursts = [{ round = 2, fraction = 0.1, at_s = 20 }]"))
	if err != nil {
		t.Fatal(err)
	}
	if first, second := s.plan.schedules[0].CheckInMinimum, s.plan.schedules[1].CheckInMinimum; first > time.Second || second < 20*time.Second {
		t.Errorf("check-in stays open for %v and %v, expected a moment and 20 s", first, second)
	}
}

func TestImpossibleScenariosAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"online_count = 100": "about 95 meters",
		"online_count = 1000\nround_count = 2\npolicy = { max_participations = 1 }": "about 0 meters with privacy budget",
		"online_count = 600\nshard_count = 20":                                      "shard_count is 20",
	} {
		if _, err := planScenario([]byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected %q", text, err, expected)
		}
	}
}
