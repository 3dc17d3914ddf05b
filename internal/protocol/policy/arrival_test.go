package policy

import (
	"testing"
	"time"
)

func TestSpreadFollowsTheRosterAndTheShards(t *testing.T) {
	for name, test := range map[string]struct {
		policy                        Policy
		shardCount                    int
		expectedRoster, expectedFleet time.Duration
	}{
		"no directory":  {Policy{MinRosterSize: 38_400, MaxRosterSize: 72_000}, 0, 4 * time.Second, 4 * time.Second},
		"spent budgets": {Policy{MinRosterSize: 20_000, MaxRosterSize: 72_000}, 1, 4 * time.Second, 4 * time.Second},
		"whole fleet":   {Policy{MinRosterSize: 960_000, MaxRosterSize: 1_440_000}, 4, 25 * time.Second, 25 * time.Second},
		"sample":        {Policy{MinRosterSize: 38_400, MaxRosterSize: 72_000, SampleFraction: 1.0 / 16}, 1, 4 * time.Second, 64 * time.Second},
		"limit":         {Policy{MinRosterSize: 4_000_000, MaxRosterSize: 4_000_000}, 1, MaxArrivalSpread, MaxArrivalSpread},
	} {
		roster, fleet := test.policy.ComputeRosterSpread(test.shardCount), test.policy.ComputeFleetSpread(test.shardCount)
		if roster != test.expectedRoster || fleet != test.expectedFleet {
			t.Errorf("%s: the spreads are %v and %v, expected %v and %v", name, roster, fleet, test.expectedRoster, test.expectedFleet)
		}
	}
}
