package authority

import (
	"errors"
	"testing"

	"blindcohort/internal/tests/releasedtest"
)

// This test passes only while its bug shows.
func TestKnownIssueCopyShrinksThePolicyBelowAnUnknownEnrollment(t *testing.T) {
	original, larger := newRegistry(t), newLargerPolicy()
	mustSucceed(original.Enroll(newRequests(0, populationLimit)))
	mustSucceed(original.StartTask(larger, TaskOptions{}))
	older := openCopy(t, original)
	credential := mustSucceed(original.Enroll(newRequests(populationLimit, 1)))[0]
	if _, err := original.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}); !errors.Is(err, ErrPopulationTooLarge) {
		t.Fatalf("the original's error is %v, expected %v", err, ErrPopulationTooLarge)
	}
	task := mustSucceed(older.StartTask(newPolicy(4, 1e-7), TaskOptions{Budget: BudgetRaise}))
	releasedtest.Check(t, task.CheckEnrollment(&credential))
}
