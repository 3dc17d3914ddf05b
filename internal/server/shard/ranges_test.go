package shard_test

import (
	"slices"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

// drawVote returns the vote for a download of range 0 by a meter that has, or has not, drawn that range.
func (r *uploadRound) drawVote(isVerifier bool) protocol.Vote {
	taskPolicy := &r.round.Task.Policy
	for id := identity.MeterID(100); ; id++ {
		keys := identity.NewMeterKeys([32]byte{byte(id), byte(id >> 8)})
		if (taskPolicy.DrawRole(keys.VRF.Evaluate(taskPolicy.GetSortitionInput(r.round.ID.GetNumber()))) == protocol.NewVerifierRole(0)) == isVerifier {
			credential := identity.Credential{MeterID: id, SigningKey: keys.Signer.GetPublicKey(), VRFKey: keys.VRF.GetPublicKey(), Eligible: true, FirstSequence: 1}
			credential.Signature = r.authority.Sign(credential.ComputeDigest())
			return r.round.NewVote(keys, credential, r.round.HashRangeRequest())
		}
	}
}

func TestRangeIsServedInPagesAcrossReplicas(t *testing.T) {
	runUploadRound(t, func(r *uploadRound) {
		verifier, err := r.round.NewRangeVerifier(0)
		r.check(err)
		var page protocol.RangePage
		fetchPage := func(replicaIndex int, route protocol.Route, vote protocol.Vote) error {
			request := protocol.RangeRequest{Vote: vote, KnownEntries: verifier.GetKnownEntries()}
			body, err := r.SendRequest(replicaIndex, client.Request{Route: route, Arguments: []any{r.round.ID, 0}, Body: [][]byte{wire.Marshal(&request)}})
			if err == nil {
				r.check(wire.Unmarshal(body, &page))
			}
			return err
		}
		vote := r.drawVote(true)
		expectPage := func(replicaIndex int, route protocol.Route, expectedIndexes ...int) {
			r.t.Helper()
			r.check(fetchPage(replicaIndex, route, vote))
			if !slices.EqualFunc(page.Entries, expectedIndexes, func(entry protocol.RangeEntry, index int) bool { return entry.Index == index }) {
				r.t.Fatalf("the page has the entries %v, expected those at the indexes %v", page.Entries, expectedIndexes)
			}
			r.check(verifier.AddPage(&page, route == protocol.RouteRange))
		}

		expectPage(0, protocol.RouteRangeRecords)
		r.uploadTo(0)
		r.expectError(fetchPage(1, protocol.RouteRangeRecords, r.drawVote(false)), protocol.Unauthorized, "did not draw")
		r.expectError(fetchPage(1, protocol.RouteRange, vote), protocol.Unavailable, "")
		expectPage(1, protocol.RouteRangeRecords, 0)
		forged := vote
		forged.Signature[0]++
		r.expectError(fetchPage(1, protocol.RouteRangeRecords, forged), protocol.Unauthorized, "")
		expectPage(2, protocol.RouteRangeRecords)
		r.EnterPhase(r.round, protocol.PhaseSeal, &r.key)
		expectPage(2, protocol.RouteRange, 1)
		if summary, err := verifier.Summarize(); err != nil || summary.ContributorCount != 1 {
			r.t.Errorf("the summary is %+v with error %v, expected one contributor", summary, err)
		}
	})
}
