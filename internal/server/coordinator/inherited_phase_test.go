package coordinator

import (
	"testing"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/protocol"
)

// The leader's first observation follows an outage of both groups. A tenth of the meters is still backing off.
func TestNewLeaderWaitsForBackoffAfterAnUnobservedOutage(t *testing.T) {
	for name, test := range map[string]struct {
		phase          protocol.Phase
		leaderChange   float64       // the phase's age by the leader's timeline
		timeBeforeBoot time.Duration // the further age of the round
		expected       float64
	}{
		"check-in after a partition": {protocol.PhaseCheckIn, 160, 0, 190},
		"check-in after a restart":   {protocol.PhaseCheckIn, 0, 160 * time.Second, 30},
		"upload after a partition":   {protocol.PhaseUpload, 320, 0, 380},
		"upload after a long outage": {protocol.PhaseUpload, 0, 20 * time.Minute, 90},
	} {
		t.Run(name, func(t *testing.T) {
			s := newPhaseState(test.phase)
			s.round.openingUnixNano -= int64(test.timeBeforeBoot)
			_, actual := findCommand(s, test.leaderChange, func(_ float64, seen *observations) {
				seen.shards.rosterCount, seen.shards.receiptCount, seen.shards.ticketCount = fleetSize*9/10, fleetSize*9/10, lattice.CommitteeSize
			})
			checkClosingTime(t, actual, test.expected)
		})
	}
}

func observeNineTenths(_ float64, seen *observations) { seen.shards.receiptCount = fleetSize * 9 / 10 }

func TestInheritedBackoffLeavesTimeForTheDecryption(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.round.openingUnixNano -= int64(s.task.Policy.ShareLifetime - time.Minute)
	_, actual := findCommand(s, 0, observeNineTenths)
	checkClosingTime(t, actual, 12)
}

func TestElectionOfAShardDoesNotRepeatTheInheritedBackoff(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.round.openingUnixNano -= int64(20 * time.Minute)
	_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
		if observeNineTenths(seconds, seen); 60 <= seconds && seconds < 61 {
			seen.shards.unavailable = []string{"shard-0"}
		}
	})
	checkClosingTime(t, actual, 90+1) // the backoff and the outage
}

func TestKnownIssueEveryNewLeaderRepeatsTheBackoff(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	for _, electionSeconds := range []float64{480, 540, 600} {
		_, actual := findCommand(s, electionSeconds, observeNineTenths)
		checkClosingTime(t, actual, electionSeconds+90)
	}
}

func TestInheritedBackoffIsLimitedWhenTheShardReturns(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.round.openingUnixNano -= int64(s.task.Policy.ShareLifetime/4*3 - 40*time.Second)
	_, actual := findCommand(s, 0, func(seconds float64, seen *observations) {
		if observeNineTenths(seconds, seen); seconds < 60 {
			seen.shards.unavailable = []string{"shard-0"}
		}
	})
	checkClosingTime(t, actual, 60+17) // the observed outage and its delay
}
