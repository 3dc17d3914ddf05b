package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

func TestPauseOrDroppedReceiptRestartsThePresentationWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := presentationWindow{retained: map[protocol.Receipt]bool{}}
		expectDurationAfter := func(delay, expected time.Duration) {
			t.Helper()
			time.Sleep(delay)
			if duration := window.measureDuration(1); duration != expected {
				t.Errorf("the duration is %v, expected %v", duration, expected)
			}
		}
		expectDurationAfter(0, 0)
		expectDurationAfter(3*time.Second, 3*time.Second)
		expectDurationAfter(3*time.Second+1, 0)
		for range 2 {
			window.retainReceipt(&protocol.Receipt{MeterID: 1}, 1)
		}
		expectDurationAfter(time.Second, time.Second)
		window.retainReceipt(&protocol.Receipt{MeterID: 2}, 1)
		expectDurationAfter(0, 0)
	})
}
