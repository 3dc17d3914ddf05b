package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/replica"
	"blindcohort/internal/server/machine"
)

// clockFixture runs the planner on a state, at the time of its observations.
type clockFixture struct {
	*State
	t          *testing.T
	taskPolicy *policy.Policy
	observed   observations
}

// newClockFixture returns a paused coordinator with a queued task, at the task's start time. The draw interval is an hour.
func newClockFixture(t *testing.T) *clockFixture {
	change := newTaskChange(protocoltest.NewTask(1))
	f := &clockFixture{State: newState(identity.PublicKey{}), t: t, taskPolicy: &change.Task.Policy}
	f.taskPolicy.DrawInterval, f.observed.now = time.Hour, f.taskPolicy.GetStartTime()
	f.pending.task, f.shards, f.remainingRoundCount = change, make([][]replica.Member, 1), 0
	f.schedule, f.isScheduleChosen, f.hasVersion4Rules, f.hasVersion5Rules = control.DefaultSchedule, true, true, true
	f.schedule.RoundInterval = 0
	return f
}

// applyTransition returns what next waits for, or applies it and returns "".
func (f *clockFixture) applyTransition(next transition) (waitingFor string) {
	switch next = f.numberTransition(next, &f.observed); {
	case next.command == nil:
		return next.waitingFor
	case next.version == 0:
		requireNoError(next.command.Apply(f.State, nil))
	default:
		requireNoError((&numberedCommand{next.version}).Apply(f.State, machine.New(newDefinition(f.authority), nil).Encode(next.command)))
	}
	return ""
}

// runAfter advances the time by delay, and applies the planner's commands until it waits for expected.
func (f *clockFixture) runAfter(delay time.Duration, expected string) {
	f.t.Helper()
	f.observed.now = f.observed.now.Add(delay)
	for range 10 {
		version := f.bundle.Version
		if waitingFor := f.applyTransition(new(planner).chooseTransition(f.State, &f.observed)); strings.Contains(waitingFor, expected) {
			return
		} else if waitingFor != "" {
			f.t.Fatalf("%v waits for %q, expected %q", f.getCursor(), waitingFor, expected)
		}
		f.observed.mayHaveForgottenSteps = f.observed.mayHaveForgottenSteps && f.bundle.Version == version
	}
	f.t.Fatal("the planner keeps proposing commands")
}

// abandonRound ends the open round in the next second.
func (f *clockFixture) abandonRound() {
	finish := f.newFinish(control.Abandoned, control.OperatorReason)
	finish.ByOperator, f.observed.now = true, f.observed.now.Add(time.Second)
	require(f.applyTransition(transition{command: finish}) == "", "round %v cannot end", f.bundle.Version)
}

func (f *clockFixture) restartMajority() {
	f.observed.termStart, f.observed.mayHaveForgottenSteps, f.observed.hasComparedShard = f.observed.now, true, true
}

func (f *clockFixture) expectVersion(age time.Duration, drawIndex uint32) {
	f.t.Helper()
	if expected := protocol.NewRoundID(1, uint32(age.Seconds())*policy.DrawIndexCount+drawIndex); f.bundle.Version != expected {
		f.t.Fatalf("the version is %v, expected %v", f.bundle.Version, expected)
	}
}

func (f *clockFixture) expectDraws(expected control.DrawStatus) {
	f.t.Helper()
	var status control.Status
	if f.fillNumbering(&status, &f.observed); *status.Draws != expected {
		f.t.Errorf("the draws are %+v, expected %+v", *status.Draws, expected)
	}
}

const (
	pausedWait  = "training is paused"
	checkInWait = "meters to check in"
)

func TestEightRoundsOpenAtOnceAndThenOnePerDrawInterval(t *testing.T) {
	f := newClockFixture(t)
	f.remainingRoundCount = control.Unlimited
	f.runAfter(0, "the second of the next version")
	f.observed.now = f.observed.now.Add(time.Second)
	for drawIndex := range uint32(policy.DrawIndexCount) {
		f.runAfter(0, checkInWait)
		f.expectVersion(time.Duration(1+drawIndex)*time.Second, drawIndex)
		f.abandonRound()
	}
	f.runAfter(51*time.Second, "the next round, in 59m0s")
	f.expectDraws(control.DrawStatus{ElapsedCount: 8, RemainingCount: int(f.taskPolicy.MaxRound) - 8, NextTime: f.taskPolicy.GetStartTime().Add(time.Hour)})
	if nextRound := predictOpening(f.State, &f.observed); nextRound.OpeningDelay != 59*time.Minute {
		t.Errorf("the next-round schedule is %+v, expected the time until the next draw", nextRound)
	}
	f.runAfter(59*time.Minute, checkInWait)
	f.expectVersion(time.Hour, 7)
}

