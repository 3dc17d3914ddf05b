package load

import (
	"context"
	"net/http"
	"testing"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/wire"
)

func TestMessageOfAPausedKeyHolderIsReported(t *testing.T) {
	s := &session{home: new(home), round: &round{plan: RoundPlan{ReportsCommittee: true}, events: eventQueue{arrived: make(chan struct{}, 1)}}}
	s.home.outageCount.Add(1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // no driver handles the event
	if s.reportEvent(ctx, Event{Kind: EventMessage, MessageKind: protocol.KindRelease}); len(s.round.events.pending) != 1 {
		t.Errorf("the pending events are %v, expected the release", s.round.events.pending)
	}
}

func TestOnlyAcceptedCheckInCounts(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusConflict, http.StatusGone, http.StatusTooManyRequests} {
		s := newTestSession()
		request := &client.Request{Route: protocol.RouteCheckIn, Arguments: []any{testRound}, Body: [][]byte{nil}}
		_, err := s.interceptRequest(t.Context(), request, func(context.Context, *client.Request) (client.Response, error) {
			return client.Response{Status: status}, nil
		})
		if hasCheckedIn := s.getResult().HasCheckedIn; err != nil || hasCheckedIn != (status == http.StatusOK) {
			t.Errorf("after status %d HasCheckedIn is %v, with error %v", status, hasCheckedIn, err)
		}
	}
}

func TestMeterThatHasTheNextBundleAwaitsNoResult(t *testing.T) {
	for lastVersion, expected := range map[protocol.RoundID]bool{testRound: true, testRound + 1: false} {
		s := newTestSession()
		s.home.lastVersion, s.hasStarted = lastVersion, true
		request := &client.Request{Route: protocol.RouteRecord, Arguments: []any{testRound}, Body: [][]byte{nil}}
		_, err := s.interceptRequest(t.Context(), request, func(context.Context, *client.Request) (client.Response, error) {
			return client.Response{Status: http.StatusOK, Body: wire.Marshal(&protocol.UploadStatus{Receipt: &protocol.Receipt{Round: testRound}})}, nil
		})
		if err != nil || !s.hasSeenReceipt || s.awaitsResult.Load() != expected {
			t.Errorf("with lastVersion %v, awaitsResult is %v and the error is %v; expected %v", lastVersion, s.awaitsResult.Load(), err, expected)
		}
	}
}
