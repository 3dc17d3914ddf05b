package httpapi

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
)

// publishBundle publishes and returns a bundle with the version round.
func (s *testServer) publishBundle(round protocol.RoundID) []byte {
	bundle := wire.Marshal(&protocol.Bundle{Version: round, Models: bytes.Repeat([]byte("models"), 8<<10)})
	s.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: round, Phase: protocol.PhaseCheckIn}}, Bundle: bundle})
	return bundle
}

func newBundlePoll(target protocol.RoundID, stored protocol.StoredBundle) client.Request {
	return client.Request{Route: protocol.RouteAnnouncement, Arguments: []any{target, protocol.PhaseIdle}, StoredBundle: &stored}
}

// requireAttachedBundle also requires that the publisher has counted one meter.
func (s *testServer) requireAttachedBundle(t *testing.T, response client.Response, round protocol.RoundID, bundle []byte) {
	t.Helper()
	var announcement protocol.Announcement
	requireNoError(t, wire.Unmarshal(response.Announcement, &announcement))
	if count := s.getStatus().BundleRequestCount; announcement.Round != round || !bytes.Equal(response.Body, bundle) || count != 1 {
		t.Errorf("round is %v, with %d bytes and BundleRequestCount %d; expected %v with the bundle of %d bytes, and 1", announcement.Round, len(response.Body), count, round, len(bundle))
	}
}

func TestPollGetsOnlyABundleThatTheMeterNeeds(t *testing.T) {
	round := protocol.NewRoundID(2, 5)
	for name, test := range map[string]struct {
		target, version        protocol.RoundID
		hasContent, isAttached bool
	}{
		"no bundle":          {round, protocol.NewRoundID(2, 0), false, true},
		"older bundle":       {round, round - 1, false, true},
		"renumbered bundle":  {round, round - 1, true, false},
		"same version":       {round, round, false, false},
		"newer bundle":       {round, round + 1, false, false},
		"earlier task":       {round, testRound, false, false},
		"target not reached": {round + 1, round - 1, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, stored := startTestServer(t, 100), protocol.StoredBundle{Version: test.version}
				if test.hasContent {
					stored.ContentTag = protocol.ComputeContentTag(s.publishBundle(test.version))
				}
				bundle := s.publishBundle(round)
				response, err := s.newSession(t, nil).Try(t.Context(), newBundlePoll(test.target, stored))
				if requireNoError(t, err); test.isAttached {
					s.requireAttachedBundle(t, response, round, bundle)
					return
				}
				requireNoError(t, wire.Unmarshal(response.Body, new(protocol.Announcement)))
				if count := s.getStatus().BundleRequestCount; response.Announcement != nil || count != 0 {
					t.Errorf("the header is %x and BundleRequestCount is %d, expected neither", response.Announcement, count)
				}
			})
		})
	}
}

func TestHeldPollGetsTheNextBundle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, bundles := startTestServer(t, 100), make(chan []byte, 1)
		time.AfterFunc(time.Second, func() { bundles <- s.publishBundle(testRound + 1) })
		request := newBundlePoll(testRound+1, protocol.StoredBundle{Version: testRound})
		request.Wait = client.MinWait
		response, err := s.newSession(t, nil).Try(t.Context(), request)
		requireNoError(t, err)
		s.requireAttachedBundle(t, response, testRound+1, <-bundles)
	})
}

// The meter of a long hold counts as sleeping until its next request, which it would send only after the download.
func TestPollAfterALongHoldGetsNoBundle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startTestServer(t, 100)
		s.publishPhase(protocol.PhaseIdle)
		s.updatePublication(func(p *publication) {
			p.nextRound.NextRoundSchedule = control.NextRoundSchedule{Round: testRound, IsPaused: true}
		})
		time.AfterFunc(time.Minute, func() { s.publishBundle(testRound + 1) })
		request := newBundlePoll(testRound+1, protocol.StoredBundle{Version: testRound})
		request.Wait, request.IdleSince = client.MinWait, time.Now().Add(-time.Hour)
		response, err := s.newSession(t, nil).Try(t.Context(), request)
		requireNoError(t, err)
		var announcement protocol.Announcement
		if err := wire.Unmarshal(response.Body, &announcement); err != nil || response.Announcement != nil || announcement.Round != testRound+1 {
			t.Errorf("the response has %d bytes and round %v, expected only the announcement of round %v", len(response.Body), announcement.Round, testRound+1)
		}
	})
}

func TestAttachedBundleIsResumed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cutSize = 20_000
		s, receivedSize := startTestServer(t, 100), 0
		bundle := s.publishBundle(testRound + 1)
		session := s.newSession(t, func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
			response, err := send(ctx, request)
			if err == nil && receivedSize == 0 {
				response.Body, err = response.Body[:cutSize], errors.New("the link has failed")
			}
			receivedSize += len(response.Body)
			return response, err
		})
		response, err := session.Download(t.Context(), newBundlePoll(testRound+1, protocol.StoredBundle{Version: testRound}))
		requireNoError(t, err)
		if s.requireAttachedBundle(t, response, testRound+1, bundle); receivedSize != len(bundle) {
			t.Errorf("%d bytes were received, expected %d", receivedSize, len(bundle))
		}
	})
}
