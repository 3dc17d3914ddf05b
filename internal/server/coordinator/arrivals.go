package coordinator

import (
	"slices"
	"time"
)

// arrivalTracker tells when the arrivals of a phase have stalled. Its times are ages of the phase.
type arrivalTracker struct {
	age       time.Duration // at the last observation
	lastCount int
	samples   []arrivalSample // one per increase of the count, oldest first
}

type arrivalSample struct {
	age   time.Duration
	count int // of all arrivals until then
}

// observe records a counter of arrivals, which may fall.
func (a *arrivalTracker) observe(age time.Duration, count int) {
	if len(a.samples) == 0 {
		a.samples = []arrivalSample{{age, 0}}
	} else if count > a.lastCount {
		a.samples = append(a.samples, arrivalSample{age, a.samples[len(a.samples)-1].count + count - a.lastCount})
	}
	a.age, a.lastCount = age, count
}

// countUntil returns the number of arrivals from the first observation until age.
func (a *arrivalTracker) countUntil(age time.Duration) int {
	for _, sample := range slices.Backward(a.samples) {
		if sample.age <= age {
			return sample.count
		}
	}
	return 0
}

// hasStalled reports whether the tracker has observed a whole period, with at most maxCount arrivals in it.
func (a *arrivalTracker) hasStalled(period time.Duration, maxCount float64) bool {
	for _, sample := range slices.Backward(a.samples) {
		if sample.age <= a.age-period {
			return float64(a.samples[len(a.samples)-1].count-sample.count) <= maxCount
		}
	}
	return false
}
