package overview

import (
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestTimedOutRoundIsNoEvidenceOfLowTurnout(t *testing.T) {
	status := newIdleStatus(t)
	status.History = []control.RoundSummary{newPublishedRound(1, 0.5), {
		Round: protocol.NewRoundID(2, 2), Outcome: control.Abandoned, Reason: "it timed out after 1h0m0s, waiting for a leader and a majority of replicas in shard-0",
	}}
	if text, expected := mustNewReport(t, status).DescribeTurnout(), "The latest roster had 10000"; !strings.HasPrefix(text, expected) {
		t.Errorf("the turnout is %q, expected %q", text, expected)
	}
}

func TestHaltedTrainingOpensNoRound(t *testing.T) {
	status := newIdleStatus(t)
	status.RemainingRoundCount, status.HaltReason = control.Unlimited, "three rounds had no result"
	if text := mustNewReport(t, status).DescribeRemainingRounds(); !strings.HasPrefix(text, "no round opens") {
		t.Errorf("the allowance of halted training is %q, expected that no round opens", text)
	}
}

func TestHaltedTaskWithoutStepsNeedsANewTask(t *testing.T) {
	status := newIdleStatus(t)
	status.Step, status.HaltReason = 9, "lost state"
	if text := mustNewReport(t, status).DescribeRemainingRounds(); !strings.Contains(text, "publishes a new task and resumes training") {
		t.Errorf("the allowance is %q, expected it to require both a new task and a resumption", text)
	}
}

func TestTrendNamesEveryRoundThatItCompares(t *testing.T) {
	status := newIdleStatus(t)
	status.History = []control.RoundSummary{newPublishedRound(1, 0.5), newPublishedRound(2, 0.5), newPublishedRound(3, 0.4), newPublishedRound(4, 0.2)}
	trend := mustNewReport(t, status).Training.DescribeTrend()
	if expected := "from the mean of steps 1 to 2 to that of steps 3 to 4"; !strings.Contains(trend, "40.0%") || !strings.Contains(trend, expected) {
		t.Errorf("the trend is %q, expected 40.0%% %s", trend, expected)
	}
}

func TestServerOfEarlierReleaseNeedsNoBootstrap(t *testing.T) {
	_, beforeVersion3 := protocol.ParseRefusal(404, []byte("404 page not found"))
	for _, failure := range []string{beforeVersion3, protocol.RefusePath("/v200/status").Error()} {
		remedies := ListRemedies([]control.MemberStatus{{Error: failure}, {Error: failure}})
		if len(remedies) != 1 || !strings.Contains(remedies[0], "earlier release") {
			t.Errorf("the remedies for %q are %q, expected one that names the earlier release", failure, remedies)
		}
	}
}
