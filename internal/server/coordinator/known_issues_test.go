package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// Each of these tests passes only while its bug shows.

func TestKnownIssueNewLeaderCannotAbandonWithoutAShard(t *testing.T) {
	f, s := newOperatorFixture(t), newPhaseState(protocol.PhaseUpload)
	requireNoError(f.service.machine.Read(func(state *State) error { *state = *s; return nil }))
	f.service.driver.Load().hasComparedShard.Store(false)
	if err := f.AbandonRound(t.Context(), s.bundle.Version); err == nil || !strings.Contains(err.Error(), firstComparison) {
		t.Errorf("the error is %v, expected the known refusal", err)
	}
}

func TestKnownIssueFirstRoundOpensWithoutForgottenMeters(t *testing.T) {
	seen := &observations{now: time.Now(), phaseAge: 24 * time.Hour, shards: shardTotals{lastStartTime: time.Now().Add(-time.Minute)}}
	next := new(planner).chooseTransition(newIdleState(1), seen).command
	if _, ok := next.(*openRound); !ok {
		t.Errorf("the command is %T, expected the known opening without any waiting meter", next)
	}
}

func TestKnownIssueDealThatCheatsMembersBeyondTheReviewTimeoutIsKept(t *testing.T) {
	const lostCount = 30
	s := reviewWithCheatedMembers(t, 6*time.Minute)
	if shareCount := s.round.countMembers(hasAccepted) - lostCount; s.round.phase != protocol.PhaseCertify || shareCount >= lattice.AgreementQuorum {
		t.Errorf("the phase is %v, and %d shares survive %d losses; expected the known certification with too few", s.round.phase, shareCount, lostCount)
	}
}

// All other meters have their receipts after 5 s. A replica cannot tell the 1.6% from meters with weak uplinks.
func TestKnownIssueSlowStolenMetersHoldUploadsOpen(t *testing.T) {
	const stolenCount = 16
	s := newPhaseState(protocol.PhaseUpload)
	next, seconds := findCommand(s, 0, func(seconds float64, seen *observations) {
		seen.shards = shardTotals{receiptCount: countArrivals(seconds, 5, fleetSize-stolenCount), activeUploadCount: stolenCount}
	})
	if _, ok := next.(*closeUpload); !ok {
		t.Fatalf("the command is %T, expected the uploads to close", next)
	}
	checkClosingTime(t, seconds, s.schedule.UploadWindow.Seconds())
}
