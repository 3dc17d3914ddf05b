// Package sizing turns fleet figures into a policy and estimates what running it costs and risks.
// Start with [SizePolicy]. The estimates assume that each round's online meters are an independent, uniform
// sample of the fleet.
package sizing

import (
	"cmp"
	"fmt"
	"time"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/learning/measurement"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/policy/binomial"
)

// The values that [SizePolicy] uses for a zero field of [Request].
const (
	DefaultSlotCount = 8
	// DefaultUploadWindow is the default schedule's window, which excludes outages.
	DefaultUploadWindow = 5 * time.Minute
	// DefaultRoundCount is reduced to the number of rounds that the fleet's budgets pay for.
	DefaultRoundCount = 240
)

// The default roster bounds leave room for a quiet and for a busy round.
const (
	minRosterFactor = 0.8 // of the meters that are online and have budget in the last round
	// maxMinRosterPercent is how far minRosterFactor may rise to protect the whole fleet.
	maxMinRosterPercent = 90
	maxRosterFactor     = 1.5 // of the online meters
)

// Request describes a fleet and its training task.
type Request struct {
	FleetSize   int
	OnlineCount int // per round
	// RoundSize is the mean number of online meters that a round samples. It defaults to OnlineCount, which needs no sample.
	RoundSize int
	// DropoutFraction is the probability that a drawn meter is lost during its round.
	DropoutFraction float64
	// SlowFraction of the online meters stay out of every round, because their links are too slow.
	SlowFraction float64
	// DayCount, unless zero, is the time over which the training rounds are spread.
	DayCount int
	// UploadWindow is the time within which the shards must accept a full roster's uploads.
	UploadWindow time.Duration

	// Model, SlotCount and RoundCount are the arguments of [recipe.New].
	Model                 recipe.Model
	SlotCount, RoundCount int
	HalvesGradients       bool // see [recipe.Recipe]
	// Policy holds EligibleFraction and any overrides. Size sets its Recipe, SampleFraction and Lifetime, and any zero roster bound.
	Policy policy.Request
}

// SizePolicy returns a valid policy with its estimates, or an error that explains why the request is
// unsafe or cannot train, and what to change.
func SizePolicy(request Request) (*Report, error) {
	request.SlotCount = cmp.Or(request.SlotCount, DefaultSlotCount)
	request.UploadWindow = cmp.Or(request.UploadWindow, DefaultUploadWindow)
	request.Policy.MaxParticipations = cmp.Or(request.Policy.MaxParticipations, policy.DefaultMaxParticipations+request.Policy.ProfileYears)
	request.Policy.FleetSize = request.FleetSize
	request.RoundSize = cmp.Or(request.RoundSize, request.OnlineCount)
	if err := request.validate(); err != nil {
		return nil, err
	}
	request.Policy.Lifetime = time.Duration(request.DayCount) * day
	if request.RoundSize < request.OnlineCount {
		request.Policy.SampleFraction = float64(request.RoundSize) / float64(request.OnlineCount)
	}
	affordableRoundCount := float64(request.countTrainingUploads()) * float64(request.FleetSize) / float64(request.RoundSize)
	request.RoundCount = cmp.Or(request.RoundCount, int(min(DefaultRoundCount, affordableRoundCount)))
	var err error
	if request.Policy.Recipe, err = recipe.New(request.Model, request.SlotCount, request.RoundCount); err != nil {
		return nil, err
	}
	request.Policy.Recipe.HalvesGradients = request.HalvesGradients
	p, err := request.planPolicy()
	if err != nil {
		return nil, err
	}
	p.Seed, p.SigningUnixNano = [32]byte{}, 0 // the authority sets them when it signs
	return newReport(&request, p)
}

func (r *Request) validate() error {
	return cmp.Or(
		policy.CheckRange("fleet_size", r.FleetSize, 1, 100*lattice.RosterSizeLimit),
		policy.CheckRange("online_count", r.OnlineCount, 1, r.FleetSize),
		policy.CheckRange("round_size", r.RoundSize, 1, r.OnlineCount),
		policy.CheckRange("days", r.DayCount, 0, maxDayCount),
		policy.CheckRange("dropout_fraction", r.DropoutFraction, 0, 1),
		policy.CheckRange("slow_fraction", r.SlowFraction, 0, 0.99),
		policy.CheckRange("upload_window", r.UploadWindow, time.Second, 24*time.Hour),
		policy.CheckRange("profile_years", r.Policy.ProfileYears, 0, measurement.MaxYearCount),
		policy.CheckRange("max_participations", r.Policy.MaxParticipations, 1+r.Policy.ProfileYears, policy.ParticipationLimit),
	)
}

