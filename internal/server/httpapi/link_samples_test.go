package httpapi

import (
	"testing"

	"blindcohort/internal/platform/sendqueue"
	"blindcohort/internal/protocol"
	"blindcohort/internal/replica"
)

func TestLinkSampleCountsEachMeterOncePerRound(t *testing.T) {
	var samples linkSamples
	lossy, sending, reading := new(Progress), new(Progress), new(Progress)
	reading.isReadingBody.Store(true)
	deliveries := map[*Progress]sendqueue.Delivery{lossy: {RetransmittedFraction: 0.1}, sending: {RetransmittedFraction: 0.01, IsPending: true}}
	expectCounts := func(round protocol.RoundID, expected replica.ClientCounts) {
		t.Helper()
		if actual := samples.countMeters(round, func(progress *Progress) sendqueue.Delivery { return deliveries[progress] }); actual != expected {
			t.Errorf("the counts of round %d are %+v, expected %+v", round, actual, expected)
		}
	}
	for id, progress := range []*Progress{lossy, sending, reading} {
		samples.addConnection(1, id, progress)
		samples.addConnection(1, id, progress)
	}
	expectCounts(1, replica.ClientCounts{TotalCount: 3, LossyCount: 1, BusyCount: 2})
	for id := range 2 * maxLinkSampleCount {
		samples.addConnection(1, id, new(Progress))
	}
	expectCounts(1, replica.ClientCounts{TotalCount: maxLinkSampleCount, LossyCount: 1})
	expectCounts(2, replica.ClientCounts{})
	samples.addConnection(1, 0, lossy)
	expectCounts(2, replica.ClientCounts{})
}
