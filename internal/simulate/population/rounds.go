package population

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"blindcohort/internal/protocol/identity"
)

// generator holds the state of the fleet while the rounds are generated in order.
type generator struct {
	*Population
	enrolled     []bool               // by ID
	groupIndexes []uint8              // by ID, in the current round
	driftMeters  [][]identity.MeterID // by drift index, in the order in which they change
	online       []identity.MeterID   // in the previous round
}

func (p *Population) generateRounds() error {
	g := generator{
		Population:   p,
		enrolled:     make([]bool, len(p.meters)),
		groupIndexes: make([]uint8, len(p.meters)),
		driftMeters:  make([][]identity.MeterID, len(p.scenario.Drifts)),
	}
	for id, record := range p.meters {
		g.enrolled[id], g.groupIndexes[id] = id < p.scenario.EnrolledCount, record.groupIndex
	}
	for round := 1; round <= p.scenario.CountAllRounds(); round++ {
		var result Round
		if round > 1 && !p.scenario.IsMeasurementRound(round) {
			result.Removed = g.removeMeters(round)
			result.Joined = g.enrollMeters(round)
		}
		g.applyDrifts(round)
		var err error
		if result.Online, err = g.selectOnline(round); err != nil {
			return err
		}
		g.online = result.Online
		p.rounds = append(p.rounds, result)
	}
	return nil
}

func (g *generator) removeMeters(round int) []identity.MeterID {
	if g.scenario.Churn.LeaveCount == 0 {
		return nil
	}
	candidates := g.filterMeters(func(id identity.MeterID) bool { return g.enrolled[id] })
	count := min(g.scenario.Churn.LeaveCount, len(candidates))
	removed := slices.Clone(sampleCount(g.newRandom(streamRemoval, round), candidates, count))
	for _, id := range removed {
		g.enrolled[id] = false
	}
	slices.Sort(removed)
	return removed
}

func (g *generator) enrollMeters(round int) []identity.MeterID {
	joined := make([]identity.MeterID, g.scenario.Churn.JoinCount)
	for index := range joined {
		id := g.scenario.EnrolledCount + (round-2)*len(joined) + index
		g.enrolled[id], joined[index] = true, identity.MeterID(id)
	}
	return joined
}

// applyDrifts changes the groups of this round's part of each drift. Meters
// without readings do not drift, so none enters a group that is exempt from them.
func (g *generator) applyDrifts(round int) {
	for index, drift := range g.scenario.Drifts {
		if round < drift.FirstRound || round > drift.LastRound {
			continue
		}
		if round == drift.FirstRound {
			fromIndex := uint8(g.scenario.FindGroup(drift.FromProfile))
			candidates := g.filterMeters(func(id identity.MeterID) bool {
				return g.enrolled[id] && g.groupIndexes[id] == fromIndex && g.meters[id].defect != DefectEmpty
			})
			g.driftMeters[index] = sampleFraction(g.newRandom(streamDrift, index), candidates, drift.Fraction)
		}
		pending, toIndex := g.driftMeters[index], g.scenario.FindGroup(drift.ToProfile)
		count := len(pending) / (drift.LastRound - round + 1)
		for _, id := range pending[:count] {
			g.groupIndexes[id] = uint8(toIndex)
			g.groupChanges[id] = append(g.groupChanges[id], GroupChange{Round: round, GroupIndex: toIndex})
		}
		g.driftMeters[index] = pending[count:]
	}
}

// stratum is a set of groups with a fixed number of online meters: one group
// that has an online_count, or all groups that have none.
type stratum struct {
	description string
	onlineCount int
	// retained holds the meters that stay online from the previous round.
	retained []identity.MeterID
	// pools holds the other enrolled meters, by hot range index plus 1.
	pools [][]identity.MeterID
}

// newStrata returns the strata of round, and the stratum of each group.
func (g *generator) newStrata(round int) (strata, byGroup []*stratum) {
	addStratum := func(description string, onlineCount int) *stratum {
		pools := make([][]identity.MeterID, len(g.scenario.HotRanges)+1)
		strata = append(strata, &stratum{description: description, onlineCount: onlineCount, pools: pools})
		return strata[len(strata)-1]
	}
	others := addStratum("online_count, without the groups that have their own,", g.scenario.OnlineCount.GetValue(round))
	for index, group := range g.scenario.Groups {
		s := others
		if group.OnlineCount.IsSet() {
			s = addStratum(fmt.Sprintf("groups[%d].online_count", index), group.OnlineCount.GetValue(round))
			others.onlineCount -= s.onlineCount
		}
		byGroup = append(byGroup, s)
	}
	return strata, byGroup
}

// selectOnline retains the previous online set except for the turnover, and
// fills each stratum by weighted sampling without replacement.
func (g *generator) selectOnline(round int) ([]identity.MeterID, error) {
	random := g.newRandom(streamOnline, round)
	strata, byGroup := g.newStrata(round)
	for _, id := range g.online {
		if g.enrolled[id] {
			s := byGroup[g.groupIndexes[id]]
			s.retained = append(s.retained, id)
		}
	}
	isOnline := make([]bool, len(g.meters))
	for _, s := range strata {
		count := scaleCount(min(len(s.retained), s.onlineCount), 1-g.scenario.Churn.TurnoverFraction)
		s.retained = sampleCount(random, s.retained, count)
		for _, id := range s.retained {
			isOnline[id] = true
		}
	}
	for id, record := range g.meters {
		if g.enrolled[id] && !isOnline[id] {
			pool := &byGroup[g.groupIndexes[id]].pools[record.hotRangeIndex+1]
			*pool = append(*pool, identity.MeterID(id))
		}
	}
	weights := []float64{1}
	for _, hotRange := range g.scenario.HotRanges {
		weights = append(weights, hotRange.OnlineWeight)
	}
	for _, s := range strata {
		if count := s.fillOnline(random, weights, isOnline); count < s.onlineCount {
			return nil, fmt.Errorf("%s requires %d meters in round %d, but only %d are available",
				s.description, s.onlineCount, round, count)
		}
	}
	return g.filterMeters(func(id identity.MeterID) bool { return isOnline[id] }), nil
}

// fillOnline draws meters from the pools until the stratum is full or no meter
// with a positive weight is left, and returns the number of online meters.
func (s *stratum) fillOnline(random *rand.Rand, meterWeights []float64, isOnline []bool) int {
	poolWeights := make([]float64, len(s.pools))
	for index, pool := range s.pools {
		poolWeights[index] = meterWeights[index] * float64(len(pool))
	}
	count := len(s.retained)
	for ; count < s.onlineCount && sumWeights(poolWeights) > 0; count++ {
		index := drawIndex(random, poolWeights)
		isOnline[sampleCount(random, s.pools[index], 1)[0]] = true
		s.pools[index] = s.pools[index][1:]
		poolWeights[index] = meterWeights[index] * float64(len(s.pools[index]))
	}
	return count
}
