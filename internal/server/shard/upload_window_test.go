package shard

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol"
)

// runWindowModel passes 20,000 uploads through a window and a first-come queue that serves rate of them per second, which stands for the network
// or the cores. It returns the rate until nine tenths are done over the highest that a full window permits, and the median time in that queue.
func runWindowModel(t *testing.T, rate float64, drawTransitTime func(random *rand.Rand, index int) time.Duration) (efficiency float64, queueTime time.Duration) {
	const uploadCount = 20_000
	synctest.Test(t, func(t *testing.T) {
		var (
			window, random, start     = newUploadWindow(), rand.New(rand.NewPCG(1, 2)), time.Now()
			uploads                   sync.WaitGroup
			mutex                     sync.Mutex
			freeTime                  time.Time
			queueTimes, finishTimes   []time.Duration
			shortestTime, meanTransit float64
		)
		for index := range uploadCount {
			requireNoError(window.acquireSlots(t.Context(), 1))
			admissionTime, transitTime := time.Now(), drawTransitTime(random, index)+time.Duration(index) // no two end together
			if meanTransit += (transitTime.Seconds() - meanTransit) / min(float64(index+1), 200); index < uploadCount*9/10 {
				shortestTime += max(1/rate, meanTransit/maxWindowSize)
			}
			uploads.Go(func() {
				time.Sleep(transitTime)
				mutex.Lock()
				wait := max(time.Until(freeTime), 0) + time.Duration(float64(time.Second)/rate)
				freeTime, queueTimes = time.Now().Add(wait), append(queueTimes, wait)
				finishTimes = append(finishTimes, freeTime.Sub(start))
				mutex.Unlock()
				time.Sleep(wait)
				window.recordDelay(time.Since(admissionTime))
				window.releaseSlots(1)
			})
		}
		uploads.Wait()
		slices.Sort(queueTimes)
		efficiency, queueTime = shortestTime/finishTimes[uploadCount*9/10].Seconds(), queueTimes[uploadCount/2]
	})
	return efficiency, queueTime
}

func TestWindowKeepsTheQueueShortAndTheReplicaBusy(t *testing.T) {
	const millisecond = time.Millisecond
	newLogNormal := func(median time.Duration) func(*rand.Rand, int) time.Duration {
		return func(random *rand.Rand, _ int) time.Duration {
			return min(time.Duration(float64(median)*math.Exp(0.7*random.NormFloat64())), windowTimeout)
		}
	}
	newMixture := func(fastFraction float64, slowTime time.Duration) func(*rand.Rand, int) time.Duration {
		return func(random *rand.Rand, _ int) time.Duration {
			if random.Float64() < fastFraction {
				return 10 * millisecond
			}
			return slowTime
		}
	}
	for name, test := range map[string]struct {
		rate            float64
		drawTransitTime func(*rand.Rand, int) time.Duration
		minEfficiency   float64
		maxQueueTime    time.Duration
	}{
		"near meters":                    {2500, newLogNormal(20 * millisecond), 0.97, 80 * millisecond},
		"near meters and a slow replica": {700, newLogNormal(20 * millisecond), 0.97, 150 * millisecond},
		"distant meters":                 {2500, newLogNormal(120 * millisecond), 0.97, 80 * millisecond},
		"slow links":                     {2500, newLogNormal(500 * millisecond), 0.95, 80 * millisecond},
		"three sites":                    {2500, newMixture(1.0/3, 130*millisecond), 0.97, 80 * millisecond},
		"15% on very slow links":         {2500, newMixture(0.85, windowTimeout), 0.97, 80 * millisecond},
		"1% are near":                    {2500, newMixture(0.01, 150*millisecond), 0.8, 80 * millisecond},
		"6% are near":                    {2500, newMixture(0.06, 150*millisecond), 0.8, 80 * millisecond},
		"10% are near":                   {2500, newMixture(0.1, 150*millisecond), 0.8, 80 * millisecond},
		"the near meters finish first": {2500, func(_ *rand.Rand, index int) time.Duration {
			return time.Duration(10+140*min(index/5000, 1)) * millisecond
		}, 0.8, 80 * millisecond},
	} {
		efficiency, queueTime := runWindowModel(t, test.rate, test.drawTransitTime)
		t.Logf("%s: %.3f of the rate, and %v in the queue", name, efficiency, queueTime)
		if efficiency < test.minEfficiency || queueTime > test.maxQueueTime {
			t.Errorf("%s: expected at least %g and at most %v", name, test.minEfficiency, test.maxQueueTime)
		}
	}
}

func TestNextPhaseHasTheWholeWindow(t *testing.T) {
	table := newUploadingService(t).transfers
	requireNoError(table.window.acquireSlots(t.Context(), maxWindowSize))
	for _, delay := range []time.Duration{time.Millisecond, time.Second} {
		for range delaySampleCount {
			table.window.recordDelay(delay)
		}
	}
	if table.window.releaseSlots(maxWindowSize); table.window.slots.TryAcquire(maxWindowSize) {
		t.Fatal("all slots are free after a rise of the delay, expected a smaller window")
	}
	if table.reset(protocol.Cursor{Round: 2, Phase: protocol.PhaseUpload}); !table.window.slots.TryAcquire(maxWindowSize) {
		t.Errorf("the next phase has fewer than %d slots", maxWindowSize)
	}
}
