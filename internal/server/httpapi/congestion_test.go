package httpapi

import (
	"math/rand/v2"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

func TestOnlyADelayOfAllHandshakesDefersConnections(t *testing.T) {
	const connectionCount, slow, fast = 500, 2 * congestedQueueDelay, congestedQueueDelay / 2
	burstCount := congestedHandshakeCount - 1 + newCongestionDetector().limiter.Burst()
	for name, test := range map[string]struct {
		fastInterval  int // every such connection has a short round trip; 0 for none
		gap           time.Duration
		phase         protocol.Phase
		expectedCount int
	}{
		"a congested network":      {phase: protocol.PhaseCheckIn, expectedCount: burstCount},
		"95% are on slow links":    {phase: protocol.PhaseCheckIn, fastInterval: 20, expectedCount: connectionCount},
		"a small fleet, all slow":  {phase: protocol.PhaseCheckIn, gap: time.Second / minAdmissionRate, expectedCount: connectionCount},
		"uploads fill the network": {phase: protocol.PhaseUpload, expectedCount: connectionCount},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, index, admittedCount := startTestServer(t, 1000), 0, 0
			s.publishPhase(test.phase)
			s.admission.publisher.Store(s.DirectivePublisher)
			for range 2 * baselineSampleCount { // the start of the burst, before its queue
				s.admission.congestion.recordHandshake(0, 0)
			}
			s.admission.congestion.measureRoundTripTime = func(net.Conn) time.Duration {
				if index++; test.fastInterval > 0 && index%test.fastInterval == 0 {
					return fast
				}
				return slow
			}
			for range connectionCount {
				session := s.newSession(t, nil)
				if _, err := session.Try(t.Context(), bundleRequest); err == nil {
					admittedCount++
				} else if protocol.GetCode(err) != protocol.Overloaded {
					t.Errorf("%s: a request ends with %v, expected success or a deferral", name, err)
				}
				session.Close()
				time.Sleep(test.gap)
			}
			if admittedCount != test.expectedCount {
				t.Errorf("%s: %d connections are admitted, expected %d", name, admittedCount, test.expectedCount)
			}
		})
	}
}

func TestOnlyTheDelayThatAQueueAddsDefersConnections(t *testing.T) {
	const fast, satellite, queueDelay = time.Millisecond, 600 * time.Millisecond, 300 * time.Millisecond
	type period struct {
		count, rate           int
		roundTripTime, jitter time.Duration
		fastInterval          int // every such handshake is a health check; 0 for none
		isCongested           bool
	}
	burst := func(roundTripTime time.Duration) period {
		return period{count: 4000, rate: 4000, roundTripTime: roundTripTime}
	}
	queue := func(roundTripTime time.Duration) period {
		return period{count: 4000, rate: 4000, roundTripTime: roundTripTime + queueDelay, isCongested: true}
	}
	healthChecks, pause := period{count: 1001, rate: 1, roundTripTime: fast}, period{count: 1, rate: 1, roundTripTime: fast}
	for name, periods := range map[string][]period{
		"a fast fleet":                       {burst(fast)},
		"a slow fleet":                       {burst(satellite)},
		"a slow fleet with uneven links":     {{count: 20_000, rate: 4000, roundTripTime: 300 * time.Millisecond, jitter: 2 * time.Second}},
		"a slow fleet after health checks":   {healthChecks, burst(satellite), healthChecks, burst(satellite)},
		"a slow fleet among health checks":   {{count: 4000, rate: 4000, roundTripTime: satellite, fastInterval: 100}},
		"50 health checks at once":           {burst(satellite), {count: 50, rate: 4000, roundTripTime: fast}, burst(satellite)},
		"a slow fleet after a slower flood":  {burst(satellite), queue(5 * time.Second), burst(satellite)},
		"a slow fleet behind a queue":        {healthChecks, burst(satellite), queue(satellite), burst(satellite)},
		"a queue that lasts 100 s":           {burst(fast), {count: 50_000, rate: 500, roundTripTime: fast + queueDelay, isCongested: true}, burst(fast)},
		"a queue and a pause of the replica": {burst(fast), queue(fast), pause, pause, queue(fast)},
		"a short queue at the start":         {burst(40 * time.Millisecond), {count: 4000, rate: 4000, roundTripTime: congestedQueueDelay, isCongested: true}},
		"a queue after a slow flood":         {burst(900 * time.Millisecond), burst(fast), queue(fast)},
		"a start behind a full queue":        {queue(time.Second), queue(time.Second), burst(fast)},
		"a full queue and a long pause":      {burst(fast), queue(time.Second), pause, {count: 200, rate: 10, roundTripTime: time.Second}, queue(time.Second)},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				admission, random := &Admission{congestion: newCongestionDetector()}, rand.New(rand.NewPCG(1, 2))
				for periodIndex, p := range periods {
					admittedCount := 0
					for index := 1; index <= p.count; index++ {
						roundTripTime := p.roundTripTime + time.Duration(random.Float64()*float64(p.jitter))
						if p.fastInterval > 0 && index%p.fastInterval == 0 {
							roundTripTime = fast
						}
						admission.congestion.measureRoundTripTime = func(net.Conn) time.Duration { return roundTripTime }
						if !admission.isCongested(nil) {
							admittedCount++
						}
						time.Sleep(time.Second / time.Duration(p.rate))
					}
					minCount, maxCount := p.count, p.count
					if p.isCongested {
						minCount = p.count / p.rate * minAdmissionRate
						maxCount = minCount + congestedHandshakeCount + admission.congestion.limiter.Burst()
					}
					if admittedCount < minCount || admittedCount > maxCount {
						t.Errorf("period %d admits %d connections, expected %d to %d", periodIndex, admittedCount, minCount, maxCount)
					}
				}
			})
		})
	}
}