func TestTaskWithoutDrawsStillPublishesWeather(t *testing.T) {
	f := newClockFixture(t)
	f.taskPolicy.MaxRound = 10
	f.runAfter(time.Second, pausedWait)
	f.remainingRoundCount = 1
	requireNoError((&queueWeather{[]byte{1}}).Apply(f.State, nil))
	f.runAfter(10*time.Hour-time.Second, "a new task: the task permits no further round")
	f.expectVersion(10*time.Hour, 0)
	f.expectDraws(control.DrawStatus{ElapsedCount: 10})
}

func TestOnlyAStaleVersionIsRenumberedBeforeItOpens(t *testing.T) {
	for idleTime, expectedAge := range map[time.Duration]time.Duration{maxVersionAge: time.Second, maxVersionAge + time.Second: maxVersionAge + 2*time.Second} {
		f := newClockFixture(t)
		f.runAfter(time.Second, pausedWait)
		f.runAfter(idleTime, pausedWait)
		f.expectVersion(time.Second, 0)
		f.remainingRoundCount = 1
		f.runAfter(0, checkInWait)
		f.expectVersion(expectedAge, 0)
	}
}

func TestPublicationBorrowsNoFutureSecond(t *testing.T) {
	f := newClockFixture(t)
	f.runAfter(-time.Minute, "when task 1 was signed")
	f.runAfter(2*time.Minute, pausedWait)
	requireNoError((&queueWeather{[]byte{1}}).Apply(f.State, nil))
	f.runAfter(999*time.Millisecond, "the second of the next version")
	f.runAfter(-time.Minute, "just after version 1.480")
	f.observed.clock = newClockOfPeers(3, -24*time.Hour, -24*time.Hour) // the leader's clock jumps by a day
	f.runAfter(24*time.Hour+time.Minute+time.Millisecond, pausedWait)
	f.expectVersion(61*time.Second, 0)
}

func TestFirstPublicationAfterARestartPassesEveryPossibleMajority(t *testing.T) {
	f := newClockFixture(t)
	f.runAfter(time.Second, pausedWait)
	f.observed.now, f.remainingRoundCount = f.taskPolicy.GetStartTime().Add(5*time.Minute), 1
	f.restartMajority()
	f.observed.clock = newClockOfPeers(3)
	f.runAfter(0, "to report their clocks")
	f.observed.clock = newClockOfPeers(3, -time.Minute)
	f.runAfter(59*time.Second, "another majority may have reached")
	f.runAfter(2*time.Second, checkInWait)
	f.expectVersion(5*time.Minute+time.Second, 0)
}

func TestRestartOfAMajorityReplacesOnlyARoundBeforeItsUploads(t *testing.T) {
	f := newClockFixture(t)
	f.remainingRoundCount = 1
	f.runAfter(time.Second, checkInWait)
	replaced := f.bundle.Version
	f.restartMajority()
	f.runAfter(time.Second, checkInWait)
	f.expectVersion(2*time.Second, 1)
	if explanation := f.explainMissingEvidence(replaced); !f.history[0].IsRetried() || f.failureCount != 0 || !strings.Contains(explanation, "is unknown") {
		t.Errorf("the history is %+v, failureCount is %d and the explanation is %q; expected a replacement that denies no result", f.history, f.failureCount, explanation)
	}
	if next := new(planner).chooseTransition(newPhaseState(protocol.PhaseUpload), &observations{now: time.Now(), mayHaveForgottenSteps: true}); next.command != nil {
		t.Errorf("the command is %T during the uploads, expected none", next.command)
	}
}

func TestOperatorAbandonsARoundFromTheFarFuture(t *testing.T) {
	f, _ := newTrainedFixture(t)
	f.runPlanner(&observations{now: time.Now().Add(24 * time.Hour), phaseAge: time.Hour})
	requireNoError(f.AbandonRound(t.Context(), f.service.getState().bundle.Version))
	requireNoError(f.queueChange(control.TaskChange{Task: f.signTask(2)}))
	f.runPlanner(&observations{now: time.Now()})
	f.expectServedTask(2)
}

func TestNewLeaderWithAFastClockEndsNoRound(t *testing.T) {
	f := newClockFixture(t)
	f.remainingRoundCount = 1
	f.runAfter(time.Second, checkInWait)
	f.observed.clock = newClockOfPeers(3, -24*time.Hour, -24*time.Hour)
	f.runAfter(24*time.Hour+time.Second, checkInWait)
	f.expectVersion(time.Second, 0)
}

