package daemon

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"blindcohort/internal/meter"
	"blindcohort/internal/releasedtest"
)

func TestStatusOfReleasedDirectory(t *testing.T) {
	directory := releasedtest.First.CopyDirectory(t, "meter")
	status, err := LoadStatus(directory, time.Now())
	releasedtest.Check(t, err)
	if status.NeedsAttention || status.BundleVersion == nil || status.SpentEpsilon <= 0 || status.SpentEpsilon > *status.BudgetEpsilon ||
		len(status.LastOutcomes) != 1 || status.LastOutcomes[0].Outcome != meter.OutcomeReceipted {
		t.Errorf("status is %+v, expected a healthy meter with a receipt and part of its budget spent", status)
	}
}

func TestStatusListsLastOutcomes(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	if _, err := LoadStatus(directory, time.Now()); err == nil {
		t.Error("a missing directory has a status")
	}
	_, err := Initialize(directory, 7)
	releasedtest.Check(t, err)
	for number := range 20 {
		releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Round: fmt.Sprint("1.", number), Outcome: meter.OutcomeMissed}))
	}
	for range 3 {
		releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Time: time.Now(), Outcome: outcomeFailed, Error: "refusing the task"}))
	}
	status, err := LoadStatus(directory, time.Now())
	releasedtest.Check(t, err)
	var codes []string
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	if len(status.LastOutcomes) != maxOutcomeCount || status.LastOutcomes[0].Round != "1.11" || !status.NeedsAttention ||
		fmt.Sprint(codes) != "[no_models not_running round_failed]" {
		t.Errorf("status is %+v, expected rounds 1.11 to 1.19, one failure and three problems", status)
	}
	releasedtest.Check(t, saveOutcome(directory, RoundOutcome{Round: "1.20", Outcome: meter.OutcomeTaskExpired}))
	if status, err = LoadStatus(directory, time.Now()); err != nil || status.Problems[2].Code != "task_expired" {
		t.Errorf("status is %+v with error %v, expected task_expired in place of round_failed", status, err)
	}
}
