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

const testUploadWindow = 300 * time.Second

// clockStep is a period of the upload phase, and the announced time at its end.
type clockStep struct {
	duration time.Duration
	isPolled bool
	expected time.Duration
}

func checkAnnouncedUploadTimes(t *testing.T, steps []clockStep) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		time.Sleep(time.Second)
		s.RecordServingPoll() // counts only for check-in
		s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}, UploadTime: testUploadWindow}})
		for _, step := range steps {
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

func TestAnnouncedUploadTimeExcludesOutages(t *testing.T) {
	checkAnnouncedUploadTimes(t, []clockStep{
		{20 * time.Second, true, 280 * time.Second},
		{testUploadWindow, false, 150 * time.Second},
		{101 * time.Second, true, 50 * time.Second}, // the first poll ends the outage
		{testUploadWindow, true, testUploadWindow / 20},
	})
}

func TestAnnouncedUploadTimeCountsACoordinatorOutageLikeANewLeader(t *testing.T) {
	checkAnnouncedUploadTimes(t, []clockStep{
		{20 * time.Second, true, 280 * time.Second},
		{100 * time.Second, false, 180 * time.Second},
		{100 * time.Second, true, 80 * time.Second},
	})
}

func TestKnownIssueAnnouncedUploadTimeIsInexactAfterAnOutage(t *testing.T) {
	t.Run("the shard was unavailable, and 300 s are left", func(t *testing.T) {
		checkAnnouncedUploadTimes(t, []clockStep{{testUploadWindow, false, 150 * time.Second}})
	})
	t.Run("only this replica was unavailable, and 50 s are left", func(t *testing.T) {
		checkAnnouncedUploadTimes(t, []clockStep{
			{150 * time.Second, true, 150 * time.Second},
			{100 * time.Second, false, 150*time.Second - maxCountedPollGap},
		})
	})
}
