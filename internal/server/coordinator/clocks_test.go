package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol/control"
)

func newClockSample(now time.Time, offset time.Duration) clockSample {
	return clockSample{now.Round(0).Add(offset), now, now}
}

// newClockOfPeers returns the clock of a group whose answering followers are ahead of the leader by offsets.
func newClockOfPeers(memberCount int, offsets ...time.Duration) majorityClock {
	var samples []clockSample
	now := time.Unix(1e9, 0)
	for _, offset := range offsets {
		samples = append(samples, newClockSample(now.Add(-time.Minute), offset))
	}
	return newMajorityClock(memberCount, samples, now)
}

func TestMajorityClockIgnoresAMinority(t *testing.T) {
	for name, test := range map[string]struct{ actual, expected majorityClock }{
		"one replica":                        {newClockOfPeers(1), majorityClock{}},
		"no follower has answered":           {newClockOfPeers(3), majorityClock{isUnknown: true}},
		"the leader is ahead":                {newClockOfPeers(3, -time.Hour, -time.Hour), majorityClock{false, -time.Hour, -time.Hour}},
		"the leader is behind":               {newClockOfPeers(3, time.Hour, time.Hour), majorityClock{false, time.Hour, time.Hour}},
		"one follower is ahead":              {newClockOfPeers(3, 0, time.Hour), majorityClock{}},
		"one is ahead, and one is down":      {newClockOfPeers(3, time.Hour), majorityClock{false, 0, time.Hour}},
		"one is behind, and one is down":     {newClockOfPeers(3, -time.Hour), majorityClock{false, -time.Hour, 0}},
		"of five, one is ahead, one is down": {newClockOfPeers(5, 0, 0, time.Hour), majorityClock{}},
	} {
		if test.actual != test.expected {
			t.Errorf("%s: the clock is %+v, expected %+v", name, test.actual, test.expected)
		}
	}
}

func TestOnlyAProvedOffsetMakesAClockWrong(t *testing.T) {
	m, name, now := newShardMonitor(make([]control.ReplicaStatus, 3)...), control.FormatShardGroup(0), time.Now()
	replicas := m.groups[name].replicas
	replicas[0].clock, replicas[1].clock, replicas[2].clock = newClockSample(now, 0), newClockSample(now, time.Hour), newClockSample(now, time.Hour-time.Minute)
	replicas[2].clock.requestTime = now.Add(-time.Minute) // a slow poll
	group := m.getGroup(name)
	m.fillClockOffsets(&group, &observations{now: now, clock: newClockOfPeers(3, time.Hour, time.Hour)})
	for index, expected := range []float64{-3600, 0, 0} {
		if member := group.Replicas[index]; member.ClockOffsetSeconds != expected || member.HasWrongClock() != (expected != 0) {
			t.Errorf("ClockOffsetSeconds of replica %d is %v, expected %v", index, member.ClockOffsetSeconds, expected)
		}
	}
}

func TestNeitherOfTwoClocksIsNamedAsWrong(t *testing.T) {
	m, name, now := newShardMonitor(make([]control.ReplicaStatus, 2)...), control.FormatShardGroup(0), time.Now()
	replicas := m.groups[name].replicas
	replicas[0].clock, replicas[1].clock = newClockSample(now, 0), newClockSample(now, -time.Hour)
	group := m.getGroup(name)
	m.fillClockOffsets(&group, &observations{now: now, clock: newClockOfPeers(3, -time.Hour)})
	for index, member := range group.Replicas {
		if member.ClockOffsetSeconds != 0 {
			t.Errorf("ClockOffsetSeconds of replica %d is %v, expected 0", index, member.ClockOffsetSeconds)
		}
	}
}