// getSizeName returns the parameter from which RoundSize comes.
func (r *Request) getSizeName() string {
	if r.RoundSize < r.OnlineCount {
		return "round_size"
	}
	return "online_count"
}

// planPolicy chooses the roster bounds that the request leaves open.
func (r *Request) planPolicy() (policy.Policy, error) {
	request, lastRosterSize := r.Policy, r.estimateLastRosterSize()
	if request.MinRosterSize > r.RoundSize {
		return policy.Policy{}, fmt.Errorf("min_roster_size %d is above %s %d, so no round would start: lower it",
			request.MinRosterSize, r.getSizeName(), r.RoundSize)
	}
	if request.MaxRosterSize == 0 {
		// Each shard admits an equal part, and hashing divides even a whole fleet unevenly.
		unevenFleetSize := r.FleetSize + r.FleetSize/5
		request.MaxRosterSize = min(unevenFleetSize, lattice.RosterSizeLimit, int(maxRosterFactor*float64(r.RoundSize)))
	}
	if request.MinRosterSize != 0 {
		return policy.Plan(request)
	}
	request.MinRosterSize = int(minRosterFactor * float64(min(lastRosterSize, request.MaxRosterSize)))
	if err := request.CheckEligibleCount(); err != nil && lastRosterSize < r.RoundSize {
		return policy.Policy{}, fmt.Errorf("%w; it follows from the %d of %d online meters that are fast enough and still have budget in round %d, "+
			"so a lower round_count or a higher max_participations raises it", err, lastRosterSize, r.RoundSize, r.RoundCount)
	}
	return r.planForFleet(r.fitMeasurementRounds(request))
}

// planForFleet raises the default minimum roster of request if that makes a pilot's policy fit the whole fleet. A task
// that lasts for years has many draws, and so protects fewer meters with the same roster.
func (r *Request) planForFleet(request policy.Request) (policy.Policy, error) {
	planned, err := policy.Plan(request)
	if err != nil || r.FleetSize > planned.ComputePopulationLimit().MeterCount { // a pilot, whatever its draws
		return planned, err
	}
	defaultSize := float64(request.MinRosterSize)
	for percent := int(100*minRosterFactor) + 1; planned.CheckPopulation(r.getFleet()) != nil && percent <= maxMinRosterPercent; percent++ {
		request.MinRosterSize = int(defaultSize / minRosterFactor * float64(percent) / 100)
		if raised, err := policy.Plan(request); err == nil && raised.CheckPopulation(r.getFleet()) == nil {
			return raised, nil
		}
	}
	return planned, nil
}

func (r *Request) getFleet() policy.Population {
	return policy.Population{MeterCount: r.FleetSize, EligibleCount: int(r.Policy.EligibleFraction * float64(r.FleetSize))}
}

// estimateLastRosterSize returns the mean number of meters that are online and sampled in the last round, have
// fast enough links and have not used up their participations.
func (r *Request) estimateLastRosterSize() int {
	onlineFraction := float64(r.RoundSize) / float64(r.FleetSize)
	spentFraction := binomial.ComputeUpperTail(r.countTrainingUploads(), r.RoundCount-1, onlineFraction)
	if rosterSize := r.Policy.MaxRosterSize; rosterSize > 0 && rosterSize < r.RoundSize {
		// A full roster admits the meters that check in first. At worst, all uploads come from as few as can pay for them.
		spentCount := float64(r.RoundCount-1) * float64(rosterSize) / float64(r.countTrainingUploads())
		spentFraction = min(spentFraction, spentCount/float64(r.FleetSize))
	}
	fastCount := r.RoundSize - int(r.SlowFraction*float64(r.RoundSize))
	return fastCount - int(spentFraction*float64(fastCount))
}
