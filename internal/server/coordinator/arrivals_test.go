package coordinator

import (
	"testing"
	"time"
)

// arrivalScript gives the observations of a tracker as functions of the seconds since the phase opened.
type arrivalScript struct {
	countArrivals func(seconds float64) int
	isUnavailable func(seconds float64) bool
	silenceStart  float64 // zero: never
}

// findClosingTime returns the first second at which hasStalled is true, or zero if that is not within 300.
func (s arrivalScript) findClosingTime(hasStalled func(*arrivalTracker) bool) float64 {
	var tracker arrivalTracker
	for tick := range 3000 {
		seconds, silentCount := float64(tick)/10, 0
		if s.silenceStart > 0 && seconds >= s.silenceStart {
			silentCount = 1
		}
		isAvailable := s.isUnavailable == nil || !s.isUnavailable(seconds)
		tracker.observe(time.Unix(1, 0).Add(time.Duration(tick)*100*time.Millisecond), s.countArrivals(seconds), isAvailable, silentCount)
		if isAvailable && hasStalled(&tracker) {
			return seconds
		}
	}
	return 0
}

func TestPhasesCloseWhenArrivalsStall(t *testing.T) {
	arriveUntil := func(end float64) func(float64) int {
		return func(seconds float64) int { return int(min(seconds, end) * 1000) }
	}
	checkIn := func(tracker *arrivalTracker) bool { return tracker.hasCheckInStalled(time.Second) }
	upload := func(missingFraction, activeFraction float64) func(*arrivalTracker) bool {
		return func(tracker *arrivalTracker) bool {
			return tracker.hasUploadStalled(time.Second, missingFraction, activeFraction)
		}
	}
	for _, test := range []struct {
		name       string
		script     arrivalScript
		hasStalled func(*arrivalTracker) bool
		expected   float64
	}{
		{"burst", arrivalScript{countArrivals: arriveUntil(5)}, checkIn, 6},
		{"steady arrivals", arrivalScript{countArrivals: arriveUntil(1000)}, checkIn, 0},
		{"long phase", arrivalScript{countArrivals: arriveUntil(90)}, checkIn, 100},
		{"stragglers", arrivalScript{countArrivals: func(seconds float64) int { return arriveUntil(5)(seconds) + int(2*seconds) }}, checkIn, 6},
		// After the outage, meters get 2 s and a quarter of its 40 s to return.
		{"outage", arrivalScript{countArrivals: arriveUntil(5), isUnavailable: func(seconds float64) bool { return seconds > 5 && seconds <= 45 }}, checkIn, 57},
		{"silent replica", arrivalScript{countArrivals: arriveUntil(5), silenceStart: 5}, checkIn, 13},
		{"usual dropouts", arrivalScript{countArrivals: arriveUntil(5)}, upload(0.02, 0), 6},
		{"many missing", arrivalScript{countArrivals: arriveUntil(5)}, upload(0.25, 0), 30},
		{"uploads in progress", arrivalScript{countArrivals: arriveUntil(5)}, upload(0.02, 0.01), 0},
	} {
		if actual := test.script.findClosingTime(test.hasStalled); actual < test.expected-0.35 || actual > test.expected+0.35 {
			t.Errorf("%s: the phase closes after %g s, expected %g s", test.name, actual, test.expected)
		}
	}
}
