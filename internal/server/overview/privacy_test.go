package overview

import (
	"math"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/privacy"
)

func TestPrivacyBoundCountsRoundsThatMayHaveUploads(t *testing.T) {
	for name, test := range map[string]struct {
		phase                   string
		finishedCount, expected int
	}{
		"before any upload":           {"certify", 0, 0},
		"the open round":              {"upload", 0, 1},
		"finished rounds":             {"idle", 2, 2},
		"more rounds than the budget": {"decrypt", 355, 300},
	} {
		status := newIdleStatus(t)
		status.Phase, status.Spending.UploadRoundCount = test.phase, test.finishedCount
		bound := mustNewReport(t, status).Privacy
		isWholeBudget := math.Abs(bound.MaxEpsilonSpent-status.Policy.Epsilon) < 0.01
		if bound.MaxUploadCount != test.expected || (bound.MaxEpsilonSpent == 0) != (test.expected == 0) || isWholeBudget != (test.expected == 300) {
			t.Errorf("%s: bound is %+v, expected %d uploads", name, bound, test.expected)
		}
	}
}

func TestNewTaskDoesNotPresentSpentBudgetsAsFresh(t *testing.T) {
	status := newIdleStatus(t)
	status.Spending.EarlierRho = status.Policy.ComputeBudget()
	report := mustNewReport(t, status)
	if spent := *report.Privacy.MaxEpochEpsilonSpent; math.Abs(spent-status.Policy.Epsilon) > 0.01 || !strings.Contains(strings.Join(report.Warnings, ""), "--reset-privacy-budget") {
		t.Errorf("the spent epsilon is %v with warnings %q, expected the whole budget and its remedy", spent, report.Warnings)
	}
}

// An unknown task may have had a larger budget than the current one.
func TestUnknownTasksLeaveTheEpochWithoutABound(t *testing.T) {
	status := newIdleStatus(t)
	status.Spending = control.Spending{EarlierRho: status.Policy.ComputeBudget(), HasUnknownTasks: true}
	report := mustNewReport(t, status)
	if text := report.DescribeSpending(); report.Privacy.MaxEpochEpsilonSpent != nil || !strings.Contains(text, "may have spent its whole budget") {
		t.Errorf("the bound is %+v with the text %q, expected none for the epoch", report.Privacy, text)
	}
}

// The epsilon is 0 after a reset, although earlier tasks have spent the previous budget.
func TestSpendingAfterAResetDoesNotClaimAllEarlierTasks(t *testing.T) {
	status := newIdleStatus(t)
	status.Policy.BudgetEpoch = 2
	if text, expected := mustNewReport(t, status).DescribeSpending(), "epsilon 0.00 of 4 and has 300 of 300 uploads left."; !strings.HasSuffix(text, expected) {
		t.Errorf("the text is %q, expected %q", text, expected)
	}
}

func TestRemainingUploadsCountEarlierTasks(t *testing.T) {
	for _, test := range []struct {
		earlierCount, taskCount, expectedCount int
		expectedCause                          string
	}{{0, 0, 300, "probably offline"}, {200, 1, 99, "probably offline"}, {299, 1, 0, "Budgets may have run out"}, {299, 50, 0, "Budgets may have run out"}} {
		status := newIdleStatus(t)
		status.Phase, status.PhaseSeconds = "check_in", 30
		status.Spending = control.Spending{EarlierRho: float64(test.earlierCount) * status.Policy.ComputeParticipationCost(), UploadRoundCount: test.taskCount}
		report := mustNewReport(t, status)
		if count, text := report.Privacy.MinRemainingUploadCount, report.DescribeTurnout(); count != test.expectedCount || !strings.Contains(text, test.expectedCause) {
			t.Errorf("%+v: %d uploads are left, and the turnout is %q", test, count, text)
		}
	}
}

// A rollback of all disks leaves no record of the rounds that it forgets.
func TestPrivacyBoundFollowsFromTheClockAndNotFromRecords(t *testing.T) {
	for name, test := range map[string]struct {
		budgetEpoch   uint32
		taskAge       time.Duration
		expectedCount int
	}{
		"new task":              {2, time.Minute, policy.DrawIndexCount + 1},
		"after 20 intervals":    {2, 20*time.Hour + time.Minute, policy.DrawIndexCount + 21},
		"after an earlier task": {1, time.Minute, 300},
	} {
		status := newIdleStatus(t)
		taskPolicy := status.Policy
		status.EarlierBudgetRho = taskPolicy.ComputeBudget()
		taskPolicy.BudgetEpoch, taskPolicy.MaxRound, taskPolicy.DrawInterval, taskPolicy.SigningUnixNano = test.budgetEpoch, 1000, time.Hour, time.Now().Add(-test.taskAge).UnixNano()
		expected := privacy.ComputeEpsilon(float64(test.expectedCount)*taskPolicy.ComputeParticipationCost(), taskPolicy.Delta)
		if actual := mustNewReport(t, status).Privacy; math.Abs(*actual.EpsilonBound-expected) > 0.01 || *actual.MaxEpochEpsilonSpent != 0 {
			t.Errorf("%s: the privacy figures are %+v, expected the bound %v and no recorded spending", name, actual, expected)
		}
	}
}

func TestPrivacyBoundCoversTheBudgetsOfEarlierTasks(t *testing.T) {
	status := newIdleStatus(t)
	status.Policy.BudgetEpoch = 1
	if report := mustNewReport(t, status); report.Privacy.EpsilonBound != nil || !strings.Contains(report.DescribePrivacyBound(), "does not know") {
		t.Errorf("the bound is %q, expected none after an unknown task", report.DescribePrivacyBound())
	}
	status.EarlierBudgetRho = 4 * status.Policy.ComputeBudget()
	if actual, expected := *mustNewReport(t, status).Privacy.EpsilonBound, privacy.ComputeEpsilon(status.EarlierBudgetRho, status.Policy.Delta); actual != expected {
		t.Errorf("EpsilonBound is %v, expected the earlier budget of %v", actual, expected)
	}
}

func TestRaisedBudgetPromisesNoUploadAfterUnknownTasks(t *testing.T) {
	status := newIdleStatus(t)
	status.Spending = control.Spending{EarlierRho: status.Policy.ComputeBudget() / 2, HasUnknownTasks: true}
	if count := mustNewReport(t, status).Privacy.MinRemainingUploadCount; count != 0 {
		t.Errorf("MinRemainingUploadCount is %d, expected 0", count)
	}
}

func TestReservedUploadsAreNotLeftForTraining(t *testing.T) {
	status := newIdleStatus(t)
	status.Spending.UploadRoundCount, status.ReservedUploadCount = status.Policy.MaxParticipations-2, 2
	report := mustNewReport(t, status)
	if text := report.DescribeSpending(); !strings.Contains(text, "has 0 of 300 uploads left for training, besides 2") || !strings.Contains(report.explainAbsentMeters(), "run out") {
		t.Errorf("the texts are %q and %q, expected spent budgets", text, report.explainAbsentMeters())
	}
}

func TestCompleteTrainingAdvisesNoBudgetReset(t *testing.T) {
	status := newIdleStatus(t)
	status.Spending.EarlierRho, status.Step = status.Policy.ComputeBudget(), uint32(status.Policy.Recipe.RoundCount)+1
	if warnings := mustNewReport(t, status).Warnings; strings.Contains(strings.Join(warnings, ""), "--reset-privacy-budget") {
		t.Errorf("the warnings are %q, expected no reset of the budgets", warnings)
	}
}
