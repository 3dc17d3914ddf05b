package protocol_test

import (
	"bytes"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/protocol/wire/wiretest"
)

func FuzzMessages(f *testing.F) {
	// An entry encodes either its commitment, or its credential and record.
	entries := []protocol.RangeEntry{
		{RosterEntry: protocol.RosterEntry{Credential: identity.Credential{MeterID: 1}, Commitment: wire.Digest{1}}},
		{Index: 1, RosterEntry: protocol.RosterEntry{Credential: identity.Credential{MeterID: 2, Eligible: true}, Record: &protocol.Record{MeterID: 2}}},
	}
	wiretest.Fuzz(f,
		new(protocol.Announcement), new(protocol.Bundle), new(protocol.CheckIn), new(protocol.Record), new(protocol.UploadStatus),
		new(protocol.Commitment), new(protocol.Projections), new(protocol.PolynomialHash), new(protocol.Admission),
		new(protocol.Progress), new(protocol.Members), new(protocol.Committee), new(protocol.Envelope), new(protocol.Dealing), new(protocol.DealInbox),
		new(protocol.Complaint), new(protocol.RoundKey), &protocol.RangePage{Entries: entries}, new(protocol.RangeRequest), new(protocol.Attestation), new(protocol.Tally),
		new(protocol.Endorsements), new(protocol.Sealed), new(protocol.Release), &protocol.Evidence{Task: *protocoltest.NewTask(1)})
}

func FuzzReceiptFile(f *testing.F) {
	f.Add(protocol.MarshalReceiptFile(&protocol.Receipt{Round: 1, MeterID: 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if receipt, err := protocol.ParseReceiptFile(data); err == nil && !bytes.Equal(protocol.MarshalReceiptFile(receipt), data) {
			t.Errorf("the accepted file %x is not canonical", data)
		}
	})
}

func TestOnlyAServerThatIsAheadRefusesFinally(t *testing.T) {
	expected := protocol.Cursor{Round: 5, Phase: protocol.PhaseUpload}
	for cursor, codes := range map[protocol.Cursor][2]protocol.Code{
		{Round: 4, Phase: protocol.PhaseDecrypt}: {protocol.Unavailable, protocol.Unavailable},
		{Round: 5, Phase: protocol.PhaseCheckIn}: {protocol.Unavailable, protocol.Unavailable},
		{Round: 5, Phase: protocol.PhaseUpload}:  {0, 0},
		{Round: 5, Phase: protocol.PhaseSeal}:    {protocol.Closed, 0},
		{Round: 6, Phase: protocol.PhaseIdle}:    {protocol.Closed, protocol.Closed},
	} {
		if actual := [2]protocol.Code{protocol.GetCode(cursor.Require(expected)), protocol.GetCode(cursor.RequireReached(expected))}; actual != codes {
			t.Errorf("at %v, Require and RequireReached give codes %v, expected %v", cursor, actual, codes)
		}
	}
}

func TestRangesLieWithinOneShard(t *testing.T) {
	const shardCount, rangeCount = 3, 12
	for meterID := range identity.MeterID(1000) {
		if shard, rangeIndex := protocol.AssignPartition(meterID, shardCount), protocol.AssignPartition(meterID, rangeCount); rangeIndex%shardCount != shard {
			t.Fatalf("meter %d is in shard %d and range %d", meterID, shard, rangeIndex)
		}
	}
}
