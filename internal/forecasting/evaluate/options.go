package evaluate

import (
	"fmt"
	"math"
	"math/rand/v2"

	"blindcohort/internal/crypto/lattice"
	"blindcohort/internal/forecasting/calendar"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/recipe"
	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/privacy"
)

const (
	// minRosterDivisor ends a task when spent privacy budgets leave a tenth of the online meters.
	minRosterDivisor = 10
	// stolenKeyDivisor gives the largest stolen-key bound that a policy has by default, and so the
	// most noise.
	stolenKeyDivisor = 100
)

// Options describes the deployment whose training [Run] reproduces.
type Options struct {
	SlotCount  int `json:"slot_count"`
	RoundCount int `json:"round_count"`
	// In each round OnlineCount of FleetSize meters are online. Those with privacy budget contribute.
	FleetSize         int     `json:"fleet_size"`
	OnlineCount       int     `json:"online_count"`
	Epsilon           float64 `json:"epsilon"`
	Delta             float64 `json:"delta"`
	MaxParticipations int     `json:"max_participations"`
	// SampleCount is the largest number of homes that are trained in one round.
	SampleCount int `json:"sample_count"`
	// SweepEpsilons lists more budgets at which the private methods are trained.
	SweepEpsilons []float64 `json:"-"`
	Seed          uint64    `json:"seed"`
	// SeedCount is the number of times that every method is trained, with consecutive seeds from Seed.
	SeedCount int `json:"seed_count"`
	// HalvesGradients is that of [recipe.Recipe], for every method that trains a model.
	HalvesGradients bool `json:"halves_gradients,omitzero"`
	// Holidays count as Sundays in every method that trains a model.
	Holidays calendar.Holidays `json:"holidays,omitempty"`
	// OnProgress, if not nil, is called after each round.
	OnProgress func(finishedRoundCount, totalRoundCount int) `json:"-"`
}

// NewOptions returns the options for the reference deployment.
func NewOptions() Options {
	return Options{
		SlotCount:         8,
		RoundCount:        240,
		FleetSize:         300_000,
		OnlineCount:       40_000,
		Epsilon:           policy.DefaultEpsilon,
		Delta:             policy.DefaultDelta,
		MaxParticipations: policy.DefaultMaxParticipations,
		SampleCount:       1000,
		SweepEpsilons:     []float64{1, 16},
		Seed:              1,
		SeedCount:         3,
	}
}

// Validate reports the first option that is out of range.
func (o Options) Validate() error {
	r, err := o.newRecipe(o.SlotCount)
	if err != nil {
		return err
	}
	switch {
	case o.SampleCount < 1:
		return fmt.Errorf("sample_count is %d, expected at least 1", o.SampleCount)
	case o.SeedCount < 1:
		return fmt.Errorf("seed_count is %d, expected at least 1", o.SeedCount)
	case o.MaxParticipations < 1:
		return fmt.Errorf("max_participations is %d, expected at least 1", o.MaxParticipations)
	case o.OnlineCount < lattice.MinGroupSize || o.OnlineCount > o.FleetSize:
		return fmt.Errorf("online_count is %d, expected %d to fleet_size %d", o.OnlineCount, lattice.MinGroupSize, o.FleetSize)
	case !(o.Delta > 0 && o.Delta < 1):
		return fmt.Errorf("delta is %v, expected a value between 0 and 1", o.Delta)
	}
	rosterSizes := o.computeRosterSizes()
	if len(rosterSizes) < o.RoundCount {
		return fmt.Errorf("with max_participations %d the privacy budgets run out after round %d of %d: lower round_count or raise max_participations",
			o.MaxParticipations, len(rosterSizes), o.RoundCount)
	}
	for _, epsilon := range append([]float64{o.Epsilon}, o.SweepEpsilons...) {
		if !(epsilon > 0 && epsilon <= 1000) || math.IsNaN(o.computeNoiseMultiplier(epsilon)) {
			return fmt.Errorf("epsilon is %v, expected a value above 0 for which noise can be calibrated, such as %v", epsilon, policy.DefaultEpsilon)
		}
		if _, err := o.deriveNoise(r, epsilon, o.OnlineCount); err != nil {
			return fmt.Errorf("epsilon %v: %w", epsilon, err)
		}
	}
	return nil
}

