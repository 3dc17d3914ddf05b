package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func newSampledFixture(t *testing.T) *clockFixture {
	f := newClockFixture(t)
	f.taskPolicy.SampleFraction, f.taskPolicy.DrawInterval = 0.1, 5*time.Minute
	f.runAfter(time.Second, pausedWait)
	return f
}

func TestSampledRoundOpensOnlyWhileItsSampleIsAwake(t *testing.T) {
	f := newSampledFixture(t)
	f.observed.now, f.remainingRoundCount = f.observed.now.Add(199*time.Second), control.Unlimited
	f.runAfter(0, "the next round, in 1m40s")
	f.runAfter(100*time.Second, checkInWait)
	f.expectVersion(5*time.Minute, 0)
	f.abandonRound()
	f.runAfter(0, "the next round, in 4m59s")
}

func TestTaskAfterASampledOneWaitsForTheRefresh(t *testing.T) {
	f := newSampledFixture(t)
	publishTask := func(sequence uint32, expected string) {
		next := protocoltest.NewTask(sequence)
		next.Policy.SigningUnixNano = f.taskPolicy.SigningUnixNano
		f.pending.task, f.remainingRoundCount = newTaskChange(next), control.Unlimited
		f.runAfter(time.Minute, expected)
	}
	publishTask(2, "the next round, in 1h0m0s: the meters of a sampled task")
	publishTask(3, "the next round, in 1h0m0s") // the meters of task 1 are still asleep
	restored := newState(f.authority)
	requireNoError(wire.Unmarshal(wire.Marshal(f.State), restored))
	f.State = restored
	f.runAfter(59*time.Minute, "the next round, in 1m0s")
	f.runAfter(time.Minute, checkInWait)
	f.abandonRound()
	publishTask(4, checkInWait)
}

func TestRebuiltClusterWaitsForTheRefreshOfASampledFleet(t *testing.T) {
	backup := new(control.Backup)
	requireNoError(wire.Unmarshal(wire.Marshal(newSampledFixture(t).newBackup()), backup))
	for _, test := range []struct {
		sampleFraction float64
		backup         *control.Backup
		expected       string
	}{{0.1, nil, "take an hour"}, {0, backup, "take an hour"}, {0, nil, checkInWait}} {
		f := newClockFixture(t)
		f.hasVersion6Rules, f.remainingRoundCount, f.pending.task.Backup, f.taskPolicy.Sequence = true, control.Unlimited, test.backup, 2
		if test.sampleFraction > 0 {
			f.taskPolicy.SampleFraction, f.taskPolicy.DrawInterval = test.sampleFraction, 5*time.Minute
		}
		f.runAfter(time.Second, test.expected)
	}
}
