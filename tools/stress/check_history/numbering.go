package main

import (
	"flag"
	"maps"
	"slices"
	"time"
)

const (
	drawIndexCount = 8
	maxClockOffset = time.Hour
)

var meterClockOffset = flag.Duration("meter-clock-offset", 0, "how far the meters' clocks were ahead of the history's times")

// numbering holds the policy's fields from which a round number gets its time and its draw.
type numbering struct {
	startUnixSeconds              int64
	drawIntervalSeconds, maxRound uint32
}

// findNextVersion returns the first downloaded version after round id in its task, or 0 if there is none
// or another round has ended before it.
func findNextVersion(id uint64) (next uint64) {
	for version := range bundleContents {
		if version > id && version>>32 == id>>32 && (next == 0 || version < next) {
			next = version
		}
	}
	for other, r := range rounds {
		if r.result != nil && other > id && other < next {
			return 0
		}
	}
	return next
}

// checkNumbering requires that each meter encrypts with rising draws below max_round, and in no round of the future.
func checkNumbering() {
	numberings := map[uint64]numbering{} // by task sequence
	for id, r := range rounds {
		if r.result != nil {
			numberings[id>>32] = decodePolicy(r.result.Task).numbering
		}
	}
	lastDraws := map[[2]uint32]uint32{} // by task sequence and meter
	for _, id := range slices.Sorted(maps.Keys(rounds)) {
		terms, isKnown := numberings[id>>32]
		if !isKnown {
			continue
		}
		seconds := uint32(id) / drawIndexCount
		draw, roundTime := seconds/terms.drawIntervalSeconds+uint32(id)%drawIndexCount, time.Unix(terms.startUnixSeconds+int64(seconds), 0)
		for meterID, c := range rounds[id].contributions {
			evidence["draws checked"]++
			key := [2]uint32{uint32(id >> 32), meterID}
			if last, hasLast := lastDraws[key]; hasLast && draw <= last {
				addViolation("draws", "meter %d encrypted in round %s with draw %d, after draw %d", meterID, formatRound(id), draw, last)
			}
			if lastDraws[key] = draw; draw >= terms.maxRound {
				addViolation("draws", "meter %d encrypted in round %s with draw %d, expected less than %d", meterID, formatRound(id), draw, terms.maxRound)
			}
			if roundTime.Sub(c.time) > maxClockOffset+*meterClockOffset {
				addViolation("round-time", "meter %d encrypted at %v in round %s, whose time is %v", meterID, c.time, formatRound(id), roundTime)
			}
		}
	}
}
