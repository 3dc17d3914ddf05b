package overview

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
)

func TestWrongClocksAreNamedEvenWithoutATask(t *testing.T) {
	t.Parallel()
	status := &control.Status{Time: time.Now().Add(-2 * time.Hour), Groups: []control.GroupStatus{{IsAvailable: true, Replicas: []control.MemberStatus{
		{ClockOffsetSeconds: 2}, {ReplicaStatus: control.ReplicaStatus{Group: "shard-0", ID: 2}, ClockOffsetSeconds: -3000},
	}}}}
	warnings := mustNewReport(t, status).Warnings
	if len(warnings) != 2 || !strings.Contains(warnings[0], "replica 2 of shard-0 is 50m0s behind") || !strings.Contains(warnings[1], "this machine's clock is 2h0m") {
		t.Errorf("the warnings are %q, expected one for replica 2 and one for this machine", warnings)
	}
}

func TestStateFollowsTheDraws(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		draws        control.DrawStatus
		idleSeconds  float64
		expected     State
		expectedText string
		hasWarning   bool
	}{
		"waiting":   {control.DrawStatus{RemainingCount: 8, NextTime: time.Unix(1e9, 0)}, 600, StateRunning, "until 2001-09-09 01:46:40 UTC", false},
		"too few":   {control.DrawStatus{RemainingCount: 7}, 0, StateRunning, "7 of", true},
		"exhausted": {control.DrawStatus{}, 0, StateBlocked, "need a new task", true},
	} {
		status := newIdleStatus(t)
		status.Draws, status.IdleSeconds = &test.draws, test.idleSeconds
		report := mustNewReport(t, status)
		if text := report.DescribeDraws(); report.State != test.expected || !strings.Contains(text, test.expectedText) || len(report.Warnings) > 0 != test.hasWarning {
			t.Errorf("%s: the state is %q, with the draws %q and the warnings %q", name, report.State, text, report.Warnings)
		}
	}
}

func TestHaltedTaskWithoutDrawsNeedsANewTask(t *testing.T) {
	t.Parallel()
	for remainingCount := range 2 {
		status := newIdleStatus(t)
		status.Draws, status.HaltReason = &control.DrawStatus{RemainingCount: remainingCount}, "lost state"
		if text := mustNewReport(t, status).DescribeRemainingRounds(); strings.Contains(text, "publishes a new task") != (remainingCount == 0) {
			t.Errorf("the allowance is %q with %d draws left, expected it to require a new task only without any", text, remainingCount)
		}
	}
}
