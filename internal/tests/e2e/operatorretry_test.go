package e2e_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/tests/clustertest"
)

// TestRetriedOperatorRequestsTakeEffectOnce repeats requests as a client does whose response was lost.
func TestRetriedOperatorRequestsTakeEffectOnce(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx, resuming := s.NewContext(), s.WithNewRequestID()
	resume := func() { s.Check(control.Retry(ctx, func() error { return resuming.AllowRounds(ctx, 1) })) }
	resume()
	round := s.WaitForOpening(ctx, 0)
	if resume(); s.getReport().RemainingRoundCount != 0 {
		t.Error("the retry of `resume --rounds 1` has allowed a second round")
	}
	for range 2 {
		s.Check(control.Retry(ctx, func() error { return s.AbandonRound(ctx, round) }))
	}
	s.WaitForSummary(ctx, round)
	s.expectSuccess("operator abandon", "is abandoned: step 1 of task 1")
	if report := s.getReport(); len(report.History) != 1 {
		t.Errorf("the history is %+v, expected one round", report.History)
	}
}

func TestStatusPrintsRemedyWhenOneReplicaIsGoneAndAnotherHasRebooted(t *testing.T) {
	t.Parallel()
	s := newOperatorShell(t, clustertest.Options{})
	ctx := s.NewContext()
	for _, groupIndex := range []int{1, 0} {
		rebooted, gone := s.Layout.Groups[groupIndex][0], s.Layout.Groups[groupIndex][2]
		s.StopServer(gone)
		s.StopServer(rebooted)
		s.Check(os.RemoveAll(rebooted.WitnessDirectory))
		s.StartServer(rebooted)
		s.Check(control.Retry(ctx, func() error {
			output, _ := s.execute("status --timeout 1s") // it fails while the coordinator has no leader
			expected := "Replica 1 of " + gone.Group + " has rebooted and cannot serve until replica 3 at " + gone.PeerListenAddress
			if !strings.Contains(output, expected) || !strings.Contains(output, "on an empty data_directory, without --bootstrap") {
				return fmt.Errorf("expected %q in:\n%s", expected, output)
			}
			return nil
		}))

		s.Check(os.RemoveAll(gone.DataDirectory))
		s.StartServer(gone)
		s.expectSuccess("operator wait", "Every replica is serving")
	}
	if losses := s.getReport().StateLosses; len(losses) > 0 {
		t.Errorf("the remedy was taken for the losses %+v", losses)
	}
}
