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
		"no directory":  {Policy{MinRosterSize: 28_800, MaxRosterSize: 54_000}, 0, 2400 * time.Millisecond, 2400 * time.Millisecond},
		"spent budgets": {Policy{MinRosterSize: 20_000, MaxRosterSize: 54_000}, 1, 2400 * time.Millisecond, 2400 * time.Millisecond},
		"whole fleet":   {Policy{MinRosterSize: 1_024_000, MaxRosterSize: 1_536_000}, 4, 26 * time.Second, 26 * time.Second},
		"sample":        {Policy{MinRosterSize: 28_800, MaxRosterSize: 54_000, SampleFraction: 1.0 / 8}, 1, 2400 * time.Millisecond, 23_333 * time.Millisecond},
		"limit":         {Policy{MinRosterSize: 4_000_000, MaxRosterSize: 4_000_000}, 1, MaxArrivalSpread, MaxArrivalSpread},
	} {
		roster, fleet := test.policy.ComputeRosterSpread(test.shardCount), test.policy.ComputeFleetSpread(test.shardCount)
		if roster.Round(time.Millisecond) != test.expectedRoster || fleet.Round(time.Millisecond) != test.expectedFleet {
			t.Errorf("%s: the spreads are %v and %v, expected %v and %v", name, roster, fleet, test.expectedRoster, test.expectedFleet)
		}
	}
}
