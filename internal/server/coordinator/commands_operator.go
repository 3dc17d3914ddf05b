package coordinator

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// operatorRequest applies the log entry in its payload at most once per request ID. A retry or a
// delayed copy of a request therefore neither fails nor undoes a later request.
type operatorRequest struct{ ID uint64 }

func (o *operatorRequest) Code(c *wire.Codec) { wire.Uint64(c, &o.ID) }

func (o *operatorRequest) Apply(s *State, entry []byte) error {
	if s.hasAppliedRequest(o.ID) {
		return nil
	}
	change, payload, err := new(newDefinition(s.authority)).Decode(entry)
	if err != nil {
		return protocol.Errorf(protocol.Malformed, "operator request %d: %v", o.ID, err)
	}
	if err := change.Apply(s, payload); err != nil {
		return err
	}
	s.requestIDs = appendBounded(s.requestIDs, o.ID, maxRequestCount)
	return nil
}

// setRemainingRoundCount pauses or resumes training. Observed is the cursor at the request. Earlier releases compare it
// so that a repeated proposal cannot grant the same rounds twice, which [orderedRequest] now prevents.
type setRemainingRoundCount struct {
	Observed protocol.Cursor
	Count    int
}

func (a *setRemainingRoundCount) Code(c *wire.Codec) {
	a.Observed.Code(c)
	c.Int(&a.Count)
}

func (a *setRemainingRoundCount) Apply(s *State, _ []byte) error {
	if !s.hasVersion4Rules && a.Count != 0 && a.Count != control.Unlimited && countOpenedRounds(s.getCursor()) != countOpenedRounds(a.Observed) {
		return protocol.Errorf(protocol.Conflict, "a round has opened since the request; check the status and repeat it if needed")
	}
	s.remainingRoundCount, s.round.isCounted = a.Count, false
	if a.Count == 0 && s.measurement.isActive() {
		s.measurement.plannedRoundCount = 0
		s.revision++
	}
	if a.Count > 0 {
		s.clearHalt()
	}
	return nil
}

// resumeMeasurement clears a halt and allows no training round. Unlike a pause, it keeps the measurement active.
type resumeMeasurement struct{}

func (*resumeMeasurement) Code(*wire.Codec) {}

func (*resumeMeasurement) Apply(s *State, _ []byte) error {
	if !s.measurement.isActive() {
		return protocol.Errorf(protocol.Conflict, "--rounds is 0, which resumes only a measurement, and none is running")
	}
	s.remainingRoundCount, s.round.isCounted = 0, false
	s.clearHalt()
	return nil
}

func (s *State) clearHalt() {
	if s.haltReason != "" {
		s.haltReason, s.failureCount = "", 0
	}
}

// countOpenedRounds returns a number that rises whenever a round opens.
func countOpenedRounds(cursor protocol.Cursor) protocol.RoundID {
	if cursor.Phase == protocol.PhaseIdle {
		return cursor.Round
	}
	return cursor.Round + 1
}
