package congestion

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

const modelUploadSize = 150_000

// A fleet draws a meter's rate in uploads per second, and the time until its first byte.
type fleet func(*rand.Rand) (rate float64, delay time.Duration)

// newFleet returns meters of about rate, and a tenth without a limit.
func newFleet(rate, sigma float64, delay time.Duration) fleet {
	return func(random *rand.Rand) (float64, time.Duration) {
		if random.IntN(10) == 0 {
			return 1000, 0
		}
		return rate * math.Exp(sigma*random.NormFloat64()), delay
	}
}

var fleets = map[string]fleet{"2 Mbit/s": newFleet(1.6, 0.6, 100*time.Millisecond), "100 kbit/s": newFleet(0.083, 0.2, 300*time.Millisecond)}

type modelUpload struct {
	rate, sentFraction float64
	start              time.Time
	slot               *Slot
}

// modelLink shares its capacity fairly among the uploads that its window admits from an endless queue.
type modelLink struct {
	capacity           float64 // in uploads per second
	hasForeignQueue    bool    // which makes every probe congested
	isHidden           bool    // which makes every probe clear
	isOutbound         bool    // so no first flight is recorded
	ownLossProbability float64 // of a first flight on the meter's own link

	window       *Window
	fleet        fleet
	random       *rand.Rand
	admitted     chan *Slot
	waitingCount int
	fullTime     time.Duration // for which the link has been full
	running      []*modelUpload
}

func newModelLink(meters fleet, capacity float64) *modelLink {
	return &modelLink{capacity: capacity, window: newEnabledWindow(), fleet: meters, random: rand.New(rand.NewPCG(1, 2)), admitted: make(chan *Slot, 1000)}
}

func (l *modelLink) admitUploads(t *testing.T) {
	for ; l.waitingCount < 200; l.waitingCount++ {
		go func() {
			if slot, err := l.window.Acquire(t.Context(), false, modelUploadSize); err == nil {
				l.admitted <- slot
			}
		}()
	}
	for synctest.Wait(); len(l.admitted) > 0; l.waitingCount-- {
		rate, delay := l.fleet(l.random)
		l.running = append(l.running, &modelUpload{rate: rate, start: time.Now().Add(delay), slot: <-l.admitted})
	}
}

// sendBytes returns the used part of the capacity of one step.
func (l *modelLink) sendBytes(step time.Duration) float64 {
	started := slices.DeleteFunc(slices.Clone(l.running), func(u *modelUpload) bool { return u.start.After(time.Now()) })
	slices.SortStableFunc(started, func(a, b *modelUpload) int { return cmp.Compare(a.rate, b.rate) })
	capacity := l.capacity * step.Seconds()
	remaining := capacity
	for index, u := range started {
		sent := min(u.rate*step.Seconds(), remaining/float64(len(started)-index), 1-u.sentFraction)
		if u.sentFraction < 0.1 && u.sentFraction+sent >= 0.1 && !l.isOutbound {
			l.window.RecordFirstFlight(l.isHidden && (l.fullTime >= minDelayDuration || l.random.Float64() < l.ownLossProbability))
		}
		u.sentFraction, remaining = u.sentFraction+sent, remaining-sent
		l.window.RecordBytes(int(sent * modelUploadSize))
	}
	l.running = slices.DeleteFunc(l.running, func(u *modelUpload) bool {
		if u.sentFraction > 0.999 {
			u.slot.Release()
		}
		return u.sentFraction > 0.999
	})
	return 1 - remaining/capacity
}

// runUploads returns the mean utilization, and the highest count of uploads.
func (l *modelLink) runUploads(t *testing.T, duration time.Duration) (utilization float64, maxCount int) {
	const step = maxQueueingDelay / 2
	stepCount := int(duration / step)
	for index := range stepCount {
		l.admitUploads(t)
		time.Sleep(step)
		used := l.sendBytes(step)
		if l.fullTime += step; used < 0.99 {
			l.fullTime = 0
		}
		if index%2 == 0 {
			l.window.AdjustLimit(l.hasForeignQueue || !l.isHidden && l.fullTime >= minDelayDuration)
		}
		utilization, maxCount = utilization+used/float64(stepCount), max(maxCount, len(l.running))
	}
	return utilization, maxCount
}

