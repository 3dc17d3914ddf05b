package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestRoundWithoutAResultIsUnknownOnlyAfterARestart(t *testing.T) {
	t.Parallel()
	for cause, endRound := range map[string]func(*clockFixture){
		"share_lifetime": func(f *clockFixture) {
			f.observed.now, f.observed.roundAge = f.observed.now.Add(2*f.taskPolicy.ShareLifetime), 2*f.taskPolicy.ShareLifetime
			f.applyTransition(new(planner).chooseTransition(f.State, &f.observed))
		},
		"it lacks 3 receipted updates": recordShardLoss,
	} {
		for _, phase := range []protocol.Phase{protocol.PhaseUpload, protocol.PhaseSeal, protocol.PhaseEndorse} {
			for _, hasRestarted := range []bool{false, true} {
				f := newClockFixture(t)
				f.remainingRoundCount = control.Unlimited
				f.runAfter(time.Second, checkInWait)
				if f.round.phase = phase; hasRestarted {
					f.restartMajority()
				}
				endRound(f)
				summary := f.getLastSummary()
				if (summary.Outcome == control.Unknown) != hasRestarted || (f.haltReason != "") != hasRestarted || !strings.Contains(summary.Reason, cause) {
					t.Errorf("%s in phase %v with hasRestarted %v: the round is %s because %s, and haltReason is %q", cause, phase, hasRestarted, summary.Outcome, summary.Reason, f.haltReason)
				}
			}
		}
	}
}

// The restored disks may predate the uploads of a published round.
func TestRoundThatARestartFindsBeforeItsUploadsIsUnknownAndSpent(t *testing.T) {
	t.Parallel()
	for cause, endRound := range map[string]func(*clockFixture){
		"retry":         func(f *clockFixture) { f.applyTransition(new(planner).chooseTransition(f.State, &f.observed)) },
		"loss of shard": recordShardLoss,
	} {
		for phase := protocol.PhaseCheckIn; phase < protocol.PhaseUpload; phase++ {
			f := newClockFixture(t)
			f.remainingRoundCount = control.Unlimited
			f.runAfter(time.Second, checkInWait)
			f.round.phase = phase
			f.restartMajority()
			f.observed.now = f.observed.now.Add(time.Minute)
			endRound(f)
			summary := f.getLastSummary()
			if summary.Outcome != control.Unknown || summary.IsCommitteeReplaced() || f.spending.UploadRoundCount != 1 || f.haltReason != "" {
				t.Errorf("%s in phase %v: the summary is %+v, the spending is %+v and haltReason is %q; expected an unknown outcome, one upload and no halt",
					cause, phase, summary, f.spending, f.haltReason)
			}
			// A meter's receipt still proves the loss.
			comparison := &control.Comparison{Round: f.bundle.Version, MissingReceiptRound: summary.Round}
			if summary.IsRetried() && !f.isBehind(comparison) {
				t.Errorf("%s in phase %v: a receipt of round %v proves no loss", cause, phase, summary.Round)
			}
		}
	}
}

func recordShardLoss(f *clockFixture) {
	f.observed.now = f.observed.now.Add(time.Minute)
	loss, err := f.prepareShardLoss(f.findShardLoss(0, &control.Comparison{MissingReceiptCount: 3}), &f.observed)
	requireNoError(err)
	requireNoError(loss.Apply(f.State, nil))
	require(len(f.losses.records) == 1 && !f.isUnrecordedReceipt("shard-0", f.history[0].Round), "the losses are %+v, expected one", f.losses.records)
}

// A planner returns its cached result in every step, also while the coordinator's replicas have not been polled.
func TestUnknownOutcomeDoesNotChangeTheCachedResult(t *testing.T) {
	s, p, now := newPhaseState(protocol.PhaseDecrypt), new(planner), time.Now()
	p.advanceClock(s, &observations{now: now})
	p.result = s.newMalformedRoundRefusal(lattice.ErrCanary)
	for _, expected := range []control.Outcome{control.Unknown, control.Unknown, control.Refused} {
		next := p.chooseTransition(s, &observations{now: now, mayHaveForgottenSteps: expected == control.Unknown})
		if summary := next.command.(*finishRound).Summary; summary.Outcome != expected || strings.Count(summary.Reason, "may have been published") > 1 {
			t.Errorf("the round is %s because %s; expected %s with one reason", summary.Outcome, summary.Reason, expected)
		}
	}
}
