package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func chooseCommand(s *State, roundAge time.Duration) command {
	s.isScheduleChosen = true
	return new(planner).chooseTransition(s, &observations{now: time.Now(), roundAge: roundAge, hasComparedShard: true}).command
}

func checkExpiry(t *testing.T, next command, expected bool) {
	t.Helper()
	finish, ok := next.(*finishRound)
	if isExpired := ok && finish.Summary.Outcome == control.Abandoned && strings.Contains(finish.Summary.Reason, "share_lifetime"); isExpired != expected {
		t.Errorf("the next command is %+v, expected the round to be abandoned at its share lifetime: %v", next, expected)
	}
}

func TestShareLifetimeBoundsTheRoundTimeout(t *testing.T) {
	s := newReviewState()
	s.task, s.schedule.RoundTimeout = protocoltest.NewTask(1), 24*time.Hour
	for roundAge, expected := range map[time.Duration]bool{policy.DefaultShareLifetime - time.Second: false, policy.DefaultShareLifetime: true} {
		next := chooseCommand(s, roundAge)
		checkExpiry(t, next, expected)
	}
}

// All replicas restart from a snapshot, so the new leader's own age of the round is zero.
func TestOutageBeyondTheShareLifetimeAbandonsTheRound(t *testing.T) {
	for outage, expected := range map[time.Duration]bool{policy.DefaultShareLifetime - time.Minute: false, policy.DefaultShareLifetime: true} {
		s := newReviewState()
		s.task, s.round.phase, s.round.committee = protocoltest.NewTask(1), protocol.PhaseCertify, nil
		next := chooseCommand(s, 0)
		opening, ok := next.(*recordOpeningTime)
		if !ok {
			t.Fatalf("the next command is %+v, expected the opening time", next)
		}
		opening.UnixNano -= int64(outage)
		requireNoError(opening.Apply(s, nil))
		restored := newState(s.authority)
		requireNoError(wire.Unmarshal(wire.Marshal(s), restored))
		next = chooseCommand(restored, 0)
		checkExpiry(t, next, expected)
	}
}

func TestNoRoundOpensWhoseWindowsOutlastItsKey(t *testing.T) {
	s := newReviewState()
	s.task = protocoltest.NewTask(1)
	if blockingReason := s.findLifetimeBlockingReason(); blockingReason != "" {
		t.Errorf("the default schedule waits for %s", blockingReason)
	}
	if s.schedule.UploadWindow = policy.DefaultShareLifetime; !strings.Contains(s.findLifetimeBlockingReason(), "share_lifetime of 2h0m0s") {
		t.Errorf("an upload window of %v waits for %q, expected the share lifetime", s.schedule.UploadWindow, s.findLifetimeBlockingReason())
	}
}

// The leader may have returned with old disks, from a round that it has published since.
func TestNoRoundEndsBeforeAShardIsCompared(t *testing.T) {
	for name, roundAge := range map[string]time.Duration{"timeout": control.DefaultSchedule.RoundTimeout + 1, "expiry": policy.DefaultShareLifetime} {
		s := newPhaseState(protocol.PhaseEndorse)
		s.round.clock.TimeoutAge = min(roundAge, control.DefaultSchedule.RoundTimeout+1)
		observed := &observations{now: time.Now().Add(time.Second), roundAge: roundAge, mayHaveForgottenSteps: true}
		if next := new(planner).chooseTransition(s, observed); s.numberTransition(next, observed).command != nil || !next.needsShardCheck {
			t.Errorf("%s: the transition is %+v, expected only a check of the shards", name, next)
		}
		if _, ok := chooseCommand(s, roundAge).(*finishRound); !ok {
			t.Errorf("%s: the round does not end after the check", name)
		}
	}
}
