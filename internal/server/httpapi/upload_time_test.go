package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

func TestAnnouncedUploadTimeFollowsOnlyTheCoordinator(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 300 * time.Second
		s := startTestServer(t, 100)
		s.route(control.RouteNextRoundSchedule, s.ServeNextRoundSchedule)
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}, UploadTime: window}})
		for _, step := range []struct {
			nextRound control.NextRoundSchedule
			expected  time.Duration
		}{
			{control.NextRoundSchedule{}, window},
			{control.NextRoundSchedule{Round: testRound - 1, UploadTime: time.Minute}, window},
			{control.NextRoundSchedule{Round: testRound, UploadTime: time.Minute}, time.Minute},
		} {
			_, err := s.newSession(t, nil).Send(t.Context(), client.Request{Route: control.RouteNextRoundSchedule, Body: [][]byte{wire.Marshal(&step.nextRound)}})
			requireNoError(t, err)
			time.Sleep(window) // an outage
			var announcement protocol.Announcement
			requireNoError(t, s.newSession(t, nil).Fetch(t.Context(), client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{0, 0}}, &announcement))
			if announcement.UploadTime != step.expected || s.getStatus().NextRoundSchedule != step.nextRound {
				t.Errorf("after %+v, UploadTime is %v and the reported next-round schedule %+v", step, announcement.UploadTime, s.getStatus().NextRoundSchedule)
			}
		}
	})
}

func TestRoundKeyIsServedUntilItsDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		s.Publish(&control.Directive{
			Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}},
			RoundKey:     []byte{1}, KeyDeadlineUnixNano: time.Now().Add(time.Minute).UnixNano(),
		})
		for _, expected := range []protocol.Code{0, protocol.Unavailable} {
			if _, err := s.newSession(t, nil).Try(t.Context(), client.Request{Route: protocol.RouteRoundKey, Arguments: []any{testRound}}); protocol.GetCode(err) != expected {
				t.Errorf("the answer is %v, expected code %d", err, expected)
			}
			time.Sleep(time.Minute)
		}
	})
}
