package checker

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/history"
)

// newTimedRun returns a run whose request durations are confounded with the group in every way that a
// scenario allows: by ID range, by a lasting link rate, and by how often the group is online. Group 1 is
// slower by a further leak, in units of the jitter's sigma.
func newTimedRun(seed uint64, meterCount, roundCount int, leak float64) *run {
	random, part := rand.New(rand.NewPCG(seed, 0)), newLoadPart()
	r := &run{parts: []*loadPart{part}, roundsByID: map[protocol.RoundID]*round{}}
	for meterID := range meterCount {
		groupIndex, baseline := 0, 100+random.ExpFloat64()/2
		if meterID < meterCount/2 {
			groupIndex, baseline = random.IntN(2), baseline+50
		}
		m := new(meter)
		for number := range roundCount {
			if number > 0 && random.Float64() > 0.5+0.4*float64(groupIndex) {
				continue
			}
			usage := new(routeUsage)
			usage.sums[featureDuration] = int64(1000 * (baseline + random.NormFloat64() + leak*float64(groupIndex)))
			m.sessions = append(m.sessions, &session{
				Session: history.Session{GroupIndex: groupIndex},
				roundID: r.getRound(protocol.RoundID(number + 1)).id,
				usage:   map[protocol.Route]*routeUsage{protocol.RouteRecord: usage},
			})
		}
		part.meters[identity.MeterID(meterID)] = m
	}
	return r
}

func TestIndependence(t *testing.T) {
	for _, test := range []struct {
		name                    string
		meterCount, roundCount  int
		leak                    float64
		hasEvidence, isViolated bool
	}{
		{"no leak in 200 rounds", 1400, 200, 0, true, false},
		{"a leak of one sigma in 200 rounds", 1400, 200, 1, true, true},
		{"a leak of a quarter sigma among 40,000 meters", 40_000, 1, 0.25, true, true},
		{"too few meters", 100, 1, 0, false, false},
	} {
		for seed := range uint64(2) {
			var finding Finding
			if err := checkIndependence(newTimedRun(seed, test.meterCount, test.roundCount, test.leak), &finding); err != nil {
				t.Fatal(err)
			}
			if finding.EvidenceCount > 0 != test.hasEvidence || finding.ViolationCount > 0 != test.isViolated {
				t.Errorf("%s, seed %d: evidence %d, violations %q", test.name, seed, finding.EvidenceCount, finding.Examples)
			}
		}
	}
}

func TestQueueWaitHidesNoTimingLeak(t *testing.T) {
	for leak, isViolated := range map[time.Duration]bool{0: false, 20 * time.Millisecond: true} {
		random, part := rand.New(rand.NewPCG(1, 0)), newLoadPart()
		r := &run{parts: []*loadPart{part}, roundsByID: map[protocol.RoundID]*round{}}
		for meterID := range identity.MeterID(760) {
			s := &session{Session: history.Session{GroupIndex: random.IntN(2)}, roundID: r.getRound(1).id, usage: map[protocol.Route]*routeUsage{}}
			keyTime, wait := time.Unix(1, 0), time.Duration(random.Int64N(int64(4*time.Second)))
			encryptionTime := time.Duration(random.Int64N(int64(10*time.Millisecond))) + time.Duration(s.GroupIndex)*leak
			start := keyTime.Add(wait + encryptionTime)
			s.addUsage(&history.Exchange{Route: protocol.RouteRoundKey, StartTime: keyTime}, keyTime)
			s.addUsage(&history.Exchange{Route: protocol.RouteCommitment, StartTime: start, QueueWait: wait}, start)
			part.meters[meterID] = &meter{sessions: []*session{s}}
		}
		var finding Finding
		failOnError(t, checkIndependence(r, &finding))
		if finding.EvidenceCount == 0 || finding.ViolationCount > 0 != isViolated {
			t.Errorf("a leak of %v has the evidence %d and the violations %q, expected isViolated to be %t", leak, finding.EvidenceCount, finding.Examples, isViolated)
		}
	}
}

// The expected values are from the table in docs/privacy.md.
func TestComputeEpsilon(t *testing.T) {
	for rho, expected := range map[float64]float64{0.0202: 1, 0.0742: 2, 0.2663: 4, 0.9192: 8} {
		if actual := computeEpsilon(rho, 1e-7); math.Abs(actual-expected) > 0.002 {
			t.Errorf("computeEpsilon(%g) = %g, expected %g", rho, actual, expected)
		}
	}
}