// Each link carries 100 Mbit/s, which is ten times minByteRate.
func runModelLinks(t *testing.T, run func(t *testing.T, link *modelLink)) {
	for name, meters := range fleets {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { run(t, newModelLink(meters, 83)) })
		})
	}
}

func TestWindowFindsTheCapacityBehindAForeignQueue(t *testing.T) {
	runModelLinks(t, func(t *testing.T, link *modelLink) {
		_, ownCount := newModelLink(link.fleet, link.capacity).runUploads(t, 20*time.Second)
		link.hasForeignQueue = true
		link.runUploads(t, 30*time.Second)
		if utilization, maxCount := link.runUploads(t, 30*time.Second); utilization < 0.5 || maxCount > 2*ownCount {
			t.Errorf("up to %d uploads use %.2f of the link, expected at most %d and at least 0.5", maxCount, utilization, 2*ownCount)
		}
	})
}

// After one peer has failed, the probes show the congestion of the other.
func TestWindowKeepsItsRateWhenAForeignQueueAppears(t *testing.T) {
	runModelLinks(t, func(t *testing.T, link *modelLink) {
		link.runUploads(t, 20*time.Second)
		link.hasForeignQueue = true
		if utilization, _ := link.runUploads(t, 15*time.Second); utilization < 0.5 {
			t.Errorf("the uploads use %.2f of the link, expected at least 0.5", utilization)
		}
	})
}

func TestFloorFollowsALinkThatLosesCapacity(t *testing.T) {
	runModelLinks(t, func(t *testing.T, link *modelLink) {
		_, earlierCount := link.runUploads(t, 20*time.Second)
		link.capacity /= 4
		_, maxCount := link.runUploads(t, 2*time.Minute)
		if _, laterCount := link.runUploads(t, 20*time.Second); maxCount > 2*earlierCount || laterCount > earlierCount/2 {
			t.Errorf("up to %d uploads run after the loss and %d later, against %d before it", maxCount, laterCount, earlierCount)
		}
	})
}

func TestLossOfMostFirstFlightsLimitsTheUploads(t *testing.T) {
	for name, test := range map[string]struct {
		ownLossProbability float64
		capacity           float64
	}{"a bottleneck that no probe passes": {0, 83}, "meters that lose 3% on their own links": {0.26, 166}} {
		synctest.Test(t, func(t *testing.T) {
			link := newModelLink(fleets["2 Mbit/s"], test.capacity)
			link.isHidden, link.ownLossProbability = true, test.ownLossProbability
			link.runUploads(t, 10*time.Second) // the first growth overshoots
			if utilization, maxCount := link.runUploads(t, 10*time.Second); utilization < 0.6 || float64(maxCount) > 4*test.capacity {
				t.Errorf("%s: up to %d uploads use %.2f of the link, expected at most %.0f and at least 0.6", name, maxCount, utilization, 4*test.capacity)
			}
		})
	}
}

// Only uploads show a bottleneck that no probe passes, and only once its queue overflows.
func TestKnownIssueBottleneckOfTheMetersLimitsNoDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newModelLink(fleets["2 Mbit/s"], 83)
		link.isHidden, link.isOutbound = true, true
		if _, maxCount := link.runUploads(t, 3*time.Second); float64(maxCount) < 8*link.capacity {
			t.Errorf("only %d downloads run on a link for %.0f a second", maxCount, link.capacity)
		}
	})
}

// This test passes only while its bug shows. The minimum rate is 10 Mbit/s whatever the probes report, so the log finds no room on such a link.
func TestKnownIssueDownloadsLeaveNoRoomOnALinkOfTheMinimumRate(t *testing.T) {
	for mbitRate, staysFull := range map[float64]bool{10: true, 40: false} {
		synctest.Test(t, func(t *testing.T) {
			link := newModelLink(fleets["2 Mbit/s"], mbitRate*1e6/8/modelUploadSize)
			link.isOutbound = true
			if link.runUploads(t, time.Minute); link.fullTime > 20*time.Second != staysFull {
				t.Errorf("a link of %v Mbit/s has been full for the last %v, expected staysFull to be %t", mbitRate, link.fullTime, staysFull)
			}
		})
	}
}
