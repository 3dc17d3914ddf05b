package httpapi

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// The rate of completion is the highest of rateSampleCount consecutive samples, so that a pause such
	// as an election does not leave the server idle afterwards.
	rateSampleTime  = time.Second
	rateSampleCount = 15
	// initialRateTime is how long a new backlog is paced at [PacerOptions.InitialRate] or more.
	initialRateTime = time.Second
	// While a whole fleet connects at once, the server completes a fraction of what it can. Near returns at that rate
	// let the surge end. During surgeTime, those beyond surgeHorizon are spaced for the time after it.
	surgeTime, surgeHorizon = 30 * time.Second, 15 * time.Second
	// shortSurgeTime limits [PacerOptions.ShortQueueLength].
	shortSurgeTime = 5 * time.Second
)

// PacerOptions configures a [Pacer]. Rates are per second.
type PacerOptions struct {
	// Headroom is the rate of returns over the rate of completions. A meter that returns early is deferred
	// again, and one that returns late leaves the server idle, so it must exceed 1.
	Headroom float64
	// MinRate is the lowest rate of returns. It must be positive.
	MinRate float64
	// InitialRate is the lowest rate of returns at the start of a backlog, before completions show the capacity.
	InitialRate float64
	// ShortQueueLength is the number of meters up to which InitialRate applies for shortSurgeTime. The surge of so few
	// ends before they return, so its low rate of completions would leave the server idle.
	ShortQueueLength int
	// MaxDelay caps a delay. The meters beyond it are spread over its second half, and so return faster than
	// the server completes them. It should cover the longest queue.
	MaxDelay time.Duration
}

// A Pacer gives return times to the meters for which a server has no room, at the rate at which the server
// completes their work. The queue then costs the server no connection and no memory per meter.
//
// A return time reserves nothing. The caller admits any meter whenever it has room, so a pacer cannot delay
// work that the server could do. It is safe for concurrent use.
type Pacer struct {
	options PacerOptions

	mutex        sync.Mutex
	samples      [rateSampleCount]int // of completions; the first is being counted
	sampleStart  time.Time
	backlogStart time.Time
	lastReturn   time.Time // of the last meter in the queue
	deferred     returnCounter
}

// NewPacer returns a pacer with an empty queue.
func NewPacer(options PacerOptions) *Pacer { return &Pacer{options: options, sampleStart: time.Now()} }

// RecordCompletion counts the end of one admitted meter's work.
func (p *Pacer) RecordCompletion() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shiftSamples(time.Now())
	p.samples[0]++
}

// ScheduleReturn adds a meter to the queue, and returns its delay for [protocol.NewDeferral]. The delay is
// at least minDelay, unless that exceeds [PacerOptions.MaxDelay].
func (p *Pacer) ScheduleReturn(minDelay time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if now.Sub(p.lastReturn) > initialRateTime {
		p.backlogStart = now
	}
	// The queue may have been spaced at a lower rate. Its gaps are then filled, instead of adding to its end.
	minDelay = max(minDelay, 0)
	interval := float64(time.Second) / p.computeReturnRate(now, minDelay)
	backlogTime := p.lastReturn.Sub(now)
	if now.Sub(p.backlogStart) >= surgeTime || backlogTime <= surgeHorizon {
		backlogTime = min(backlogTime, minDelay+time.Duration(interval*float64(p.deferred.count(now))))
	}
	delay := max(backlogTime, minDelay) + time.Duration(interval)
	if limit := p.options.MaxDelay; delay > limit {
		delay = limit - rand.N(limit/2)
	} else {
		p.lastReturn = now.Add(delay)
	}
	p.deferred.add(now, delay)
	return delay
}

// SetMaxDelay changes [PacerOptions.MaxDelay].
func (p *Pacer) SetMaxDelay(maxDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.options.MaxDelay = maxDelay
}

// SetMinRate changes [PacerOptions.MinRate].
func (p *Pacer) SetMinRate(minRate float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.options.MinRate = minRate
}

