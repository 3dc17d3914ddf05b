package httpapi

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// All compute slots are taken, so ten handshakes wait.
func TestQueuedHandshakesMoveWithoutADelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const meterCount, moveCount = 10, 4
		s := startTestServer(t, 100)
		for range cap(s.admission.computeSlots) {
			s.admission.acquireComputeSlot(nil)
		}
		var meters sync.WaitGroup
		errs := make(chan error, meterCount)
		for range meterCount {
			session := s.newSession(t, nil)
			meters.Go(func() {
				_, err := session.Try(t.Context(), bundleRequest)
				errs <- err
			})
		}
		if count := s.countPending(testRound).QueuedHandshakeCount; count != meterCount {
			t.Fatalf("%d handshakes are queued, expected %d", count, meterCount)
		}
		s.admission.moveHandshakes(moveCount)
		for range moveCount {
			if err := <-errs; protocol.GetCode(err) != protocol.Overloaded {
				t.Errorf("a moved request ends with %v, expected a deferral", err)
			}
		}
		if status := s.countPending(testRound); status.QueuedHandshakeCount != meterCount-moveCount || status.PendingCheckInCount != meterCount ||
			status.ClosedCheckInCount > 0 || s.getStatus().DeferredConnectionCount != moveCount {
			t.Errorf("after the move the status is %+v, with %d deferred connections", status, s.getStatus().DeferredConnectionCount)
		}
		time.Sleep(movedTimeoutMargin)
		if status := s.countPending(testRound); status.PendingCheckInCount != meterCount-moveCount || status.AbandonedCheckInCount > 0 {
			t.Errorf("%d meters are pending and %d have abandoned check-in, expected %d and 0", status.PendingCheckInCount, status.AbandonedCheckInCount, meterCount-moveCount)
		}
		for range cap(s.admission.computeSlots) {
			s.admission.releaseComputeSlot()
		}
		meters.Wait()
		if count := s.handshakeCount.Load(); count != meterCount-moveCount {
			t.Errorf("%d handshakes are complete, expected %d", count, meterCount-moveCount)
		}
	})
}
