package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

// runPlanner commits a new leader's commands until it waits.
func (f *operatorFixture) runPlanner(observed *observations) {
	for range 10 {
		next := new(planner).chooseTransition(f.service.getState(), observed)
		if next.command == nil {
			return
		}
		if next = f.service.getState().numberTransition(next, f.service.getState().observeNextSecond(*observed)); next.command == nil {
			return
		}
		requireNoError(f.service.machine.Apply(f.service.encodeNumbered(next.command, next.version)))
	}
	f.t.Fatal("the planner keeps proposing commands")
}

// The phase's age is always 0, as it is after a restart or a publication.
func TestRoundIntervalSurvivesWeatherAndRestarts(t *testing.T) {
	for name, firstClockOffset := range map[string]time.Duration{"equal clocks": 0, "the first leader's clock is ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			f, _ := newTrainedFixture(t)
			endTime, interval := time.Now(), control.DefaultSchedule.RoundInterval
			f.runPlanner(&observations{now: endTime.Add(firstClockOffset)})
			for step := range 6 {
				elapsed := interval * time.Duration(step) / 5
				requireNoError(f.applyCommand(&queueWeather{[]byte{byte(step)}}))
				requireNoError(f.service.machine.Restore(f.service.machine.Snapshot()))
				f.runPlanner(&observations{now: endTime.Add(elapsed)})
				if phase := f.service.getState().round.phase; (phase == protocol.PhaseCheckIn) != (elapsed == interval) {
					t.Fatalf("the phase is %v after %v of the interval %v", phase, elapsed, interval)
				}
			}
		})
	}
}

func TestRoundIntervalFollowsTheMajorityTime(t *testing.T) {
	f, _ := newTrainedFixture(t)
	endTime, interval := time.Now(), control.DefaultSchedule.RoundInterval
	f.runPlanner(&observations{now: endTime})
	f.runPlanner(&observations{now: endTime.Add(interval), clock: newClockOfPeers(3, -interval, -interval)})
	if phase := f.service.getState().round.phase; phase != protocol.PhaseIdle {
		t.Errorf("a leader whose clock is %v ahead has started the phase %v at once", interval, phase)
	}
}
