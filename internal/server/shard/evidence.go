package shard

import (
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/httpapi"
	"blindcohort/internal/server/machine"
)

// ListUploadEvidence returns the evidence of the meters without an upload in round: those of checkIns, and those that have signed a record here.
func (s *Service) ListUploadEvidence(round protocol.RoundID, checkIns []httpapi.CheckInEvidence) (meters []control.MeterEvidence) {
	_ = s.machine.Read(func(state *State) error {
		if state.getCursor().Round != round {
			return nil
		}
		for _, checkIn := range checkIns {
			if index, isInRoster := state.rosterIndexes[checkIn.MeterID]; isInRoster && !state.receiptBitmap.Contains(index) {
				checkIn.RosterIndex = uint32(index)
				meters = append(meters, checkIn.MeterEvidence)
			}
		}
		s.activity.visitActive(state, func(entry *activity) {
			evidence := entry.progress.GetEvidence()
			evidence.RosterIndex, evidence.Flags = uint32(entry.rosterIndex), evidence.Flags|control.HasKey|control.HasSigned
			meters = append(meters, evidence)
		})
		return nil
	})
	return meters
}

// ListMissingTicketHolders returns the meters that have a ticket and no upload in round.
func (s *Service) ListMissingTicketHolders(round protocol.RoundID) []identity.MeterID {
	return machine.Query(s.machine, func(state *State) []identity.MeterID { return state.listMissingTicketHolders(round) })
}

func (s *State) listMissingTicketHolders(round protocol.RoundID) (meterIDs []identity.MeterID) {
	if s.getCursor().Round != round {
		return nil
	}
	for index := range s.tickets {
		if meterID := s.tickets[index].Vote.Credential.MeterID; !s.receiptBitmap.Contains(s.rosterIndexes[meterID]) {
			meterIDs = append(meterIDs, meterID)
		}
	}
	return meterIDs
}
