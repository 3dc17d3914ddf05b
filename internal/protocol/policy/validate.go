package policy

import (
	"cmp"
	"fmt"
	"math"
	"sort"
	"time"

	"blindcohort/internal/crypto/lattice"
)

// ParticipationLimit is the highest MaxParticipations of a valid policy.
const ParticipationLimit = 100_000

// The limits beyond which a value is a mistake whatever the other values are.
const (
	minEpsilon, maxEpsilon = 0.01, 100
	minDelta, maxDelta     = 1e-30, 1e-3
	maxNoiseMultiplier     = 1e6
	minUploadFraction      = 0.01
	// Servers know the key holders, and have ShareLifetime to steal enough of their shares.
	minShareLifetime, maxShareLifetime = time.Minute, 24 * time.Hour
	// minEligibleCount leaves room for the key holders and for the verifiers of one range.
	minEligibleCount = ExpectedKeyHolderCount + ExpectedVerifierCount
)

// Validate returns an error, with the remedy, if a meter must not take part under p. It is what
// protects homes from a careless authority. Errors name parameters as the policy file does.
func (p *Policy) Validate() error {
	if err := p.Recipe.Validate(); err != nil {
		return err
	}
	for _, check := range []func() error{
		p.checkRanges, p.checkProfiles, p.checkDrawInterval, p.checkSample, p.checkBudget, p.checkRangeSize, p.checkStolenKeyBound,
		p.checkEncryption, p.checkFailureBudget, p.checkProofAttempts,
	} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (p *Policy) checkRanges() error {
	return cmp.Or(
		CheckRange("epsilon", p.Epsilon, minEpsilon, maxEpsilon),
		CheckRange("delta", p.Delta, minDelta, maxDelta),
		CheckRange("max_participations", p.MaxParticipations, 1, ParticipationLimit),
		CheckRange("noise_multiplier", p.NoiseMultiplier, 0, maxNoiseMultiplier),
		CheckRange("min_upload_fraction", p.MinUploadFraction, minUploadFraction, 1),
		CheckRange("min_roster_size", p.MinRosterSize, minEligibleCount, lattice.RosterSizeLimit),
		CheckRange("max_roster_size", p.MaxRosterSize, p.MinRosterSize, lattice.RosterSizeLimit),
		CheckRange("min_eligible_count", p.MinEligibleCount, minEligibleCount, p.MinRosterSize),
		CheckRange("stolen_key_bound", p.StolenKeyBound, 0, lattice.RosterSizeLimit),
		CheckRange("max_round", p.MaxRound, 1, math.MaxUint32),
		CheckRange("share_lifetime", p.ShareLifetime, minShareLifetime, maxShareLifetime),
	)
}

// CheckRange returns an error unless value is in [low, high]. It rejects NaN.
func CheckRange[T cmp.Ordered](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v, expected a value from %v to %v", name, value, low, high)
}

// computeProofKeyLimit returns the most stolen keys for which the chance that an invalid upload passes is below 2^-20 per
// task. docs/spec/validity.md derives the limit.
func (p *Policy) computeProofKeyLimit() int {
	const maxAttemptCount, attemptsPerReplica, maxReplicaCount = 4_100_000, 4, 5
	return maxAttemptCount / (attemptsPerReplica * maxReplicaCount) / max(1, p.MaxParticipations)
}

func (p *Policy) checkProofAttempts() error {
	if limit := p.computeProofKeyLimit(); !p.IsObsolete() && p.StolenKeyBound > limit {
		return fmt.Errorf("stolen_key_bound %d with max_participations %d gets an invalid upload accepted with probability above 2^-20: "+
			"lower stolen_key_bound to %d, or lower max_participations", p.StolenKeyBound, p.MaxParticipations, limit)
	}
	return nil
}

func (p *Policy) checkStolenKeyBound() error {
	if !p.hasHonestContributors() {
		return fmt.Errorf("stolen_key_bound %d leaves no honest meter to add noise when min_upload_fraction %v of "+
			"min_roster_size %d upload: lower it to %d, or raise either of them",
			p.StolenKeyBound, p.MinUploadFraction, p.MinRosterSize, p.findStolenKeyBound(p.StolenKeyBound))
	}
	if probability := p.ComputeCaptureProbability(); probability > MaxCaptureProbability {
		return fmt.Errorf("stolen_key_bound %d captures a committee or a range within max_round %d with probability %.2g, "+
			"above the limit %.2g: lower it to %d, lower max_round, or raise min_eligible_count %d with a larger "+
			"minimum roster or more eligible meters", p.StolenKeyBound, p.MaxRound, probability, MaxCaptureProbability,
			p.findStolenKeyBound(p.StolenKeyBound), p.MinEligibleCount)
	}
	return nil
}

func (p *Policy) hasHonestContributors() bool {
	return p.GetRoundKeyBound() < int(p.MinUploadFraction*float64(p.MinRosterSize))
}

// findStolenKeyBound returns the largest safe StolenKeyBound up to limit.
func (p *Policy) findStolenKeyBound(limit int) int {
	candidate := *p
	return sort.Search(limit, func(bound int) bool {
		candidate.setStolenKeyBound(bound + 1)
		return !candidate.hasHonestContributors() || candidate.ComputeCaptureProbability() > MaxCaptureProbability
	})
}

// checkRangeSize keeps a verifier's download within MaxRangeSize. The range count is a multiple of the
// shard count, and so may be little more than half of the limit; the rest is slack for uneven hashing.
func (p *Policy) checkRangeSize() error {
	if limit := p.GetRangeLimit() * MaxRangeSize * 2 / 5; p.MaxRosterSize > limit {
		return fmt.Errorf("max_roster_size is %d, but min_eligible_count %d draws verifiers for at most %d meters: "+
			"lower the first or raise the second", p.MaxRosterSize, p.MinEligibleCount, limit)
	}
	return nil
}
