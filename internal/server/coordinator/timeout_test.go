package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

func TestRoundTimesOutWhileItsNextCommandKeepsFailing(t *testing.T) {
	s := newPhaseState(protocol.PhaseUpload)
	s.schedule.RoundTimeout = 10 * time.Minute
	s.round.clock.TimeoutAge = s.schedule.RoundTimeout + time.Second
	observed := &observations{now: time.Now(), hasComparedShard: true, shards: shardTotals{receiptCount: fleetSize}}
	next := new(planner).chooseTransition(s, observed).command
	if ending, ok := next.(roundEnding); !ok || !strings.Contains(ending.getSummary().Reason, "timed out") {
		t.Errorf("the command is %T, expected the round's timeout", next)
	}
}

func TestAttestPhaseNamesTheKeyHoldersWhileReceiptsAreWithheld(t *testing.T) {
	for storedCount, expected := range map[int]string{
		protocol.CheckpointQuorum - 1: "key holders to store the checkpoint (59 of 60)",
		protocol.CheckpointQuorum:     "verifiers to attest to the ranges (0 of 2)",
	} {
		s := newPhaseState(protocol.PhaseAttest)
		s.round.rangeCount = 2
		chain := &s.round.chain
		for rosterIndex, memberCount := range []int{len(chain.members), storedCount} {
			chain.addLink(&extendCheckpoint{AddedIndexes: []int{rosterIndex}})
			for memberIndex := range memberCount {
				chain.recordID(memberIndex, chain.getLatestID())
			}
		}
		observed := &observations{now: time.Now(), hasComparedShard: true}
		if next := new(planner).chooseTransition(s, observed); next.command != nil || next.waitingFor != expected {
			t.Errorf("the command is %T, waiting for %q; expected none, and %q", next.command, next.waitingFor, expected)
		}
		s.round.clock.TimeoutAge = s.schedule.RoundTimeout + time.Second
		next := new(planner).chooseTransition(s, observed).command
		if finish, ok := next.(*finishRound); !ok || finish.Summary.Outcome != control.Abandoned || !strings.HasSuffix(finish.Summary.Reason, "waiting for "+expected) {
			t.Errorf("the command is %+v, expected a timeout that waits for %q", next, expected)
		}
	}
}
