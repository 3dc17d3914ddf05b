package shard

import (
	"maps"
	"sync"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

// Two gateways with the same keys sign two check-ins in every round. So does one gateway that reboots during a
// check-in, but hardly twice within duplicateRoundSpan rounds.
const duplicateRoundSpan = 16

// duplicateTable holds the last round in which this replica refused a meter's second check-in. It is soft state.
type duplicateTable struct {
	mutex        sync.Mutex
	roundIndexes map[identity.MeterID]int
	latestRound  protocol.RoundID
	latestIndex  int // counts the rounds with a check-in at this replica
}

// addCheckIn records a check-in whose signature is valid, and reports whether the meter is now suspected.
func (t *duplicateTable) addCheckIn(meterID identity.MeterID, round protocol.RoundID, isDuplicate bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.roundIndexes == nil {
		t.roundIndexes = map[identity.MeterID]int{}
	}
	if round > t.latestRound {
		t.latestRound, t.latestIndex = round, t.latestIndex+1
		maps.DeleteFunc(t.roundIndexes, func(_ identity.MeterID, index int) bool { return index+duplicateRoundSpan < t.latestIndex })
	}
	if !isDuplicate || round < t.latestRound {
		return false
	}
	lastIndex, isKnown := t.roundIndexes[meterID]
	t.roundIndexes[meterID] = t.latestIndex
	return isKnown && lastIndex < t.latestIndex
}

// recordVerdict lists a meter whose check-ins keep conflicting with another one of its own.
func (s *Service) recordVerdict(meterID identity.MeterID, round protocol.RoundID, verdict error) {
	isDuplicate := protocol.GetCode(verdict) == protocol.Conflict
	if (verdict == nil || isDuplicate) && s.duplicates.addCheckIn(meterID, round, isDuplicate) {
		s.faults.addFaults(control.MeterFault{MeterID: meterID, Kind: control.FaultDuplicateCheckIns, Round: round})
	}
}
