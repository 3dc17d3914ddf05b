package congestion

import (
	"math"
	"time"
)

// Probes cannot tell whose traffic has delayed or displaced them, nor a policer from a lossy link. The goodput can: congestion that lasts
// while the transfers use much less than the link has carried is not theirs. A window therefore has a floor, which follows its goodput.
const (
	sampleInterval = 500 * time.Millisecond
	// minByteRate is a tenth of the smallest supported link.
	minByteRate = 10e6 / 8
	// The floor's rate is peakFraction of the highest goodput, which decays by peakDecay per second.
	peakFraction, peakDecay = 0.6, 0.98
	// A goodput within a factor of rateTolerance equals that rate. If it stays below that under congestion, the link has lost capacity.
	rateTolerance = 1.25
	// A search for the link's capacity starts after searchDelayCount samples that were congested at the floor.
	searchDelayCount = 4
	// Each step of it multiplies the transfers by countStep, and must multiply the goodput by minGoodputStep within maxStepSampleCount samples.
	// The first of those does not count, because slow transfers have not started then, and the fast ones among them end at once.
	countStep, minGoodputStep = 1.4, 1.15
	maxStepSampleCount        = 3
)

// goodputSample describes at least sampleInterval of a window.
type goodputSample struct {
	duration      time.Duration
	transferCount float64 // the mean
	byteRate      float64
	isCongested   bool // transfers wait, and a recent probe was congested
	hasMinLimit   bool
}

// A floor is what a window admits whatever its probes report. Outside a search it is a rate, which cannot overload the link
// however fast or slow the clients are. A search raises the count instead, since the goodput of slow clients follows a count at once.
type floor struct {
	byteRate      float64
	transferCount float64 // zero except in a search

	peakRate    float64
	previous    goodputSample
	stepRate    float64 // the goodput before the search's current step
	sampleCount int     // of that step, or else toward searchDelayCount
	// No search starts until the transfers of a failed step have ended, because overload can lower the goodput too. failedCount rises as peakRate decays.
	failedCount float64
}

func (f *floor) addSample(sample goodputSample) {
	decay := math.Pow(peakDecay, sample.duration.Seconds())
	if f.failedCount /= decay; sample.byteRate > minGoodputStep*f.stepRate { // the step was only late
		f.failedCount = 0
	}
	f.advanceSearch(sample)
	f.peakRate = max(decay*f.peakRate, sample.byteRate)
	if rate := max(sample.byteRate, f.previous.byteRate); sample.isCongested && f.previous.isCongested && rateTolerance*rate < f.byteRate {
		f.peakRate = rate
	}
	f.byteRate, f.previous = max(peakFraction*f.peakRate, minByteRate), sample
}

func (f *floor) advanceSearch(sample goodputSample) {
	isSearching := f.transferCount > 0
	isAtFloor := sample.byteRate > 0 && (sample.hasMinLimit || sample.byteRate <= rateTolerance*f.byteRate)
	switch f.sampleCount++; {
	case !sample.isCongested:
		f.transferCount, f.sampleCount, f.failedCount = 0, 0, 0
	case !isSearching && (!isAtFloor || f.failedCount > 0 && sample.transferCount >= f.failedCount):
		f.sampleCount = 0
	case !isSearching && f.sampleCount >= searchDelayCount, isSearching && f.sampleCount > 1 && sample.byteRate > minGoodputStep*f.stepRate:
		// A few fast transfers can raise one sample above what the step could deliver.
		f.transferCount, f.stepRate, f.sampleCount = countStep*sample.transferCount+1, min(sample.byteRate, f.previous.byteRate), 0
	case isSearching && f.sampleCount >= maxStepSampleCount:
		f.transferCount, f.sampleCount, f.failedCount = 0, 0, decreaseFactor*f.transferCount
	}
}
