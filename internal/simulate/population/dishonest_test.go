package population

import (
	"testing"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/scenario"
)

const dishonestText = `
enrolled_count = 2000
online_count = 1000
round_count = 4
groups = [{ profile = "standard", share = 0.8 }, { profile = "heat_pump", share = 0.2, online_count = 199 }]
churn = { turnover_fraction = 0.5, dropout_fraction = 0.3 }
policy = { max_participations = 2 }
dishonest = [{ behavior = "bad_deal", count = 2 }, { behavior = "garbage", count = 30 }, { behavior = "scaled_update", factor = -3 }]
`

func TestDishonestMetersCanUploadAndLeaveExactGroupsWhole(t *testing.T) {
	p, onlineCounts := newPopulation(t, dishonestText), map[identity.MeterID]int{}
	for round := 1; round <= 4; round++ {
		counts := map[scenario.Dishonest]int{}
		for _, session := range p.ListSessions(round) {
			if onlineCounts[session.MeterID]++; session.Dishonesty == "" {
				continue
			}
			counts[scenario.Dishonest{Behavior: session.Dishonesty, Factor: session.Factor}]++
			if session.GroupIndex != 0 || session.Dropout.Occurs || onlineCounts[session.MeterID] > 2 {
				t.Errorf("round %d: %+v is dishonest in its online round %d", round, session, onlineCounts[session.MeterID])
			}
		}
		assertEqual(t, "counts", counts, map[scenario.Dishonest]int{{Behavior: scenario.BehaviorGarbage}: 30, {Behavior: scenario.BehaviorScaledUpdate, Factor: -3}: 1})
	}
}

func TestBadDealersAreTheFirstUndisturbedMembers(t *testing.T) {
	sessions := []Session{{MeterID: 1}, {MeterID: 2, Dishonesty: scenario.BehaviorGarbage}, {MeterID: 3, Dropout: Interruption{Occurs: true}}, {MeterID: 4}, {MeterID: 5}}
	selected := newPopulation(t, dishonestText).SelectBadDealers(sessions, []identity.MeterID{9, 2, 3, 5, 1, 4})
	assertEqual(t, "bad dealers", selected, []identity.MeterID{5, 1})
}
