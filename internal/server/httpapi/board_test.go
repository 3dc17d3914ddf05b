package httpapi

import (
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// A meter whose announcement precedes a new task cannot verify that task's bundle, and fetches it again.
func TestMeterThatFetchesTheBundleAcrossTasksCountsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, nextTaskRound := startTestServer(t, 100), protocol.NewRoundID(2, 1)
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: nextTaskRound}}})
		for _, announced := range []protocol.RoundID{testRound + 1, nextTaskRound} {
			_, err := s.newSession(t, nil).Try(t.Context(), client.Request{Route: protocol.RouteBundle, Arguments: []any{announced - 1}})
			requireNoError(t, err)
		}
		if count := s.getStatus().BundleRequestCount; count != 1 {
			t.Errorf("%d meters are expected to check in, expected 1", count)
		}
	})
}

func TestMeterWithAnUnchangedBundleCountsInItsRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		for _, version := range []protocol.RoundID{testRound - 1, testRound, testRound + 1} {
			_, err := s.newSession(t, nil).Send(t.Context(), client.Request{Route: protocol.RouteUnchangedBundle, Arguments: []any{version}})
			requireNoError(t, err)
		}
		if count := s.getStatus().BundleRequestCount; count != 1 {
			t.Errorf("BundleRequestCount is %d, expected 1", count)
		}
	})
}
