package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/protocol"
)

// The shard returns 30 s before the round would be abandoned. Its outage alone would delay the uploads by over 50 s.
func TestDelayAfterAnOutageLeavesTimeForTheDecryption(t *testing.T) {
	const outageStart, outageEnd, deadline = 2, 210, 240 * time.Second
	for name, setDeadline := range map[string]func(s *State){
		"share lifetime": func(s *State) { s.task.Policy.ShareLifetime = deadline },
		"round timeout":  func(s *State) { s.schedule.RoundTimeout = deadline },
		"inherited backoff": func(s *State) {
			s.round.openingUnixNano -= int64(9 * time.Minute)
			s.task.Policy.ShareLifetime = 9*time.Minute + deadline
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			task := *s.task
			s.task = &task
			setDeadline(s)
			next, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				if observeNineTenths(seconds, seen); outageStart <= seconds && seconds < outageEnd {
					seen.shards.unavailable = []string{"shard-0"}
				}
			})
			if _, isClosed := next.(*closeUpload); !isClosed {
				t.Fatalf("the command is %T after %g s, expected closeUpload", next, actual)
			}
			checkClosingTime(t, actual, outageEnd+15)
		})
	}
}

// After a restart, 40 s of the share lifetime are left, which is less than the upload window.
func TestLateUploadsEndAfterHalfOfTheRemainingTime(t *testing.T) {
	for name, edit := range map[string]func(s *State, seconds float64, shards *shardTotals){
		"quiet period": func(_ *State, _ float64, shards *shardTotals) { shards.receiptCount = fleetSize * 3 / 4 },
		"failover":     func(_ *State, _ float64, shards *shardTotals) { shards.isFailingOver = true },
		"arrivals beyond a short window": func(s *State, seconds float64, shards *shardTotals) {
			s.schedule.UploadWindow = 5 * time.Second
			shards.receiptCount += countArrivals(seconds, 60, fleetSize/10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(protocol.PhaseUpload)
			_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
				s.round.openingUnixNano = seen.now.Add(40*time.Second - s.task.Policy.ShareLifetime - seen.roundAge).UnixNano()
				observeNineTenths(seconds, seen)
				edit(s, seconds, &seen.shards)
			})
			checkClosingTime(t, actual, 20)
		})
	}
}

// The shard is available from 151 s to 152 s, and again from 177 s, when the reserve of its first return has begun.
func TestOutageResetsTheDecryptionTime(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.schedule.RoundTimeout = 200 * time.Second
	_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
		seen.shards.receiptCount = countArrivals(max(seconds-177, 0), 10, fleetSize)
		setOutage(&seen.shards, seconds < 151 || 152 <= seconds && seconds < 177)
	})
	checkClosingTime(t, actual, 187)
}

func TestObservationGapResetsTheDecryptionTime(t *testing.T) {
	s, p, startTime := newPhaseState(protocol.PhaseUpload), new(planner), time.Now()
	s.schedule.RoundTimeout = 200 * time.Second
	expectClosed := func(age time.Duration, expected bool) {
		t.Helper()
		seen := &observations{now: startTime.Add(age), roundAge: age, phaseAge: age, shards: shardTotals{receiptCount: fleetSize * 9 / 10, isFailingOver: true}}
		if _, isClosed := p.chooseTransition(s, seen).command.(*closeUpload); isClosed != expected {
			t.Errorf("isClosed is %t after %v, expected %t", isClosed, age, expected)
		}
	}
	expectClosed(151*time.Second, false)
	p.discountGap(startTime.Add(177 * time.Second))
	expectClosed(177*time.Second, false)
	expectClosed(189*time.Second, true)
}

// Each fault precedes the start of the reserve, and halves it. The quiet period of 30 s never ends.
func TestKnownIssueLateFaultsShortenTheDecryptionTime(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.schedule.RoundTimeout = 200 * time.Second
	faultTimes := []float64{150, 174, 186, 192, 195, 197}
	for _, electionSeconds := range faultTimes {
		_, actual := findCommand(s, electionSeconds, func(_ float64, seen *observations) { seen.shards.receiptCount = fleetSize * 3 / 4 })
		checkClosingTime(t, actual, (electionSeconds+200)/2)
	}
	_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
		seen.shards.receiptCount = countArrivals(seconds, 200, fleetSize*99/100)
		for _, returnSeconds := range faultTimes {
			setOutage(&seen.shards, returnSeconds-0.5 <= seconds && seconds < returnSeconds)
		}
	})
	checkClosingTime(t, actual, 198.5)
}
