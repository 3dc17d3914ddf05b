package httpapi

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
)

// The requests queue in order behind a paused window, and a move of two follows after waitTime.
func TestMoveTakesTheOldestQueuedDownloads(t *testing.T) {
	newKeyRequest := func(allowance time.Duration) client.Request {
		return client.Request{Route: protocol.RouteRoundKey, Arguments: []any{testRound}, Allowance: allowance}
	}
	fastKeyRequest, bundleRequests := newKeyRequest(time.Second), slices.Repeat([]client.Request{bundleRequest}, 3)
	for name, test := range map[string]struct {
		phase           protocol.Phase
		requests        []client.Request
		waitTime        time.Duration
		expectedIndexes []int
	}{
		"bundles":             {protocol.PhaseCheckIn, bundleRequests, minMovedWaitTime, []int{0, 1}},
		"after a short wait":  {protocol.PhaseCheckIn, bundleRequests, minMovedWaitTime / 2, nil},
		"keys of fast meters": {protocol.PhaseUpload, []client.Request{newKeyRequest(time.Minute), bundleRequest, fastKeyRequest}, minMovedWaitTime, []int{2}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, body := startTestServer(t, 100), make([]byte, 2*smallResponseSize)
			s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: testRound, Phase: test.phase}}, Bundle: body, RoundKey: body})
			s.Outbound.SetPaused(true)
			results := make([]chan error, len(test.requests))
			for index, request := range test.requests {
				session := s.newSession(t, nil)
				results[index], request.MaxResponseSize = make(chan error, 1), len(body)
				go func() {
					_, err := session.Try(t.Context(), request)
					results[index] <- err
				}()
				synctest.Wait()
			}
			time.Sleep(test.waitTime)
			s.MoveDownloads(control.UploadMove{DownloadCount: 2, Address: "other"})
			synctest.Wait()
			movedCount := len(test.expectedIndexes)
			if status := s.getStatus(); status.MovedDownloadCount != movedCount || status.QueuedDownloadCount != len(results)-movedCount {
				t.Errorf("%s: MovedDownloadCount is %d and QueuedDownloadCount %d, expected %d of %d moved", name, status.MovedDownloadCount, status.QueuedDownloadCount, movedCount, len(results))
			}
			s.Outbound.SetPaused(false)
			var movedIndexes []int
			for index, result := range results {
				if err := <-result; protocol.GetCode(err) == protocol.Unavailable {
					movedIndexes = append(movedIndexes, index)
				} else {
					requireNoError(t, err)
				}
			}
			if !slices.Equal(movedIndexes, test.expectedIndexes) {
				t.Errorf("%s: requests %v were moved, expected %v", name, movedIndexes, test.expectedIndexes)
			}
			// Moved meters that counted as dropouts would let check-in close on others that are pending.
			time.Sleep(2 * closedTimeout)
			status := control.ReplicaStatus{Round: testRound}
			if s.admission.AddPendingCounts(&status); test.phase == protocol.PhaseCheckIn && status.AbandonedCheckInCount != 0 {
				t.Errorf("%s: AbandonedCheckInCount is %d, expected 0", name, status.AbandonedCheckInCount)
			}
		})
	}
}
