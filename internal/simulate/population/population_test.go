package population

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"blindcohort/internal/forecasting/synthetic"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/scenario"
)

func parseScenario(t testing.TB, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func newPopulation(t testing.TB, text string) *Population {
	t.Helper()
	p, err := New(parseScenario(t, text))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func assertEqual[T any](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("%s = %+v, expected %+v", name, actual, expected)
	}
}

func assertNear(t *testing.T, name string, actual, expected, relativeTolerance float64) {
	t.Helper()
	if !(math.Abs(actual-expected) <= relativeTolerance*expected) {
		t.Errorf("%s = %g, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func countMatches[T any](items []T, matches func(T) bool) int {
	count := 0
	for _, item := range items {
		if matches(item) {
			count++
		}
	}
	return count
}

func countCommon(a, sorted []identity.MeterID) int {
	return countMatches(a, func(id identity.MeterID) bool {
		_, found := slices.BinarySearch(sorted, id)
		return found
	})
}

func TestExamplesHaveExactOnlineCounts(t *testing.T) {
	paths, err := filepath.Glob("../../../scenarios/*.toml")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found %d scenarios, error = %v", len(paths), err)
	}
	for _, path := range paths {
		s, err := scenario.Load(path)
		if err != nil {
			t.Fatal(err)
		}
		p, err := New(s)
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		for round := 1; round <= s.RoundCount; round++ {
			sessions := p.ListSessions(round)
			assertEqual(t, s.Name+" online count", len(sessions), s.OnlineCount.GetValue(round))
			for index, group := range s.Groups {
				if group.OnlineCount.IsSet() {
					count := countMatches(sessions, func(s Session) bool { return s.GroupIndex == index })
					assertEqual(t, s.Name+" "+group.Profile.String(), count, group.OnlineCount.GetValue(round))
				}
			}
		}
	}
}

func TestSeedDeterminesPopulation(t *testing.T) {
	s, err := scenario.Load("../../../scenarios/meter_faults.toml")
	if err != nil {
		t.Fatal(err)
	}
	generateWithSeed := func(seed uint64) []any {
		s.Seed = seed
		p, err := New(s)
		if err != nil {
			t.Fatal(err)
		}
		return []any{p.meters, p.rounds, p.groupChanges, p.ListSessions(3), p.GetMeter(7), p.SelectFaultMeters(0)}
	}
	first, repeated, other := generateWithSeed(1), generateWithSeed(1), generateWithSeed(2)
	for index := range first {
		if !reflect.DeepEqual(first[index], repeated[index]) || reflect.DeepEqual(first[index], other[index]) {
			t.Errorf("%T is not determined by the seed, or ignores it", first[index])
		}
	}
}

func TestGroupsAndDefects(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 10_000
online_count = 2_000
groups = [
  { profile = "standard", share = 0.7 },
  { profile = "heat_pump", share = 0.2, id_range = [0, 3_000] },
  { profile = "night_shift", share = 0.1, id_range = [1_000, 2_000], online_count = 199 },
]
data = { empty_fraction = 0.1, outlier_fraction = 0.05 }`)
	var memberCounts, emptyCounts [3]int
	outlierCount := 0
	for id := range identity.MeterID(p.CountMeters()) {
		groupIndex := p.GetGroupIndex(id, 1)
		if !p.scenario.Groups[groupIndex].IDRange.Contains(int(id)) {
			t.Fatalf("meter %d is outside the range of group %d", id, groupIndex)
		}
		memberCounts[groupIndex]++
		if defect := p.GetMeter(id).Defect; defect == DefectEmpty {
			emptyCounts[groupIndex]++
		} else if defect == DefectOutlier {
			outlierCount++
		}
	}
	assertEqual(t, "member counts", memberCounts, [3]int{7000, 2000, 1000})
	assertEqual(t, "empty meters", emptyCounts[0]+emptyCounts[1], 900)
	assertEqual(t, "empty meters of the exact group", emptyCounts[2], 0)
	assertEqual(t, "meters with outliers", outlierCount, 500)
}

func TestLinksAndSegments(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 10_000
round_count = 2
churn.join_count = 1_000
links = [
  { share = 0.25, uplink_kbit_s = 80 },
  { share = 0.75, uplink_kbit_s = 8, downlink_kbit_s = 16, rate_sigma = 0.5, meters_per_segment = 400, segment_kbit_s = 800 },
]`)
	first := p.GetMeter(2499)
	assertEqual(t, "meter", first, Meter{ID: 2499, Seed: first.Seed, Eligible: true, SegmentIndex: NoSegment, UplinkBytesPerS: 10_000})
	var rates []float64
	for id := identity.MeterID(2500); id < 10_000; id++ {
		meter := p.GetMeter(id)
		if meter.Eligible || meter.LinkIndex != 1 || meter.SegmentIndex != int(id-2500)/400 || meter.SegmentBytesPerS != 100_000 ||
			meter.DownlinkBytesPerS != 2*meter.UplinkBytesPerS || p.SelectProcess(id, 7) != meter.SegmentIndex%7 {
			t.Fatalf("meter = %+v, process = %d", meter, p.SelectProcess(id, 7))
		}
		rates = append(rates, meter.UplinkBytesPerS)
	}
	slices.Sort(rates)
	assertNear(t, "median rate", rates[len(rates)/2], 1000, 0.03)
	assertNear(t, "rate at one sigma", rates[len(rates)*841/1000], 1000*math.Exp(0.5), 0.04)
	eligibleCount := countMatches(p.GetRound(2).Joined, func(id identity.MeterID) bool { return p.GetMeter(id).Eligible })
	assertNear(t, "eligible joined meters", float64(eligibleCount), 250, 0.2)
}

func TestTurnover(t *testing.T) {
	for text, expectedOverlap := range map[string]float64{
		"":                               4000,
		"churn.turnover_fraction = 0.25": 3000 + 1000*1000/17_000.0,
		"churn.turnover_fraction = 1":    800,
	} {
		p := newPopulation(t, "enrolled_count = 20_000\nonline_count = 4_000\nround_count = 2\n"+text)
		overlap := countCommon(p.GetRound(1).Online, p.GetRound(2).Online)
		assertNear(t, "meters offline in round 2 with "+text, float64(4000-overlap), 4000-expectedOverlap, 0.03)
	}
}

func TestJoinAndLeave(t *testing.T) {
	p := newPopulation(t, "enrolled_count = 1_000\nround_count = 4\nchurn = { join_count = 100, leave_count = 100 }")
	var removed []identity.MeterID
	for round := 2; round <= 4; round++ {
		meters := p.GetRound(round)
		removed = append(removed, meters.Removed...)
		assertEqual(t, "first joined ID", meters.Joined[0], identity.MeterID(1000+100*(round-2)))
		assertEqual(t, "joined meters online", countCommon(meters.Joined, meters.Online), 100)
		assertEqual(t, "removed meters online", countCommon(removed, meters.Online), 0)
	}
	slices.Sort(removed)
	assertEqual(t, "distinct removed meters", len(slices.Compact(removed)), 300)
}

func TestHotRangeWeights(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 200_000
online_count = 4_000
hot_ranges = [
  { id_range = [0, 50_000], online_weight = 3, request_multiplier = 2 },
  { id_range = [150_000, 200_000], online_weight = 0 },
]`)
	sessions := p.ListSessions(1)
	hotCount := countMatches(sessions, func(s Session) bool { return s.MeterID < 50_000 })
	assertNear(t, "hot meters online", float64(hotCount), 2400, 0.05)
	assertEqual(t, "meters that repeat requests", countMatches(sessions, func(s Session) bool { return s.RequestMultiplier == 2 }), hotCount)
	assertEqual(t, "meters of weight 0 online", countMatches(sessions, func(s Session) bool { return s.MeterID >= 150_000 }), 0)
}

func TestDrift(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 1_000
round_count = 5
groups = [{ profile = "standard", share = 1 }]
drift = { fraction = 0.3, from_profile = "standard", to_profile = "heat_pump", round_range = [2, 4] }`)
	ids := p.GetRound(1).Online
	for round, expected := range []int{0, 0, 100, 200, 300, 300} {
		count := countMatches(ids, func(id identity.MeterID) bool { return p.GetProfile(id, round) == synthetic.HeatPump })
		assertEqual(t, "heat pumps", count, expected)
	}
	changeCount := countMatches(ids, func(id identity.MeterID) bool {
		return slices.Equal(p.ListGroupChanges(id), []GroupChange{{Round: 3, GroupIndex: 1}})
	})
	assertEqual(t, "changes in round 3", changeCount, 100)
}

