package congestion

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// renoSender is the TCP state of one upload.
type renoSender struct {
	slot                        *Slot
	remainingCount, windowCount float64 // in packets
	hasLost                     bool
}

// measurePolicerLoss returns the share of the packets that a token bucket of 50 ms at 40 Mbit/s drops, if the meters have no limit of their own.
func measurePolicerLoss(t *testing.T, roundTripTime time.Duration) float64 {
	const packetRate, bucketSize, initialWindowCount = 40e6 / 8 / packetSize, 0.05 * 40e6 / 8 / packetSize, 10
	var (
		link                             = newModelLink(fleets["2 Mbit/s"], 0) // only its queue of waiters is used
		senders                          []*renoSender
		tokenCount, sentCount, dropCount float64
		probeTime                        = time.Now()
	)
	for range 20 * time.Second / roundTripTime {
		link.admitUploads(t)
		for _, upload := range link.running {
			senders = append(senders, &renoSender{slot: upload.slot, remainingCount: modelUploadSize / packetSize, windowCount: initialWindowCount})
		}
		link.running = nil
		time.Sleep(roundTripTime)
		var offeredCount float64
		for _, s := range senders {
			offeredCount += min(s.windowCount, s.remainingCount)
		}
		tokenCount = min(tokenCount, bucketSize) + packetRate*roundTripTime.Seconds()
		passedShare := min(tokenCount/offeredCount, 1)
		tokenCount, sentCount, dropCount = tokenCount-passedShare*offeredCount, sentCount+offeredCount, dropCount+(1-passedShare)*offeredCount
		senders = slices.DeleteFunc(senders, func(s *renoSender) bool { return s.sendFlight(link.window, passedShare) })
		if time.Since(probeTime) >= maxQueueingDelay {
			probeTime = time.Now()
			link.window.AdjustLimit(link.random.Float64() > math.Pow(passedShare, packetCount))
		}
	}
	return dropCount / sentCount
}

// sendFlight sends one round trip's packets, of which passedShare arrive, and reports whether the upload has ended.
func (s *renoSender) sendFlight(window *Window, passedShare float64) (hasEnded bool) {
	passedCount := passedShare * min(s.windowCount, s.remainingCount)
	if s.remainingCount == modelUploadSize/packetSize {
		window.RecordFirstFlight(passedShare < 1)
	}
	window.RecordBytes(int(passedCount * packetSize))
	switch s.remainingCount -= passedCount; {
	case s.remainingCount < 1:
		s.slot.Release()
		return true
	case passedShare < 1:
		s.windowCount, s.hasLost = max(s.windowCount/2, 2), true
	case s.hasLost:
		s.windowCount++
	default:
		s.windowCount *= 2
	}
	return false
}

// This test passes only while its bug shows. A window admits at least one transfer, and one sender that is near exceeds the policer's rate.
func TestKnownIssueNearMetersOverflowAPolicer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if lossShare := measurePolicerLoss(t, 500*time.Microsecond); lossShare < 0.2 {
			t.Errorf("the policer drops %.2f of the packets, expected at least 0.2; remove the issue from docs/known-issues.md", lossShare)
		}
	})
}
