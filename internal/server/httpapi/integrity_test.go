package httpapi

import (
	"testing"
	"testing/synctest"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
)

func TestCorruptedBundleIsNotServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, request := startTestServer(t, 100), client.Request{Route: protocol.RouteBundle, Arguments: []any{testRound - 1}, MaxResponseSize: 1 << 20}
		_, err := s.newSession(t, nil).Try(t.Context(), request)
		requireNoError(t, err)
		directive, _ := s.GetDirective()
		directive.Bundle[1000] ^= 1
		if _, err := s.newSession(t, nil).Try(t.Context(), request); protocol.GetCode(err) != protocol.Unavailable {
			t.Errorf("error = %v, expected code %d", err, protocol.Unavailable)
		}
		select {
		case <-s.WatchCorruption():
		default:
			t.Error("the publisher has not reported the corruption")
		}
	})
}
