package coordinator

import (
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol"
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
