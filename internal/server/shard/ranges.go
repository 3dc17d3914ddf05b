package shard

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/server/httpapi"
)

// rangeMembers has the sorted meter IDs of each range of a closed roster. Those of other shards are empty.
type rangeMembers [][]identity.MeterID

func (s *State) listRangeMembers() rangeMembers {
	ranges := make(rangeMembers, s.directive.Announcement.RangeCount)
	for index := range s.roster {
		meterID := s.roster[index].Credential.MeterID
		rangeIndex := protocol.AssignPartition(meterID, len(ranges))
		ranges[rangeIndex] = append(ranges[rangeIndex], meterID)
	}
	for _, meterIDs := range ranges {
		slices.Sort(meterIDs)
	}
	return ranges
}

// iterateUnknownEntries yields the roster entries of meterIDs whose indexes are not in known.
func (s *State) iterateUnknownEntries(meterIDs []identity.MeterID, known protocol.Bitmap) iter.Seq2[int, *protocol.RosterEntry] {
	return func(yield func(int, *protocol.RosterEntry) bool) {
		for index, meterID := range meterIDs {
			if known.Contains(index) {
				continue
			}
			// The entry is missing only after a loss of state.
			if entry := s.findEntry(meterID); entry != nil && !yield(index, entry) {
				return
			}
		}
	}
}

// newRangeHandler serves the pages of a range to its verifiers, once this replica has reached phase.
func (s *Service) newRangeHandler(phase protocol.Phase) httpapi.Handler {
	return func(ctx context.Context, call *httpapi.Call) error {
		var request protocol.RangeRequest
		cursor, rangeIndex := protocol.Cursor{Round: call.GetRound(), Phase: phase}, call.GetInt("range")
		if err := call.ReadMessage(ctx, protocol.MaxRangeRequestSize, &request); err != nil {
			return err
		}
		current, err := s.getTerms(ctx, cursor)
		if err != nil {
			return err
		}
		if err := current.round.VerifyVote(&request.Vote, protocol.NewVerifierRole(rangeIndex), current.round.HashRangeRequest()); err != nil {
			return err
		}
		call.SetTarget(protocol.Cursor{Round: cursor.Round + 1}) // a verifier starts after its own upload
		var page protocol.RangePage
		err = s.machine.Read(func(state *State) error {
			if err := state.getCursor().RequireReached(cursor); err != nil {
				return err
			}
			announcement := &state.directive.Announcement
			if rangeIndex >= announcement.RangeCount || rangeIndex%len(announcement.Directory.Shards) != state.index {
				return protocol.Errorf(protocol.Misdirected, "range %d does not belong to shard %d", rangeIndex, state.index)
			}
			ranges, err := s.ranges.Get(state.terms.certificateDigest, func() (rangeMembers, error) { return state.listRangeMembers(), nil })
			meterIDs := ranges[rangeIndex]
			page.RangeHeader = protocol.RangeHeader{CertificateDigest: state.terms.certificateDigest, RangeCount: announcement.RangeCount, EntryCount: len(meterIDs)}
			page.Entries = request.SelectEntries(state.iterateUnknownEntries(meterIDs, request.KnownEntries), phase == protocol.PhaseSeal)
			if request.NeedsKey(page.Entries) {
				page.Key = new(state.terms.key)
			}
			return cmp.Or(err, state.loadRecords(page.Entries))
		})
		if err != nil {
			return err
		}
		return call.WriteMessage(&page)
	}
}
