package population

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/simulate/scenario"
)

// maxArrival truncates the heavy tails of arrival times.
const maxArrival = 24 * time.Hour

// Session is the behavior of one online meter in one round.
type Session struct {
	MeterID    identity.MeterID
	GroupIndex int // into Scenario.Groups: the true group in this round
	// Arrival is the delay from the opening of the round to the first request.
	Arrival time.Duration
	// RequestMultiplier is how many times the meter sends each request.
	RequestMultiplier int
	Retries           Retries
	Dropout           Interruption // disconnects until the round ends
	Reboot            Interruption // loses volatile state and continues
	// Dishonesty is the meter's change to its upload, if any. Bad dealers are selected from the committee.
	Dishonesty scenario.Behavior
	Factor     float64
}

// Retries holds a meter's retry behaviors, which are drawn independently.
type Retries struct {
	Storm       bool // retries at Scenario.Retries.StormInterval, without backoff or jitter
	Duplicate   bool // resends identical bytes to another server
	Conflicting bool // sends a second, different upload
	StaleRound  bool // resends its upload from an earlier round, if any
	Truncated   bool // first sends a truncated upload
	LostReceipt bool // loses the first receipt
}

// Interruption is an event that can occur during a session.
type Interruption struct {
	Occurs bool
	// Progress is the completed fraction of the session, uniform in [0, 1).
	Progress float64
}

// ListSessions returns the sessions of round in ascending order of meter ID.
// Each fraction of the scenario selects an exact number of meters, rounded to
// nearest. The result is computed on each call.
func (p *Population) ListSessions(round int) []Session {
	return p.ListSessionsOf(round, p.GetRound(round).Online)
}

// ListSessionsOf is [Population.ListSessions] if only the given meters take part.
func (p *Population) ListSessionsOf(round int, online []identity.MeterID) []Session {
	sessions := make([]Session, len(online))
	random := p.newRandom(streamArrival, round)
	for index, id := range online {
		sessions[index] = Session{
			MeterID:           id,
			GroupIndex:        p.GetGroupIndex(id, round),
			Arrival:           drawArrival(random, p.scenario.Arrival),
			RequestMultiplier: 1,
		}
		if hotRangeIndex := p.meters[id].hotRangeIndex; hotRangeIndex >= 0 {
			sessions[index].RequestMultiplier = p.scenario.HotRanges[hotRangeIndex].RequestMultiplier
		}
	}
	p.applyBursts(round, sessions)
	p.applyInterruptions(round, sessions)
	p.applyRetries(round, sessions)
	p.applyDishonesty(round, sessions)
	return sessions
}

func drawArrival(random *rand.Rand, arrival scenario.Arrival) time.Duration {
	if arrival.Median == 0 {
		return 0
	}
	var factor float64 // has median 1
	switch arrival.Distribution {
	case scenario.DistributionUniform:
		factor = 2 * random.Float64()
	case scenario.DistributionLognormal:
		factor = math.Exp(arrival.Shape * random.NormFloat64())
	case scenario.DistributionPareto:
		factor = math.Pow(2*(1-random.Float64()), -1/arrival.Shape)
	}
	return time.Duration(min(factor*float64(arrival.Median), float64(maxArrival)))
}

func listPointers(sessions []Session) []*Session {
	pointers := make([]*Session, len(sessions))
	for index := range sessions {
		pointers[index] = &sessions[index]
	}
	return pointers
}

// applyBursts overrides arrival times. A meter is in at most one burst of a
// round, so that a later burst does not shrink an earlier one.
func (p *Population) applyBursts(round int, sessions []Session) {
	inBurst := map[identity.MeterID]bool{}
	for index, burst := range p.scenario.Bursts {
		if burst.Round != round {
			continue
		}
		random := p.newRandom(streamBurst, index)
		candidates := slices.DeleteFunc(listPointers(sessions), func(s *Session) bool {
			return !burst.IDRange.Contains(int(s.MeterID))
		})
		count := scaleCount(len(candidates), burst.Fraction)
		candidates = slices.DeleteFunc(candidates, func(s *Session) bool { return inBurst[s.MeterID] })
		for _, session := range sampleCount(random, candidates, min(count, len(candidates))) {
			session.Arrival = burst.Start + time.Duration(random.Float64()*float64(burst.Width))
			inBurst[session.MeterID] = true
		}
	}
}

func (p *Population) applyInterruptions(round int, sessions []Session) {
	random, candidates := p.newRandom(streamReboot, round), listPointers(sessions)
	for _, session := range sampleFraction(random, candidates, p.scenario.Churn.RebootFraction) {
		session.Reboot = Interruption{Occurs: true, Progress: random.Float64()}
	}
	random = p.newRandom(streamDropout, round)
	candidates = slices.DeleteFunc(listPointers(sessions), func(s *Session) bool {
		return p.hasExactOnlineCount(s.GroupIndex)
	})
	for _, session := range sampleFraction(random, candidates, p.scenario.Churn.DropoutFraction) {
		session.Dropout = Interruption{Occurs: true, Progress: random.Float64()}
	}
}

func (p *Population) applyRetries(round int, sessions []Session) {
	retries, random, candidates := p.scenario.Retries, p.newRandom(streamRetries, round), listPointers(sessions)
	enableBehavior := func(fraction float64, enable func(*Retries)) {
		for _, session := range sampleFraction(random, candidates, fraction) {
			enable(&session.Retries)
		}
	}
	enableBehavior(retries.StormFraction, func(r *Retries) { r.Storm = true })
	enableBehavior(retries.DuplicateFraction, func(r *Retries) { r.Duplicate = true })
	enableBehavior(retries.ConflictingFraction, func(r *Retries) { r.Conflicting = true })
	enableBehavior(retries.StaleRoundFraction, func(r *Retries) { r.StaleRound = true })
	enableBehavior(retries.TruncatedFraction, func(r *Retries) { r.Truncated = true })
	enableBehavior(retries.LostReceiptFraction, func(r *Retries) { r.LostReceipt = true })
}
