package coordinator

import (
	"io"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/policy"
)

func TestSilentCommitteeIsReplacedWithBackoff(t *testing.T) {
	s := newPhaseState(protocol.PhaseReview)
	for _, expected := range []float64{15, 30, 60, 120} {
		round := s.round
		next, actual := findCommand(s, 0, func(float64, *observations) {})
		checkClosingTime(t, actual, expected)
		expectVerdict(t, s, next, 0)
		opening, delay := findCommand(s, 0, func(float64, *observations) {})
		if _, ok := opening.(*openRound); !ok || delay != 0 || s.failureCount != 0 {
			t.Fatalf("%+v follows after %g s and %d failures, expected the next round at once and no failure", opening, delay, s.failureCount)
		}
		s.round = round
	}
}

func TestSilenceCountsFromTheEndOfTraining(t *testing.T) {
	const trainingTime = time.Minute
	for name, restartAge := range map[string]time.Duration{"no restart": time.Hour, "the shard restarts, and the leader changes": time.Second} {
		s, p, start, entryCount := newPhaseState(protocol.PhaseReview), new(planner), time.Now(), 0
		age := time.Duration(0)
		for ; age < 10*trainingTime; age += pollInterval {
			observed := &observations{now: start.Add(age), hasComparedShard: true}
			if age < restartAge {
				observed.shards.trainingRemainder = max(trainingTime-age, 0)
			} else if age == restartAge {
				p = new(planner)
			}
			next := p.chooseTransition(s, observed).command
			if _, isReplacement := next.(*replaceCommittee); isReplacement {
				break
			} else if next != nil {
				expectVerdict(t, s, next, 0)
				entryCount++
			}
		}
		if expected := trainingTime + memberSilenceTimeout; (age-expected).Abs() > 2*pollInterval || entryCount > 1 {
			t.Errorf("%s: the committee is replaced after %v and %d log entries, expected %v and at most one", name, age, entryCount, expected)
		}
	}
}

func TestActiveCommitteeIsKept(t *testing.T) {
	for name, observe := range map[string]func(float64, *observations){
		"one long request": func(_ float64, observed *observations) { observed.members.openRequestCount = 1 },
		"rare requests":    func(seconds float64, observed *observations) { observed.members.requestCount = int(seconds / 14) },
	} {
		if next, seconds := findCommand(newPhaseState(protocol.PhaseReview), 0, observe); next != nil {
			t.Errorf("%s: the command is %+v after %g s, expected none", name, next, seconds)
		}
	}
}

func (f *relayFixture) expectOpenRequestCount(expected int) {
	f.t.Helper()
	var status control.ReplicaStatus
	if f.service.FillStatus(&status); status.OpenMemberRequestCount != expected {
		f.t.Errorf("%d requests count as open, expected %d", status.OpenMemberRequestCount, expected)
	}
}

func TestBlockedTransfersDoNotKeepTheCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRelayFixture(t)
		stalled := f.newRequest(protocol.KindReview, make([]byte, 32))
		reader, writer := io.Pipe()
		defer func() { _ = writer.Close() }()
		stalled.Body = io.NopCloser(io.MultiReader(io.LimitReader(stalled.Body, int64(protocol.EnvelopeSize)), reader))
		go f.serveRequest(stalled)
		f.startUnreadRequest(f.newInboxRequest())
		f.expectOpenRequestCount(2)
		time.Sleep(2 * time.Second)
		f.expectOpenRequestCount(0)
	})
}

// slowWriter accepts 50 KB per second.
type slowWriter struct{ *httptest.ResponseRecorder }

func (slowWriter) Write(data []byte) (int, error) {
	time.Sleep(time.Duration(len(data)) * time.Second / 50_000)
	return len(data), nil
}

func TestSlowTransferKeepsTheCommittee(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRelayFixture(t)
		go f.mux.ServeHTTP(slowWriter{httptest.NewRecorder()}, f.newInboxRequest())
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			f.expectOpenRequestCount(1)
		}
		time.Sleep(time.Hour)
		f.expectOpenRequestCount(0)
	})
}

// The dealer has cheated the members that could sign in its place. It withholds its signature, and keeps a request open.
func TestRequestsOfADisputedDealerDoNotKeepTheCommittee(t *testing.T) {
	s := newPhaseState(protocol.PhaseCertify)
	s.round.committee.Tickets = make([]protocol.Ticket, lattice.CommitteeSize)
	s.round.dealings, s.round.disputes = []protocol.Dealing{{Deal: protocol.Deal{DealerIndex: 7}}}, []dispute{{MemberIndex: 99, DealerIndex: 8}}
	keepRequestOpen := func(_ float64, observed *observations) { observed.members.openRequestCount = 1 }
	if next, seconds := findCommand(s, 0, keepRequestOpen); next != nil {
		t.Errorf("the command is %+v after %g s, expected none while only a discarded deal is disputed", next, seconds)
	}
	s.round.disputes[0].DealerIndex = 7
	next, seconds := findCommand(s, 0, keepRequestOpen)
	if _, ok := next.(*replaceCommittee); !ok {
		t.Fatalf("the command is %+v, expected a replacement", next)
	}
	checkClosingTime(t, seconds, memberSilenceTimeout.Seconds())
}

func TestCommitteeThatDoesNotConfirmIsReplaced(t *testing.T) {
	s := newPhaseState(protocol.PhaseCertify)
	s.round.signatures = make([]protocol.MemberSignature, policy.Quorum)
	next, seconds := findCommand(s, 0, func(float64, *observations) {})
	if replacement, ok := next.(*replaceCommittee); !ok || !strings.Contains(replacement.Summary.Reason, "confirm the certificate (0 of 20)") {
		t.Fatalf("the command is %+v, expected a replacement for a lack of confirmations", next)
	}
	checkClosingTime(t, seconds, memberSilenceTimeout.Seconds())
}

func TestCommitteeIsNotReplacedOnceUploadsAreOpen(t *testing.T) {
	s := newPhaseState(protocol.PhaseCertify)
	next, _ := findCommand(s, 0, func(float64, *observations) {})
	s.round.phase = protocol.PhaseUpload
	expectVerdict(t, s, next, protocol.Conflict)
}

func TestDefaultScheduleReplacesOnlyTheReleasedOne(t *testing.T) {
	custom := releasedSchedule
	custom.RoundInterval++
	for name, test := range map[string]struct {
		previous command
		expected control.Schedule
	}{
		"no operator's schedule":             {&setRemainingRoundCount{}, control.DefaultSchedule},
		"a schedule from before the upgrade": {&setSchedule{custom}, custom},
		"the released values, chosen again":  {&chooseSchedule{Schedule: releasedSchedule}, releasedSchedule},
	} {
		s := newState([32]byte{})
		next := new(planner).chooseTransition(s, new(observations)).command
		expectVerdict(t, s, test.previous, 0)
		expectVerdict(t, s, next, 0)
		if s.schedule != test.expected || s.hasReleasedDefaults() {
			t.Errorf("%s: the schedule is %+v, expected %+v", name, s.schedule, test.expected)
		}
	}
}