// computeRosterSizes returns the expected number of online meters with privacy budget in each
// round. It stops early when too few are left.
func (o Options) computeRosterSizes() (sizes []int) {
	onlineFraction := float64(o.OnlineCount) / float64(o.FleetSize)
	fractions := make([]float64, min(o.MaxParticipations, o.RoundCount)) // of the fleet, by participations so far
	fractions[0] = 1
	for remaining := 1.0; len(sizes) < o.RoundCount && remaining*minRosterDivisor >= 1; {
		sizes = append(sizes, int(math.Round(remaining*float64(o.OnlineCount))))
		remaining -= onlineFraction * fractions[len(fractions)-1]
		for count := len(fractions) - 1; count > 0; count-- {
			fractions[count] += onlineFraction * (fractions[count-1] - fractions[count])
		}
		fractions[0] *= 1 - onlineFraction
	}
	return sizes
}

func (o Options) computeNoiseMultiplier(epsilon float64) float64 {
	return privacy.ComputeNoiseMultiplier(epsilon, o.Delta, o.MaxParticipations)
}

func (o Options) deriveNoise(r recipe.Recipe, epsilon float64, rosterSize int) (*lattice.Parameters, error) {
	return lattice.Derive(lattice.Spec{
		SlotCount:            r.SlotCount,
		Dimension:            r.GetUploadDimension(),
		IsCompact:            true,
		MinRosterSize:        rosterSize,
		MaxRosterSize:        o.OnlineCount,
		RosterSize:           rosterSize,
		StolenKeyBound:       rosterSize / stolenKeyDivisor,
		DishonestUploadBound: rosterSize / stolenKeyDivisor,
		NoiseMultiplier:      o.computeNoiseMultiplier(epsilon),
		MinUploadFraction:    policy.DefaultMinUploadFraction,
	})
}

func (f fold) computeRateFactor() float64 {
	return models.ComputeRateFactor(len(f.training), float64(f.countTrainingDays())/float64(max(len(f.training), 1)))
}

// sampleRound returns a round of at most count random training homes.
func (f fold) sampleRound(random *rand.Rand, count int) Round {
	order := random.Perm(len(f.training))
	return Round{ParticipantCount: min(count, len(order)), GetParticipant: func(index int) Participant { return f.training[order[index]] }}
}

// newRecipe returns the default recipe with the holidays of o.
func (o Options) newRecipe(slotCount int) (recipe.Recipe, error) {
	p, err := models.SelectParameters(0)
	if err != nil {
		return recipe.Recipe{}, err
	}
	p.Holidays = o.Holidays
	r, err := recipe.New(p.DescribeModel(), slotCount, o.RoundCount)
	r.HalvesGradients = o.HalvesGradients
	return r, err
}

// variant is one way to train.
type variant struct {
	slotCount     int
	epsilon       float64 // 0: no noise
	useTrueGroups bool
}

// newTraining returns the training of one variant on the training homes of f. All variants draw the same participants.
func (o Options) newTraining(d *Dataset, f fold, v variant, onRound RoundObserver) (Training, error) {
	r, err := o.newRecipe(v.slotCount)
	if err != nil {
		return Training{}, err
	}
	r = models.ScaleRates(r, f.computeRateFactor())

	rosterSizes := o.computeRosterSizes()
	random := rand.New(rand.NewPCG(o.Seed, 0))
	training := Training{Recipe: r, Seed: NewSeed(o.Seed), UseTrueGroups: v.useTrueGroups, OnRound: onRound}
	training.GetRound = func(number uint32) (round Round, err error) {
		round = f.sampleRound(random, min(o.SampleCount, rosterSizes[number-1]))
		round.ContributorCount, round.Weather = rosterSizes[number-1], d.weather
		if v.epsilon > 0 {
			round.Noise, err = o.deriveNoise(r, v.epsilon, round.ContributorCount)
		}
		return round, err
	}
	return training, nil
}
