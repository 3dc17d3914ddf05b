package httpapi

import (
	"context"
	"net"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

const (
	burstRate = 4000
	// maxCongestedCount bounds the admissions of one second of congestion.
	maxCongestedCount = 2 * minAdmissionRate

	nearRoundTripTime, satelliteRoundTripTime, distantRoundTripTime = time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond
)

// distanceFixture is a replica whose connections have the round trips that a test supplies.
type distanceFixture struct {
	t             *testing.T
	admission     *Admission
	publisher     *DirectivePublisher
	round         protocol.RoundID
	roundTripTime time.Duration
}

func runDistanceFixture(t *testing.T, name string, run func(f *distanceFixture)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := &distanceFixture{t: t, admission: &Admission{congestion: newCongestionDetector()}, publisher: NewDirectivePublisher()}
			measure := func(net.Conn) time.Duration { return f.roundTripTime }
			f.admission.congestion.measureRoundTripTime, f.admission.congestion.distance.measureMinRoundTripTime = measure, measure
			f.admission.SetPublisher(f.publisher)
			f.startRound(protocol.PhaseCheckIn)
			run(f)
		})
	})
}

func (f *distanceFixture) startRound(phase protocol.Phase) {
	time.Sleep(time.Minute)
	f.round++
	f.publisher.Publish(&control.Directive{Announcement: protocol.Announcement{Cursor: protocol.Cursor{Round: f.round, Phase: phase}}})
}

// runBurst returns how many of one second's arrivals are admitted. Those then authenticate as meterCount meters in turn, or not at all if that is zero.
func (f *distanceFixture) runBurst(roundTripTime time.Duration, meterCount int) (admittedCount int) {
	f.roundTripTime = roundTripTime
	ctx := context.WithValue(f.t.Context(), connectionKey{}, &meterConn{admission: f.admission, progress: new(Progress)})
	call := &Call{request: httptest.NewRequestWithContext(ctx, "GET", "/", nil)}
	for range burstRate {
		if time.Sleep(time.Second / burstRate); f.admission.isCongested(nil) {
			continue
		}
		if admittedCount++; meterCount > 0 {
			call.SampleLink(f.round, admittedCount%meterCount)
		}
	}
	return admittedCount
}

func (f *distanceFixture) expectBurst(roundTripTime time.Duration, isCongested bool) {
	f.t.Helper()
	if count := f.runBurst(roundTripTime, burstRate); isCongested && count > maxCongestedCount || !isCongested && count < burstRate {
		f.t.Errorf("round %d admits %d of %d handshakes of %v, expected isCongested to be %t", f.round, count, burstRate, roundTripTime, isCongested)
	}
}

func TestDistanceOfAKnownFleetDefersNoConnection(t *testing.T) {
	runDistanceFixture(t, "round trips above a second", func(f *distanceFixture) {
		f.runBurst(distantRoundTripTime, burstRate)
		f.startRound(protocol.PhaseCheckIn)
		f.expectBurst(distantRoundTripTime, false)
		f.expectBurst(distantRoundTripTime+congestedQueueDelay, true)
	})
	for name, meterCount := range map[string]int{"a faster flood": 0, "a faster flood with one stolen key": 1} {
		runDistanceFixture(t, name, func(f *distanceFixture) {
			f.runBurst(satelliteRoundTripTime, burstRate)
			f.startRound(protocol.PhaseCheckIn)
			f.runBurst(nearRoundTripTime, meterCount)
			f.expectBurst(satelliteRoundTripTime, false)
			f.expectBurst(satelliteRoundTripTime+congestedQueueDelay, true)
		})
	}
}

func TestQueueIsNotLearnedAsTheFleetsDistance(t *testing.T) {
	const queueDelay = 3 * time.Second
	runDistanceFixture(t, "a start behind a queue that drains once", func(f *distanceFixture) {
		f.expectBurst(queueDelay, true)
		f.expectBurst(queueDelay, true)
		f.expectBurst(nearRoundTripTime, false)
		for range 2 {
			f.expectBurst(queueDelay, true)
			f.startRound(protocol.PhaseCheckIn)
		}
		f.expectBurst(queueDelay, true)
	})
	runDistanceFixture(t, "a start during uploads that fill the queue", func(f *distanceFixture) {
		f.startRound(protocol.PhaseUpload)
		f.runBurst(queueDelay, burstRate)
		f.startRound(protocol.PhaseCheckIn)
		f.expectBurst(queueDelay, true)
	})
}

// This test passes only while its bug shows. The replica's input equals that of a fast fleet behind a queue.
func TestKnownIssueFirstRoundOfADistantFleetIsDeferred(t *testing.T) {
	runDistanceFixture(t, "round trips above a second", func(f *distanceFixture) { f.expectBurst(distantRoundTripTime, true) })
	runDistanceFixture(t, "a faster flood", func(f *distanceFixture) {
		f.runBurst(nearRoundTripTime, 0)
		f.expectBurst(satelliteRoundTripTime, true)
	})
}
