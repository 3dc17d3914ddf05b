package population

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestDefaultSession(t *testing.T) {
	sessions := newPopulation(t, "enrolled_count = 10\nslot_count = 1").ListSessions(1)
	assertEqual(t, "session", sessions[3], Session{MeterID: 3, RequestMultiplier: 1})
}

func TestArrivalDistributions(t *testing.T) {
	for distribution, expectedP90 := range map[string]float64{
		`"uniform"`:                18,
		`"lognormal", shape = 0.5`: 10 * math.Exp(0.5*1.2816),
		`"pareto", shape = 2`:      10 * math.Sqrt(5),
	} {
		p := newPopulation(t, "enrolled_count = 50_000\narrival = { median_s = 10, distribution = "+distribution+" }")
		var seconds []float64
		for _, session := range p.ListSessions(1) {
			seconds = append(seconds, session.Arrival.Seconds())
		}
		slices.Sort(seconds)
		assertNear(t, distribution+" median", seconds[25_000], 10, 0.03)
		assertNear(t, distribution+" 90th percentile", seconds[45_000], expectedP90, 0.03)
	}
}

func TestBursts(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 1_000
round_count = 2
bursts = [
  { round = 2, fraction = 0.5, id_range = [0, 400], at_s = 10, width_s = 2 },
  { round = 2, fraction = 0.3, at_s = 20 },
]`)
	assertEqual(t, "delayed in round 1", countMatches(p.ListSessions(1), func(s Session) bool { return s.Arrival > 0 }), 0)
	sessions := p.ListSessions(2)
	assertEqual(t, "first burst", countMatches(sessions, func(s Session) bool {
		return s.MeterID < 400 && s.Arrival >= 10*time.Second && s.Arrival < 12*time.Second
	}), 200)
	assertEqual(t, "second burst", countMatches(sessions, func(s Session) bool { return s.Arrival == 20*time.Second }), 300)
}

func TestBehaviorCounts(t *testing.T) {
	sessions := newPopulation(t, `
enrolled_count = 10_000
groups = [{ profile = "standard", share = 0.8 }, { profile = "heat_pump", share = 0.2, online_count = 2_000 }]
churn = { dropout_fraction = 0.5, reboot_fraction = 0.07 }

[retries]
storm_fraction = 0.01
duplicate_fraction = 0.02
conflicting_fraction = 0.03
stale_round_fraction = 0.04
truncated_fraction = 0.05
lost_receipt_fraction = 0.06`).ListSessions(1)
	for name, c := range map[string]struct {
		expectedCount int
		matches       func(Session) bool
	}{
		"storm":               {100, func(s Session) bool { return s.Retries.Storm }},
		"duplicate":           {200, func(s Session) bool { return s.Retries.Duplicate }},
		"conflicting":         {300, func(s Session) bool { return s.Retries.Conflicting }},
		"stale round":         {400, func(s Session) bool { return s.Retries.StaleRound }},
		"truncated":           {500, func(s Session) bool { return s.Retries.Truncated }},
		"lost receipt":        {600, func(s Session) bool { return s.Retries.LostReceipt }},
		"reboot":              {700, func(s Session) bool { return s.Reboot.Occurs }},
		"dropout":             {4000, func(s Session) bool { return s.Dropout.Occurs }},
		"exact group dropout": {0, func(s Session) bool { return s.Dropout.Occurs && s.GroupIndex == 1 }},
	} {
		assertEqual(t, name, countMatches(sessions, c.matches), c.expectedCount)
	}
	lateCount := countMatches(sessions, func(s Session) bool { return s.Dropout.Progress >= 0.75 })
	assertNear(t, "dropouts in the last quarter", float64(lateCount), 1000, 0.1)
}