func TestWeatherOfAReleasedTaskWaitsForANewTask(t *testing.T) {
	f := newClockFixture(t)
	f.taskPolicy.IsVersion4 = true
	f.runAfter(0, pausedWait)
	requireNoError((&queueWeather{[]byte{1}}).Apply(f.State, nil))
	f.runAfter(time.Second, "a new task")
	f.expectVersion(0, 1)
}

// The first meter to return has a receipt of the first forgotten round. Others may have used all eight draws.
func TestNoDrawThatAForgottenRoundMayHaveUsedOpensAgain(t *testing.T) {
	f := newClockFixture(t)
	f.runAfter(30*time.Minute, pausedWait)
	f.observed.now = f.observed.now.Add(time.Minute)
	loss, err := f.newOwnLoss([]*control.Comparison{{Round: f.bundle.Version, MissingReceiptRound: protocol.NewRoundID(1, 8)}}, f.observed)
	requireNoError(err)
	requireNoError(loss.Apply(f.State, nil))
	f.haltReason, f.remainingRoundCount = "", 1
	f.runAfter(0, "the next round, in 29m0s")
	f.runAfter(29*time.Minute, checkInWait)
	f.expectVersion(time.Hour, 7)
}

func TestOneSlowClockBesideAnAbsentReplicaPermitsNoConsecutiveVersion(t *testing.T) {
	f := newClockFixture(t)
	f.remainingRoundCount = 1
	f.runAfter(24*time.Hour, checkInWait)
	for expected, clock := range map[protocol.RoundID]majorityClock{
		0: newClockOfPeers(3, -2*time.Hour), f.bundle.Version + 1: newClockOfPeers(3, -2*time.Hour, -2*time.Hour),
	} {
		var status control.Status
		f.observed.clock = clock
		if f.fillNumbering(&status, &f.observed); status.NextVersion != expected {
			t.Errorf("NextVersion is %v, expected %v", status.NextVersion, expected)
		}
	}
}

func TestCorrectedClocksAreNamedAndSendNoMeterToSleep(t *testing.T) {
	f := newClockFixture(t)
	f.remainingRoundCount = control.Unlimited
	f.runAfter(24*time.Hour, checkInWait)
	f.abandonRound()
	f.runAfter(-23*time.Hour, "if they were ahead then")
	if nextRound := predictOpening(f.State, &f.observed); !nextRound.IsPaused || nextRound.OpeningDelay != 0 {
		t.Errorf("the next-round schedule is %+v, expected a pause, which a new task ends at once", nextRound)
	}
	f.pending.task = &control.TaskChange{Task: *protocoltest.NewTask(2)}
	f.runAfter(time.Second, checkInWait)
}

func TestLeaderDecidesNothingBeforeItKnowsTheMajorityTime(t *testing.T) {
	state := newPhaseState(protocol.PhaseUpload)
	// The leader's own clock is past the end of the uploads, or precedes the outage of a minute.
	for _, offset := range []time.Duration{state.task.Policy.ShareLifetime / 16 * 15, -5 * time.Minute} {
		p, observed := new(planner), observations{now: time.Unix(0, state.round.openingUnixNano).Add(time.Minute + offset), clock: newClockOfPeers(3)}
		if next := p.chooseTransition(state, &observed); next.command != nil || next.waitingFor != unknownClockReason {
			t.Errorf("with an offset of %v the leader proposes %T and waits for %q, expected %q", offset, next.command, next.waitingFor, unknownClockReason)
		}
		observed.clock = newClockOfPeers(3, -offset, -offset)
		if next := p.chooseTransition(state, &observed); next.command != nil || p.clock.HoldTime < time.Minute/4 {
			t.Errorf("with an offset of %v the leader proposes %T and holds the uploads for %v, expected the hold of the outage", offset, next.command, p.clock.HoldTime)
		}
	}
}

func TestNoRoundOpensWhileTwoClocksDisagree(t *testing.T) {
	f := newClockFixture(t)
	f.runAfter(time.Second, pausedWait)
	f.remainingRoundCount, f.observed.clock = 1, newClockOfPeers(3, -2*time.Hour)
	f.runAfter(3*time.Hour, "clocks to agree")
	f.observed.clock = newClockOfPeers(3, -2*time.Hour, 0)
	f.runAfter(0, checkInWait)
}

func TestOutageLastsUntilTheLaterOfTwoClocks(t *testing.T) {
	state, p := newPhaseState(protocol.PhaseUpload), new(planner)
	p.chooseTransition(state, &observations{now: time.Unix(0, state.round.openingUnixNano).Add(time.Minute), clock: newClockOfPeers(3, -5*time.Minute)})
	if p.clock.HoldTime < time.Minute/4 {
		t.Errorf("the uploads are held for %v, expected the hold of a minute's outage", p.clock.HoldTime)
	}
}
