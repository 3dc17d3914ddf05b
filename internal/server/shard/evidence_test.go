package shard

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
)

// Meters 11 and 12 have tickets, and 12 and 13 have uploads.
func TestTicketHolderIsMissingUntilItsUpload(t *testing.T) {
	s := newState(0, identity.PublicKey{})
	s.directive.Announcement.Round = 1
	for _, meterID := range []identity.MeterID{10, 11, 12, 13} {
		s.addRosterEntry(protocol.RosterEntry{Credential: identity.Credential{MeterID: meterID}})
	}
	for _, index := range []int{1, 2} {
		s.tickets = append(s.tickets, protocol.Ticket{Vote: protocol.Vote{Credential: s.roster[index].Credential}})
		s.indexRecord(index + 1)
	}
	for round, expected := range map[protocol.RoundID][]identity.MeterID{1: {11}, 2: nil} {
		if meterIDs := s.listMissingTicketHolders(round); !slices.Equal(meterIDs, expected) {
			t.Errorf("round %v: the missing ticket holders are %v, expected %v", round, meterIDs, expected)
		}
	}
}

func TestUploadsOfIneligibleMetersAreCounted(t *testing.T) {
	s := newState(0, identity.PublicKey{})
	s.directive.Announcement.Round = protocol.NewRoundID(2, 1)
	for index, credential := range []identity.Credential{{Eligible: true, FirstSequence: 2}, {Eligible: true, FirstSequence: 3}, {}, {}} {
		credential.MeterID = identity.MeterID(index)
		if s.addRosterEntry(protocol.RosterEntry{Credential: credential}); index < 3 {
			s.addRecord(protocol.Record{MeterID: credential.MeterID})
		}
	}
	if s.ineligibleReceiptCount != 2 {
		t.Errorf("ineligibleReceiptCount is %d, expected 2 of the 3 uploads", s.ineligibleReceiptCount)
	}
}
