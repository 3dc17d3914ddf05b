package main

import (
	"flag"
)

// observation is what the servers can see.
type observation struct {
	eventHistory                         []int // receipts plus first proof attempts
	age                                  float64
	count, minCount                      int
	pendingCount                         int // check-in: bundle requests without a check-in; upload: roster meters with no receipt and no open request
	rosterSize, activeCount, onTimeCount int
	isKeyReady                           bool
	history                              []int // count at each step
}

func (o *observation) getRecentFraction(period float64) float64 {
	index := len(o.history) - 1 - int(period/timeStep)
	if index < 0 || o.count == 0 {
		return 1
	}
	return float64(o.count-o.history[index]) / float64(o.count)
}

type rules struct {
	name                      string
	overlaps, prefetches      bool
	closeCheckIn, closeUpload func(*observation) bool
}

var (
	stallTimeout   = flag.Float64("stall", 1, "the stall timeout")
	checkInLimit   = flag.Float64("checkin", 0.003, "the fraction of check-ins in a stalled period")
	slowLimit      = flag.Float64("slow", 0.03, "the fraction of the roster that may be active")
	horizonDivisor = flag.Float64("horizon", 4, "a transfer is finishing if it is due within the phase's age over this")
	pendingUsual   = flag.Float64("pending", 0.035, "the missing fraction that dropouts explain")
	uploadWindow   = flag.Float64("window", 300, "the upload window")
	usesProjection = flag.Bool("projection", false, "close by projected transfer times instead of by a stall")
	detectsStop    = flag.Bool("stop", true, "also close after an abrupt end of the uploads")
	only           = flag.String("only", "", "the scenarios to run")
	ruleNames      = flag.String("rules", "released,new", "the rules to run: released, new, prefetch, serial")
	seedCount      = flag.Int("seeds", 3, "runs per scenario")
	finishingLimit = flag.Float64("finishing", 0.005, "the fraction of the roster that may be about to finish")
	stalledLimit   = flag.Float64("upload", 0.003, "the fraction of the roster in the arrivals of a stalled period")
)

func square(x float64) float64 { return x * x }

var releasedRules = rules{name: "released",
	closeCheckIn: func(o *observation) bool {
		return o.age >= 120 || o.count >= o.minCount && o.age >= 10 && o.getRecentFraction(max(5, o.age/10)) <= 0.002
	},
	closeUpload: func(o *observation) bool {
		missing := 1 - float64(o.count)/float64(o.rosterSize)
		period := max(5*square(max(missing/0.05, 1)), o.age/20)
		return o.count == o.rosterSize || o.age >= 300 ||
			o.count >= o.minCount && float64(o.activeCount) <= 0.005*float64(o.rosterSize) && o.getRecentFraction(period) <= 0.001
	}}

func getQuietPeriod(o *observation, total int) float64 {
	return *stallTimeout * square(max(float64(o.pendingCount)/float64(total) / *pendingUsual, 1))
}

var newRules = rules{name: "new", overlaps: true,
	closeCheckIn: func(o *observation) bool {
		hasStalled := o.getRecentFraction(max(*stallTimeout, o.age/10)) <= *checkInLimit
		if o.age >= 240 {
			return o.count >= o.minCount || o.count < o.minCount && hasStalled
		}
		minAge := min(getQuietPeriod(o, max(o.count+o.pendingCount, 1)), 30)
		return o.count >= o.minCount && o.age >= minAge && hasStalled
	},
	closeUpload: func(o *observation) bool {
		roster := float64(o.rosterSize)
		if *usesProjection {
			return o.count == o.rosterSize || o.count >= o.minCount &&
				float64(o.onTimeCount) <= *finishingLimit*roster && float64(o.activeCount-o.onTimeCount) <= *slowLimit*roster &&
				o.getRecentFraction(min(getQuietPeriod(o, o.rosterSize), 30)) <= 0.002
		}
		period := max(min(getQuietPeriod(o, o.rosterSize), 30), o.age/20)
		if float64(o.onTimeCount) > *finishingLimit*roster {
			period = max(period, o.age/4, 5)
		}
		index := len(o.eventHistory) - 1 - int(period/timeStep)
		hasStalled := index >= 0 && float64(o.eventHistory[len(o.eventHistory)-1]-o.eventHistory[index]) <= *stalledLimit*roster
		if short := max(min(getQuietPeriod(o, o.rosterSize), 30), period*8/(*stalledLimit*roster)); *detectsStop && float64(o.onTimeCount) <= *finishingLimit*roster && short < period {
			if index := len(o.eventHistory) - 1 - int(short/timeStep); index >= 0 && float64(o.eventHistory[len(o.eventHistory)-1]-o.eventHistory[index]) <= *stalledLimit*roster*short/period/4 {
				hasStalled = true
			}
		}
		hasFewActive := float64(o.activeCount) <= *slowLimit*roster
		if o.count < o.minCount {
			return o.age >= *uploadWindow && hasStalled && hasFewActive
		}
		return o.count == o.rosterSize || hasStalled && (hasFewActive || o.age >= *uploadWindow)
	}}
