package coordinator

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/wire"
)

func (f *relayFixture) requestRank(rangeIndex int, meterID identity.MeterID) (rank protocol.VerifierRank, status int) {
	method, path := protocol.RouteVerifierRank.Expand(f.state.bundle.Version, rangeIndex)
	body := wire.Marshal(&protocol.Vote{Credential: identity.Credential{MeterID: meterID}})
	response := f.serveRequest(httptest.NewRequest(method, path, bytes.NewReader(body)))
	if response.Code == http.StatusOK {
		requireNoError(wire.Unmarshal(response.Body.Bytes(), &rank))
	}
	return rank, response.Code
}

func TestVerifiersAreRankedInTheOrderOfTheirFirstRegistrations(t *testing.T) {
	f := newRelayFixture(t)
	f.state.round.rangeCount, f.state.round.verifierCount = 2, 90
	for index := range identity.MeterID(2 * protocol.RegisteredVerifierCount) {
		for range 2 {
			requireNoError((&registerVerifier{inRound{f.state.bundle.Version}, 1, 1000 - index}).Apply(f.state, nil))
		}
	}
	f.publishState()
	for index := range protocol.VerifierRank(2 * protocol.RegisteredVerifierCount) {
		rank, status := f.requestRank(1, 1000-identity.MeterID(index))
		if status != http.StatusOK || min(rank, protocol.RegisteredVerifierCount) != min(index, protocol.RegisteredVerifierCount) || rank >= 90 {
			t.Errorf("registration %d has rank %d and status %d", index, rank, status)
		}
	}
	if f.entryCount != 0 {
		t.Errorf("the requests took %d log entries, expected none", f.entryCount)
	}
	if err := (&registerVerifier{inRound{f.state.bundle.Version}, 2, 1}).Apply(f.state, nil); protocol.GetCode(err) != protocol.Malformed {
		t.Errorf("the verdict for range 2 of 2 is %v, expected Malformed", err)
	}
}

func TestInvalidVoteTakesNoRank(t *testing.T) {
	f := newRelayFixture(t)
	f.state.round.rangeCount = 1
	f.publishState()
	if _, status := f.requestRank(0, 7); status != http.StatusUnauthorized && status != http.StatusForbidden || f.entryCount != 0 {
		t.Errorf("the status is %d after %d log entries, expected a refusal and none", status, f.entryCount)
	}
}

// The coordinator does not verify the votes again for the tally, which the key holders would refuse with an invalid one.
func TestAttestationWithAnInvalidVoteIsNotLogged(t *testing.T) {
	f := newRelayFixture(t)
	r := &f.state.round
	r.phase, r.rangeCount, r.attestations = protocol.PhaseAttest, 1, make([][]protocol.Attestation, 1)
	f.publishState()
	attestation := protocol.Attestation{Summary: protocol.RangeSummary{RangeCount: 1}, Votes: []protocol.Vote{{Credential: identity.Credential{MeterID: 7}}}}
	method, path := protocol.RouteAttestation.Expand(f.state.bundle.Version)
	status := f.serveRequest(httptest.NewRequest(method, path, bytes.NewReader(wire.Marshal(&attestation)))).Code
	if status != http.StatusUnauthorized && status != http.StatusForbidden || f.entryCount != 0 {
		t.Errorf("the status is %d after %d log entries, expected a refusal and none", status, f.entryCount)
	}
}