func TestSelectFaultMeters(t *testing.T) {
	p := newPopulation(t, `
enrolled_count = 1_000
faults = [{ round = 1, phase = "upload", action = "kill", target = "meters", fraction = 0.25, id_range = [200, 600] }]`)
	ids := p.SelectFaultMeters(0)
	if len(ids) != 100 || !slices.IsSorted(ids) || ids[0] < 200 || ids[99] >= 600 {
		t.Errorf("selected %v, expected 100 sorted IDs from 200 to 599", ids)
	}
}

func TestInfeasiblePopulations(t *testing.T) {
	for groups, expectedError := range map[string]string{
		`{ profile = "standard", share = 0.5, id_range = [0, 60] }, { profile = "heat_pump", share = 0.5, id_range = [0, 70] }`: "groups[1].id_range = [0, 70]: the group has 50 members, but only 20 IDs",
		`{ profile = "standard", share = 0.9 }, { profile = "heat_pump", share = 0.1, online_count = 11 }`:                      "groups[1].online_count requires 11 meters in round 1, but only 10",
		`{ profile = "standard", share = 0.9 }, { profile = "heat_pump", share = 0.1, online_count = 9 }`:                       "requires 91 meters in round 1, but only 90",
	} {
		_, err := New(parseScenario(t, "enrolled_count = 100\ngroups = ["+groups+"]"))
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error = %v, expected %q", err, expectedError)
		}
	}
}

func BenchmarkMillionMeters(b *testing.B) {
	for b.Loop() {
		p := newPopulation(b, `
enrolled_count = 1_000_000
online_count = 300_000
hot_ranges = [{ id_range = [0, 50_000], online_weight = 3 }]
arrival = { distribution = "lognormal", median_s = 5 }
churn.dropout_fraction = 0.05`)
		p.ListSessions(1)
	}
}
