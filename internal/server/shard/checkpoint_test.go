package shard

import (
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/replica"
)

// newUploadingState returns a state in the upload phase of round, with meterIDs in order of arrival.
func newUploadingState(round protocol.RoundID, meterIDs []identity.MeterID, receiptedIDs ...identity.MeterID) *State {
	s := newState(0, identity.PublicKey{})
	s.directive.Announcement.Cursor = protocol.Cursor{Round: round, Phase: protocol.PhaseUpload}
	for _, meterID := range meterIDs {
		s.addRosterEntry(protocol.RosterEntry{Credential: identity.Credential{MeterID: meterID}})
		if slices.Contains(receiptedIDs, meterID) {
			s.addRecord(protocol.Record{MeterID: meterID})
		}
	}
	return s
}

func TestComparisonFindsEveryMissingReceipt(t *testing.T) {
	const round = 5
	roster := []identity.MeterID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	previous := newUploadingState(round, roster, 1, 2, 9).newCheckpoint()
	for name, test := range map[string]struct {
		state               *State
		lacksCheckIns       bool
		missingReceiptCount int
	}{
		"unchanged":                 {newUploadingState(round, roster, 1, 2, 9), false, 0},
		"more receipts":             {newUploadingState(round, append(roster[:10:10], 10), 0, 1, 2, 9, 10), false, 0},
		"the count has fallen":      {newUploadingState(round, roster, 1), false, 2},
		"the count has risen again": {newUploadingState(round, roster, 0, 1, 3, 4, 9), false, 1},
		"a shorter roster":          {newUploadingState(round, roster[:9], 1, 2), true, 3},
		"another roster":            {newUploadingState(round, append(roster[1:10:10], 0), 1, 2, 9), true, 3},
		"an earlier round":          {newUploadingState(round-1, roster, 1, 2, 9), true, 3},
		"a later round":             {newUploadingState(round+1, nil), false, 0},
	} {
		if actual := test.state.compareCheckpoint(round, &previous); actual.LacksCheckIns != test.lacksCheckIns || actual.MissingReceiptCount != test.missingReceiptCount {
			t.Errorf("%s: the comparison is %+v, expected LacksCheckIns %v and %d missing receipts", name, actual, test.lacksCheckIns, test.missingReceiptCount)
		}
	}
}

func TestComparisonFindsAReopenedRound(t *testing.T) {
	newStateIn := func(phase protocol.Phase, rosterCount int, receiptedIDs ...identity.MeterID) *State {
		s := newUploadingState(5, []identity.MeterID{0, 1, 2, 3}[:rosterCount], receiptedIDs...)
		s.directive.Announcement.Phase = phase
		return s
	}
	sealed, closedRoster := newStateIn(protocol.PhaseSeal, 3, 0, 1), newStateIn(protocol.PhaseRoster, 3)
	for name, test := range map[string]struct {
		previous, current *State
		isReopened        bool
	}{
		"still sealed":                    {sealed, sealed, false},
		"sealed since":                    {closedRoster, sealed, false},
		"the seal is lost":                {sealed, newStateIn(protocol.PhaseUpload, 3, 0, 1), true},
		"sealed again with more receipts": {sealed, newStateIn(protocol.PhaseSeal, 3, 0, 1, 2), true},
		"check-in is open again":          {closedRoster, newStateIn(protocol.PhaseCheckIn, 3), true},
		"closed again with more meters":   {closedRoster, newStateIn(protocol.PhaseRoster, 4), true},
	} {
		if actual := test.current.compareCheckpoint(5, new(test.previous.newCheckpoint())); actual.IsReopened != test.isReopened {
			t.Errorf("%s: IsReopened is %v, expected %v", name, actual.IsReopened, test.isReopened)
		}
	}
}

func TestLossEndsUploadsAndMarksTheArchive(t *testing.T) {
	s := newUploadingState(5, []identity.MeterID{1})
	for _, incarnations := range [][]uint64{{11, 12}, {12, 13}} {
		requireNoError((&recordStateLoss{replica.StateLoss{MemberIDs: []uint64{1, 2}, Incarnations: incarnations}}).Apply(s, nil))
	}
	if len(s.losses) != 1 {
		t.Errorf("the losses are %v, expected one", s.losses)
	}
	if _, err := s.checkUpload(&protocol.Receipt{Round: 5, MeterID: 1}); protocol.GetCode(err) != protocol.NotFound {
		t.Errorf("the error of an upload is %v, expected a refusal that leaves its outcome unknown", err)
	}
	s.archive.closeGap(7)
	for round, isLost := range map[protocol.RoundID]bool{4: false, 5: true, 6: true, 7: false} {
		if _, err := s.archive.findReceipt(&protocol.Receipt{Round: round}); strings.Contains(err.Error(), "were lost") != isLost {
			t.Errorf("the error for round %v is %v", round, err)
		}
	}
}

// A coordinator's released log holds digests in this format.
func TestRosterDigestCoversTheMeterIDsInOrder(t *testing.T) {
	s := newUploadingState(5, []identity.MeterID{9, 1 << 20, 4})
	for count, expected := range []wire.Digest{
		{}, wire.Hash("checkpoint", new(identity.MeterID(9))), wire.Hash("checkpoint", new(identity.MeterID(9)), new(identity.MeterID(1<<20))),
		wire.Hash("checkpoint", new(identity.MeterID(9)), new(identity.MeterID(1<<20)), new(identity.MeterID(4))),
	} {
		if actual := s.hashRosterPrefix(count); actual != expected {
			t.Errorf("the digest of %d check-ins is %v, expected %v", count, actual, expected)
		}
	}
}

func TestRosterDigestOfEveryPrefixEqualsThatOfOneHash(t *testing.T) {
	var hasher rosterHasher
	var encoded []byte
	for meterID := range identity.MeterID(3 * rosterBlockLength) {
		hasher.addMeterID(meterID * 7919)
		encoded = wire.Append(encoded, new(meterID*7919))
	}
	for count := 1; count <= len(hasher.meterIDs); count++ {
		if actual, expected := hasher.hashRosterPrefix(count), wire.Hash("checkpoint", wire.Func(func(c *wire.Codec) { c.Fixed(encoded[:4*count]) })); actual != expected {
			t.Fatalf("the digest of %d check-ins is %v, expected %v", count, actual, expected)
		}
	}
}
