package shard

import (
	"context"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/server/httpapi"
)

// serveTickets lets the coordinator draw the committee's members while check-in is still open.
func (s *Service) serveTickets(_ context.Context, call *httpapi.Call) error {
	round := call.GetRound()
	if call.Err() != nil {
		return call.Err()
	}
	var tickets control.Tickets
	err := s.machine.Read(func(state *State) error {
		tickets = state.tickets
		return state.getCursor().RequireReached(protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn})
	})
	if err != nil {
		return err
	}
	return call.WriteMessage(&tickets)
}
