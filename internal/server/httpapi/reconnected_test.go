package httpapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/identity"
)

func TestKeyDownloadsWithoutACheckInCountUpToTheirSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}}, RoundKey: []byte{1}})
		var meterID identity.MeterID
		s.route(protocol.RouteCheckIn, func(_ context.Context, call *Call) error { call.MarkCheckedIn(testRound, meterID); return nil })
		s.route(protocol.RouteRecord, func(_ context.Context, call *Call) error { call.RecordSigner(meterID); call.MarkCharged(); return nil })
		sendRequests := func(id identity.MeterID, routes ...protocol.Route) {
			meterID = id
			session := s.newSession(t, nil)
			for _, route := range routes {
				_, err := session.Try(t.Context(), client.Request{Route: route, Arguments: []any{testRound}})
				requireNoError(t, err)
			}
		}
		expiredCount := 0
		expectCount := func(situation string, round protocol.RoundID, expected int) {
			t.Helper()
			if _, report := s.listEvidence(round); report.ReconnectedCount != expected || report.ExpiredCount != min(expiredCount, expected) {
				t.Errorf("%s: the report is %+v, expected %d reconnected and %d expired", situation, report, expected, expiredCount)
			}
		}
		for range 3 {
			sendRequests(0, protocol.RouteRoundKey)
		}
		expectCount("with only unsigned requests", testRound, 0)
		sendRequests(1, protocol.RouteCheckIn, protocol.RouteRoundKey, protocol.RouteRecord)
		sendRequests(2, protocol.RouteRecord)
		expectCount("with records that follow a check-in or no key", testRound, 0)
		for range 2 {
			sendRequests(3, protocol.RouteRoundKey, protocol.RouteRecord)
		}
		expectCount("with one signer on two connections", testRound, 1)
		for id := range identity.MeterID(5) {
			sendRequests(4+id, protocol.RouteRoundKey, protocol.RouteRecord)
		}
		sendRequests(9, protocol.RouteCheckIn, protocol.RouteRoundKey)
		expectCount("with six signers", testRound, 3)
		time.Sleep(protocol.MaxRetryGap + time.Second)
		expiredCount = 3
		expectCount("after the timeout", testRound, 3)
		expectCount("in the next round", testRound+1, 0)
	})
}
