package coordinator

import (
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy"
)

func TestAttestedRangeEndsOnlyThePollsOfItsVerifiers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRelayFixture(t)
		r, round := &f.state.round, f.state.bundle.Version
		r.phase, r.rangeCount, r.attestations = protocol.PhaseAttest, 2, make([][]protocol.Attestation, 2)
		f.publishState()
		answers := make(chan string, 3)
		startPoll := func(name string, route protocol.Route, rangeIndex int) {
			method, path := route.Expand(round, r.progress, rangeIndex)
			request := httptest.NewRequest(method, path, nil)
			request.Header.Set(protocol.WaitHeader, "30000")
			go func() { f.serveRequest(request); answers <- name }()
		}
		expectAnswers := func(expected ...string) {
			t.Helper()
			var actual []string
			for synctest.Wait(); len(answers) > 0; {
				actual = append(actual, <-answers)
			}
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Errorf("the answered polls are %q, expected %q", actual, expected)
			}
		}
		startPoll("key holder", protocol.RouteProgress, 0)
		startPoll("range 0", protocol.RouteRangeProgress, 0)
		startPoll("range 1", protocol.RouteRangeProgress, 1)
		expectAnswers()
		for meterID := range identity.MeterID(policy.AttestationQuorum) {
			vote := protocol.Vote{Credential: identity.Credential{MeterID: meterID}}
			requireNoError((&addAttestation{inRound{round}, protocol.RangeSummary{RangeIndex: 1}, vote}).Apply(f.state, nil))
			f.publishState()
		}
		expectAnswers("range 1")
		r.phase, r.progress = protocol.PhaseEndorse, r.progress+1
		f.publishState()
		expectAnswers("key holder", "range 0")
	})
}
