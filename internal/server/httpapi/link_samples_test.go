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
	deliveries := map[*Progress]sendqueue.Delivery{lossy: {RetransmittedFraction: 0.5}, sending: {RetransmittedFraction: 0.25, IsPending: true}}
	expectCounts := func(round protocol.RoundID, expected replica.ClientCounts) {
		t.Helper()
		if actual := samples.countMeters(protocol.Cursor{Round: round}, func(progress *Progress) sendqueue.Delivery { return deliveries[progress] }); actual != expected {
			t.Errorf("the counts of round %d are %+v, expected %+v", round, actual, expected)
		}
	}
	for id, progress := range []*Progress{lossy, sending, reading} {
		samples.addConnection(1, id, progress)
		samples.addConnection(1, id, progress)
	}
	expectCounts(1, replica.ClientCounts{TotalCount: 3, LossPermille: 250, BusyCount: 2})
	lossy.recordClose()
	delete(deliveries, lossy)
	expectCounts(1, replica.ClientCounts{TotalCount: 3, LossPermille: 250, BusyCount: 2})
	expectCounts(2, replica.ClientCounts{})
	samples.addConnection(1, 0, lossy)
	expectCounts(2, replica.ClientCounts{})
}

func TestLinkSampleIncludesLateMeters(t *testing.T) {
	const meterCount = 40 * maxLinkSampleCount
	var samples linkSamples
	early, late := new(Progress), new(Progress)
	for id := range meterCount {
		samples.addConnection(1, id, []*Progress{early, late}[2*id/meterCount])
	}
	deliveries := map[*Progress]sendqueue.Delivery{late: {RetransmittedFraction: 1}}
	counts := samples.countMeters(protocol.Cursor{Round: 1}, func(progress *Progress) sendqueue.Delivery { return deliveries[progress] })
	// The sample has about 160 meters, and each bound is over six standard deviations away.
	if counts.TotalCount < 64 || counts.TotalCount > maxLinkSampleCount || counts.LossPermille < 250 || counts.LossPermille > 750 {
		t.Errorf("the counts are %+v, expected 64 to %d meters of which about half are lossy", counts, maxLinkSampleCount)
	}
}

func TestLinkSampleIgnoresLossDuringTheUploads(t *testing.T) {
	var samples linkSamples
	measureLoss := func(*Progress) sendqueue.Delivery {
		return sendqueue.Delivery{RetransmittedFraction: 0.5, IsPending: true}
	}
	samples.addConnection(1, 0, new(Progress))
	samples.countMeters(protocol.Cursor{Round: 1, Phase: protocol.PhaseCertify}, measureLoss)
	samples.addConnection(1, 1, new(Progress))
	expected := replica.ClientCounts{TotalCount: 2, LossPermille: 250, BusyCount: 2}
	if actual := samples.countMeters(protocol.Cursor{Round: 1, Phase: protocol.PhaseUpload}, measureLoss); actual != expected {
		t.Errorf("the counts are %+v, expected %+v", actual, expected)
	}
}

func TestReplicaThatStartsDuringARoundHasNoLinkSampleOfIt(t *testing.T) {
	for startPhase, expectedCount := range map[protocol.Phase]uint32{protocol.PhaseIdle: 1, protocol.PhaseCheckIn: 0, protocol.PhaseUpload: 0} {
		admission := new(Admission)
		admission.MeasureLinks(protocol.Cursor{Round: 1, Phase: startPhase})
		for round, expected := range []uint32{expectedCount, 1} {
			cursor := protocol.Cursor{Round: protocol.RoundID(1 + round), Phase: protocol.PhaseUpload}
			admission.linkSamples.addConnection(cursor.Round, 0, new(Progress))
			if actual := admission.MeasureLinks(cursor).TotalCount; actual != expected {
				t.Errorf("after a start in phase %v, round %d has a sample of %d meters, expected %d", startPhase, cursor.Round, actual, expected)
			}
		}
	}
}
