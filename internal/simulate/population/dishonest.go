package population

import (
	"cmp"
	"slices"

	"blindcohort/internal/protocol/identity"
)

// IsDisturbed reports whether the scenario changes the meter's requests.
func (s *Session) IsDisturbed() bool {
	return s.Retries != Retries{} || s.RequestMultiplier > 1 || s.Dropout.Occurs || s.Reboot.Occurs || s.Dishonesty != ""
}

// applyDishonesty draws the meters that change their uploads. As far as the round has enough of them, it
// takes meters that have budget, are outside the groups of exact size, and are not otherwise disturbed.
func (p *Population) applyDishonesty(round int, sessions []Session) {
	if len(p.scenario.Dishonest) == 0 {
		return
	}
	var byPriority [4][]*Session
	for _, session := range sampleCount(p.newRandom(streamDishonest, round), listPointers(sessions), len(sessions)) {
		priority := 0
		switch {
		case !p.hasBudget(session.MeterID, round):
			priority = 3
		case p.hasExactOnlineCount(session.GroupIndex):
			priority = 2
		case session.IsDisturbed():
			priority = 1
		}
		byPriority[priority] = append(byPriority[priority], session)
	}
	candidates := slices.Concat(byPriority[:]...)
	for _, dishonest := range p.scenario.Dishonest {
		if dishonest.Behavior.ChangesUpload() {
			for _, session := range candidates[:dishonest.Count] {
				session.Dishonesty, session.Factor = dishonest.Behavior, dishonest.Factor
			}
			candidates = candidates[dishonest.Count:]
		}
	}
}

// hasBudget reports whether meter id can pay for round, even if it uploaded whenever it was online.
func (p *Population) hasBudget(id identity.MeterID, round int) bool {
	remainingCount := p.scenario.Policy.MaxParticipations
	for earlier := round - 1; earlier >= remainingCount && remainingCount > 0; earlier-- {
		if _, wasOnline := slices.BinarySearch(p.GetRound(earlier).Online, id); wasOnline {
			remainingCount--
		}
	}
	return remainingCount > 0
}

// SelectBadDealers returns the members of a round's committee that deal dishonestly: the first ones, who
// are asked to deal first, unless they are disturbed. sessions is the result of [Population.ListSessions].
func (p *Population) SelectBadDealers(sessions []Session, committee []identity.MeterID) []identity.MeterID {
	var undisturbed, disturbed []identity.MeterID
	for _, id := range committee {
		index, isSimulated := slices.BinarySearchFunc(sessions, id, func(s Session, id identity.MeterID) int { return cmp.Compare(s.MeterID, id) })
		switch {
		case !isSimulated || sessions[index].Dishonesty != "":
		case sessions[index].IsDisturbed():
			disturbed = append(disturbed, id)
		default:
			undisturbed = append(undisturbed, id)
		}
	}
	candidates := slices.Concat(undisturbed, disturbed)
	return candidates[:min(p.scenario.CountBadDealers(), len(candidates))]
}
