package client

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/platform/ctxtime"
	"blindcohort/internal/protocol/policy"
)

// Each session of the model stands for modelScale of fleetSize meters, and each packet for as many packets.
const (
	fleetSize, modelScale = 300_000, 200
	maxQueueDelay         = 7 * time.Second
	// deferralPacketCount is what a deferral takes besides the SYN and its answer. Any other answer takes more.
	deferralPacketCount = 3
)

// The times at which Linux repeats a SYN, and its answer to one.
var (
	synTimes    = []time.Duration{0, time.Second, 2 * time.Second, 3 * time.Second, 4 * time.Second, 5 * time.Second, 7 * time.Second, 11 * time.Second, 19 * time.Second}
	answerTimes = []time.Duration{time.Second, 3 * time.Second, 7 * time.Second, 15 * time.Second}
)

// packetQueue is a drop-tail queue that both directions of a shard's network share.
type packetQueue struct {
	packetTime time.Duration

	mutex    sync.Mutex
	idleTime time.Time // when the queued packets have passed
	// fullDuration is the time for which the queue has exceeded a second.
	fullDuration time.Duration
}

// sendPacket calls onArrival later, unless the queue drops the packet.
func (q *packetQueue) sendPacket(onArrival func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delay := max(time.Until(q.idleTime), 0) + q.packetTime
	if delay > maxQueueDelay {
		return
	}
	if q.idleTime = time.Now().Add(delay); delay > time.Second {
		q.fullDuration += q.packetTime
	}
	time.AfterFunc(delay, onArrival)
}

// dial sends the packets of both kernels for one connection attempt, and returns nil once a SYN is answered.
func (q *packetQueue) dial(ctx context.Context) error {
	var isHalfOpen atomic.Bool
	start := time.Now()
	waiting, endWait := context.WithCancel(ctx)
	defer endWait()
	sendAnswer := func() {
		q.sendPacket(func() {
			endWait()
			q.sendPacket(func() { isHalfOpen.Store(false) }) // an acknowledgment, or a reset
		})
	}
	receiveSYN := func() {
		if sendAnswer(); isHalfOpen.Swap(true) {
			return
		}
		for _, delay := range answerTimes {
			time.AfterFunc(delay, func() {
				if isHalfOpen.Load() {
					sendAnswer()
				}
			})
		}
	}
	for _, offset := range synTimes {
		if ctxtime.Sleep(waiting, offset-time.Since(start)) == nil {
			q.sendPacket(receiveSYN)
		}
	}
	if <-waiting.Done(); ctx.Err() != nil {
		return ctx.Err()
	}
	for range deferralPacketCount - 1 {
		q.sendPacket(func() {})
	}
	return nil
}

// packetScenario is a fleet that connects within its spread. It is a lower bound on the load, since a meter ends with its first TCP handshake.
type packetScenario struct {
	packetRate       int           // of the shard's network, per second
	transferDuration time.Duration // for which other packets take the whole capacity at first
}

// measureFullDuration returns how long the queue exceeds a second. The sessions' random backoff varies that by a few percent.
func measureFullDuration(t *testing.T, scenario packetScenario) (duration time.Duration) {
	spread := (&policy.Policy{MinRosterSize: fleetSize * 4 / 5}).ComputeRosterSpread(1)
	synctest.Test(t, func(t *testing.T) {
		var meters sync.WaitGroup
		queue := &packetQueue{packetTime: time.Second * modelScale / time.Duration(scenario.packetRate)}
		meters.Go(func() {
			for start := time.Now(); time.Since(start) < scenario.transferDuration; time.Sleep(queue.packetTime) {
				queue.sendPacket(func() {})
			}
		})
		for index := range fleetSize / modelScale {
			meters.Go(func() {
				ctx, finish := context.WithCancel(t.Context())
				defer finish()
				session := New(Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
					if err := queue.dial(ctx); err != nil {
						return nil, err
					}
					finish()
					return nil, context.Canceled
				}}).NewSession([]string{"a", "b", "c"})
				session.GetRetrySpread = func() (time.Duration, bool) { return spread, true }
				time.Sleep(spread * modelScale / fleetSize * time.Duration(index))
				_, _ = session.Send(ctx, testRequest) // ends with finish
			})
		}
		meters.Wait()
		time.Sleep(time.Minute) // the last packets arrive
		duration = queue.fullDuration
	})
	return duration
}

// This test passes only while its bug shows. The spread is 24 s, and the second network needs 33 s for one deferral of each meter.
func TestKnownIssueArrivalsSaturateANetworkThatIsShortOfPackets(t *testing.T) {
	if duration := measureFullDuration(t, packetScenario{packetRate: 3 * 120_000}); duration > 0 {
		t.Errorf("the queue of the reference network is full for %v, expected 0", duration)
	}
	if duration := measureFullDuration(t, packetScenario{packetRate: 3 * 15_000}); duration < 90*time.Second {
		t.Errorf("the queue is full for %v, expected at least 90 s; remove the issue from docs/known-issues.md", duration)
	}
}

// This test passes only while its bug shows. The network carries the fleet's connections, unless transfers have filled its queue first.
func TestKnownIssueConnectionAttemptsKeepAQueueFull(t *testing.T) {
	const packetRate, transferDuration = 120_000, 10 * time.Second
	if duration := measureFullDuration(t, packetScenario{packetRate: packetRate}); duration > 0 {
		t.Errorf("without transfers the queue is full for %v, expected 0", duration)
	}
	if duration := measureFullDuration(t, packetScenario{packetRate, transferDuration}); duration < 4*transferDuration {
		t.Errorf("the queue is full for %v, expected at least %v; remove the issue from docs/known-issues.md", duration, 4*transferDuration)
	}
}
