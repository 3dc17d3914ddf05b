package httpapi

import (
	"context"
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// This test passes only while its bug shows. One meter has reconnected and signed, so a request by anyone counts as a missing meter's.
func TestKnownIssueUnsignedKeyRequestDelaysTheSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}}, RoundKey: []byte{1}})
		s.route(protocol.RouteCheckIn, func(_ context.Context, call *Call) error { call.MarkCheckedIn(testRound, 1); return nil })
		s.route(protocol.RouteRecord, func(_ context.Context, call *Call) error { call.RecordSigner(1); call.MarkCharged(); return nil })
		for index, routes := range [][]protocol.Route{{protocol.RouteCheckIn}, {protocol.RouteRoundKey, protocol.RouteRecord}, {protocol.RouteRoundKey}} {
			session := s.newSession(t, nil)
			for _, route := range routes {
				_, err := session.Try(t.Context(), client.Request{Route: route, Arguments: []any{testRound}})
				requireNoError(t, err)
			}
			expectedCount := []int{0, 0, 1}[index]
			if _, report := s.listEvidence(testRound); report.ReconnectedCount != expectedCount {
				t.Errorf("ReconnectedCount is %d after the routes %v, expected %d", report.ReconnectedCount, routes, expectedCount)
			}
		}
	})
}
