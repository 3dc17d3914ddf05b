package httpapi

import (
	"context"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// After the spread, half of a million meters have checked in. The replica completes 1,000 check-ins a second, and defers 10,000 meters for the key.
func TestKeyReturnsFollowTheRateOfACongestedCheckIn(t *testing.T) {
	const completionRate, deferredCount = 1000, 10_000
	for isCongested, expected := range map[bool]struct{ minFirst, maxFirst, duration time.Duration }{
		false: {0, 30 * time.Second, deferredCount / uploadReturnRate * time.Second},
		true:  {160 * time.Second, 180 * time.Second, deferredCount / completionRate * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := startTestServer(t, 100)
			spread := s.publishMillion(protocol.PhaseCheckIn)
			s.admission.congestion.measureRoundTripTime = func(net.Conn) time.Duration { return maxRoundTripTime }
			for isCongested && !s.admission.isCongested(nil) {
				time.Sleep(time.Microsecond)
			}
			time.Sleep(spread)
			s.SetMissingUploadCount(millionCount / 2)
			for range completionRate {
				s.admission.pacer.RecordCompletion()
			}
			current, _ := s.watch.Get()
			call := &Call{request: httptest.NewRequestWithContext(context.WithValue(t.Context(), connectionKey{}, &meterConn{admission: s.admission}), "GET", "/", nil)}
			uploading := protocol.Cursor{Round: testRound, Phase: protocol.PhaseUpload}
			first := s.scheduleReturn(call, current, uploading)
			for range deferredCount {
				s.scheduleReturn(call, current, uploading)
			}
			if duration := current.keyQueue.GetBacklogTime() - first; first < expected.minFirst || first > expected.maxFirst || duration.Round(time.Second) != expected.duration {
				t.Errorf("with isCongested %v, the returns start after %v and last %v, expected %+v", isCongested, first, duration, expected)
			}
		})
	}
}
