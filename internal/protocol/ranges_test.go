package protocol_test

import (
	"crypto/sha256"
	"testing"

	"blindcohort/internal/crypto/counts/countstest"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
	"blindcohort/internal/protocol/wire"
)

func TestLargestRangeFitsTheLimitsOfRequestsAndPages(t *testing.T) {
	round, err := protocol.NewRound(protocol.NewRoundID(1, 1), protocoltest.NewTask(1), identity.PublicKey{})
	if err != nil {
		t.Fatal(err)
	}
	verifier, err := round.NewRangeVerifier(0)
	if err != nil {
		t.Fatal(err)
	}
	key := protocol.RoundKey{PublicKey: countstest.NewCommittee(round.GetSlotCount()).PublicKey}
	key.Certificate = protocol.Certificate{RosterSize: protocoltest.RosterSize, PublicKeyHash: sha256.Sum256(key.PublicKey)}
	header := protocol.RangeHeader{CertificateDigest: round.HashCertificate(&key.Certificate), RangeCount: 1, EntryCount: policy.MaxRangeSize}
	entries := make([]protocol.RosterEntry, policy.MaxRangeSize)
	for index := range entries {
		entries[index].Credential.MeterID, entries[index].Commitment = identity.MeterID(index), wire.Digest{byte(index)}
	}
	iterateEntries := func(yield func(int, *protocol.RosterEntry) bool) {
		for index := range entries {
			if !yield(index, &entries[index]) {
				return
			}
		}
	}
	for !verifier.IsComplete() {
		if _, err := verifier.Summarize(); err == nil {
			t.Fatal("an incomplete range has a summary")
		}
		request := protocol.RangeRequest{KnownEntries: verifier.GetKnownEntries()}
		if size := wire.MeasureSize(&request); size > protocol.MaxRangeRequestSize {
			t.Fatalf("the request has %d bytes, the limit is %d", size, protocol.MaxRangeRequestSize)
		}
		sent := protocol.RangePage{RangeHeader: header, Key: &key, Entries: request.SelectEntries(iterateEntries, true)}
		var received protocol.RangePage
		if err := wire.Unmarshal(wire.Marshal(&sent), &received); err != nil {
			t.Fatal(err)
		}
		if err := verifier.AddPage(&received, true); err != nil {
			t.Fatal(err)
		}
	}
	if summary, err := verifier.Summarize(); err != nil || summary.RosterDigest != round.HashRoster(entries) {
		t.Errorf("the summary is %+v with error %v, expected the digest of the roster", summary, err)
	}
}