// ScheduleRandomReturn is [Pacer.ScheduleReturn] for meters whose minDelay is an estimate that changes, which would make
// their positions in a queue collide. The delay is uniform within spread after minDelay.
func (p *Pacer) ScheduleRandomReturn(minDelay, spread time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, spread := time.Now(), min(spread, p.options.MaxDelay)
	delay := min(minDelay, p.options.MaxDelay-spread) + rand.N(spread+1)
	if returnTime := now.Add(delay); returnTime.After(p.lastReturn) {
		p.lastReturn = returnTime
	}
	p.deferred.add(now, delay)
	return delay
}

// GetCompletionRate returns the highest recent number of completions per second.
func (p *Pacer) GetCompletionRate() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.shiftSamples(time.Now())
	return p.findPeakRate()
}

func (p *Pacer) findPeakRate() float64 {
	return float64(slices.Max(p.samples[:])) / rateSampleTime.Seconds()
}

// CountDeferred returns the number of meters whose return time has not come.
func (p *Pacer) CountDeferred() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.deferred.count(time.Now())
}

// GetLastReturnDelay returns the time by which all deferred meters have returned. Unlike [Pacer.GetBacklogTime], it
// includes those beyond [PacerOptions.MaxDelay].
func (p *Pacer) GetLastReturnDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); p.deferred.count(now) > 0 {
		return p.deferred.getEnd().Sub(now)
	}
	return 0
}

// GetBacklogTime returns the time until the last meter in the queue returns.
func (p *Pacer) GetBacklogTime() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(time.Until(p.lastReturn), 0)
}

func (p *Pacer) computeReturnRate(now time.Time, minDelay time.Duration) float64 {
	p.shiftSamples(now)
	rate := max(p.options.Headroom*p.findPeakRate(), p.options.MinRate)
	age := now.Sub(p.backlogStart)
	isShortSurge := age < shortSurgeTime && p.deferred.count(now) < p.options.ShortQueueLength
	if age < initialRateTime || isShortSurge || age < surgeTime && p.lastReturn.Sub(now) > minDelay+surgeHorizon {
		return max(rate, p.options.InitialRate)
	}
	return rate
}

// shiftSamples makes the first sample the one that includes now.
func (p *Pacer) shiftSamples(now time.Time) {
	elapsed := now.Sub(p.sampleStart).Truncate(rateSampleTime)
	count := int(min(elapsed/rateSampleTime, rateSampleCount))
	copy(p.samples[count:], p.samples[:])
	clear(p.samples[:count])
	p.sampleStart = p.sampleStart.Add(elapsed)
}

// returnTick is the resolution of a returnCounter.
const returnTick = 250 * time.Millisecond

// returnCounter counts return times that have not passed. Its size depends on the longest delay, and not on
// the number of meters.
type returnCounter struct {
	start      time.Time // of the first tick
	tickCounts []int
	totalCount int
}

func (c *returnCounter) add(now time.Time, delay time.Duration) {
	if c.count(now) == 0 {
		c.start, c.tickCounts = now, nil
	}
	index := int(now.Add(delay).Sub(c.start) / returnTick)
	c.tickCounts = append(c.tickCounts, make([]int, max(index+1-len(c.tickCounts), 0))...)
	c.tickCounts[index]++
	c.totalCount++
}

// remove reverts the addition of returnTime, unless that has passed.
func (c *returnCounter) remove(returnTime time.Time) {
	if index := int(returnTime.Sub(c.start) / returnTick); !returnTime.Before(c.start) && index < len(c.tickCounts) && c.tickCounts[index] > 0 {
		c.tickCounts[index]--
		c.totalCount--
	}
}

// getEnd returns a time by which all counted return times have passed.
func (c *returnCounter) getEnd() time.Time {
	return c.start.Add(time.Duration(len(c.tickCounts)) * returnTick)
}

func (c *returnCounter) count(now time.Time) int {
	for len(c.tickCounts) > 0 && now.Sub(c.start) >= returnTick {
		c.totalCount -= c.tickCounts[0]
		c.start, c.tickCounts = c.start.Add(returnTick), c.tickCounts[1:]
	}
	return c.totalCount
}
