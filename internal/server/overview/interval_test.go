package overview

import (
	"math"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/protocoltest"
)

func TestLongestRoundIntervalIsNotBlocked(t *testing.T) {
	status := &control.Status{
		Phase: protocol.PhaseIdle.String(), Policy: &protocoltest.NewTask(1).Policy, Groups: make([]control.GroupStatus, 2),
		RemainingRoundCount: 1, Schedule: control.Schedule{RoundInterval: math.MaxInt64},
	}
	if state := classifyState(status); state != StateRunning {
		t.Errorf("the state is %v, expected %v", state, StateRunning)
	}
}
