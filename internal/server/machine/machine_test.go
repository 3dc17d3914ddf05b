package machine_test

import (
	"fmt"
	"strings"
	"testing"

	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server/machine"
)

// faultyState encodes a flipped bit in one call of Code.
type faultyState struct{ callCount, faultyCallNumber int }

func (s *faultyState) Code(c *wire.Codec) {
	s.callCount++
	c.Bool(new(s.callCount == s.faultyCallNumber))
}

func TestFaultInTheEncodingReachesNoSnapshot(t *testing.T) {
	const faultyCallNumber = 2 // the first call measures the size
	defer func() {
		if cause := recover(); !strings.Contains(fmt.Sprint(cause), "corrupted in memory") {
			t.Errorf("the panic is %v, expected one for the corrupted snapshot", cause)
		}
	}()
	definition := machine.Definition[*faultyState]{NewState: func() *faultyState { return &faultyState{faultyCallNumber: faultyCallNumber} }}
	machine.New(definition, func(*faultyState) {}).Snapshot()
}
