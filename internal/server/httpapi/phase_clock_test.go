package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/client"
	"blindcohort/internal/control"
	"blindcohort/internal/protocol"
	"blindcohort/internal/wire"
)

func TestAnnouncedUploadTimeExcludesOutages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const window = 300 * time.Second
		s := startTestServer(t, 100)
		time.Sleep(time.Second)
		s.RecordServingPoll() // counts only for check-in
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}, UploadTime: window}})
		for _, step := range []struct {
			duration time.Duration
			isPolled bool
			expected time.Duration
		}{
			{20 * time.Second, true, 280 * time.Second},
			{window, false, 280*time.Second - maxCountedPollGap},
			{101 * time.Second, true, 180*time.Second - maxCountedPollGap}, // the first poll ends the outage
			{window, true, window / 20},
		} {
			for range step.duration / time.Second {
				time.Sleep(time.Second)
				if step.isPolled {
					s.RecordServingPoll()
				}
			}
			response, err := s.newSession(t, nil).Try(t.Context(), client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{0, 0}})
			requireNoError(t, err)
			var announcement protocol.Announcement
			requireNoError(t, wire.Unmarshal(response.Body, &announcement))
			if announcement.UploadTime != step.expected {
				t.Errorf("after %+v, UploadTime is %v, expected %v", step, announcement.UploadTime, step.expected)
			}
		}
	})
}
