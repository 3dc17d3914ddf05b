package policy

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"sort"
	"time"

	"blindcohort/internal/crypto/vrf"
	"blindcohort/internal/protocol/identity"
	"blindcohort/internal/protocol/policy/binomial"
)

// Under a sampled policy, the VRF output of a draw also says whether the meter may take part at all. A draw belongs
// to one DrawInterval, so a meter knows when it is needed, and sleeps otherwise. journal/sampled-rounds.md has the argument.
const (
	// MaxRefreshDelay is the time within which a meter outside the sample learns of new models, weather and tasks.
	MaxRefreshDelay = time.Hour
	// DefaultSampledDrawInterval is also the longest wait for the replacement of a committee.
	DefaultSampledDrawInterval = 5 * time.Minute
	// MinSampledDrawInterval leaves the coordinator time to publish a version and to open its round.
	MinSampledDrawInterval = 5 * time.Second

	minSampleFraction = 1e-4
	// plannedExcessProbability is the part of [MaxCaptureProbability] that [Plan] spends on SampledKeyBound.
	plannedExcessProbability = MaxCaptureProbability / 4
)

// IsSampled reports whether only a sample of the meters may join each round.
func (p *Policy) IsSampled() bool { return p.SampleFraction != 0 }

// GetSampleProbability returns SampleFraction, or 1 if p is not sampled.
func (p *Policy) GetSampleProbability() float64 { return cmp.Or(p.SampleFraction, 1) }

// GetRoundKeyBound returns the most stolen keys in one round. Noise and encryption are sized for it.
func (p *Policy) GetRoundKeyBound() int {
	if p.IsSampled() {
		return p.SampledKeyBound
	}
	return p.StolenKeyBound
}

// IsInSample reports whether a meter with the given VRF output of a draw may take part in it. The second eight bytes, a
// big-endian fraction of 2^64, must be below SampleFraction. A meter enrolled after p was signed is in no sample: knowing
// Seed, it could have generated VRF keys until a chosen draw sampled one.
func (p *Policy) IsInSample(credential *identity.Credential, output vrf.Output) bool {
	return !p.IsSampled() || credential.FirstSequence <= p.Sequence && binary.BigEndian.Uint64(output[8:]) < uint64(math.Ldexp(p.SampleFraction, 64))
}

// computeExcessProbability bounds the probability that any of the MaxRound draws samples over SampledKeyBound stolen keys.
func (p *Policy) computeExcessProbability() float64 {
	if !p.IsSampled() {
		return 0
	}
	return float64(p.MaxRound) * binomial.ComputeUpperTail(p.SampledKeyBound+1, p.StolenKeyBound, p.SampleFraction)
}

// setStolenKeyBound also sets the least SampledKeyBound that is exceeded with at most plannedExcessProbability.
func (p *Policy) setStolenKeyBound(bound int) {
	if p.StolenKeyBound = bound; !p.IsSampled() {
		return
	}
	candidate, mean := *p, int(float64(bound)*p.SampleFraction)
	p.SampledKeyBound = mean + sort.Search(bound-mean, func(excess int) bool {
		candidate.SampledKeyBound = mean + excess
		return candidate.computeExcessProbability() <= plannedExcessProbability
	})
}

// findFleetKeyBound returns the largest StolenKeyBound whose [Policy.GetRoundKeyBound] is at most roundKeyBound.
func (p *Policy) findFleetKeyBound(roundKeyBound int) int {
	candidate := *p
	return sort.Search(int(float64(roundKeyBound)/p.GetSampleProbability()), func(bound int) bool {
		candidate.setStolenKeyBound(bound + 1)
		return candidate.GetRoundKeyBound() > roundKeyBound
	})
}

func checkSampleFraction(fraction float64) error {
	if fraction == 0 || fraction >= minSampleFraction && fraction < 1 {
		return nil
	}
	return fmt.Errorf("sample_fraction is %v, expected a value from %v to 1", fraction, minSampleFraction)
}

func (p *Policy) checkSample() error {
	if err := checkSampleFraction(p.SampleFraction); err != nil {
		return err
	}
	if !p.IsSampled() {
		return CheckRange("sampled_key_bound without a sample", p.SampledKeyBound, 0, 0)
	}
	err := cmp.Or(
		CheckRange("sampled_key_bound", p.SampledKeyBound, 0, p.StolenKeyBound),
		CheckRange("draw_interval with a sample", p.DrawInterval, MinSampledDrawInterval, MaxDrawInterval),
	)
	if probability := p.computeExcessProbability(); err == nil && probability > MaxCaptureProbability {
		planned := *p
		planned.setStolenKeyBound(p.StolenKeyBound)
		return fmt.Errorf("sampled_key_bound %d is exceeded within max_round %d with probability %.2g, above the limit %.2g: "+
			"raise it to %d, or lower stolen_key_bound %d or sample_fraction %v",
			p.SampledKeyBound, p.MaxRound, min(probability, 1), MaxCaptureProbability, planned.SampledKeyBound, p.StolenKeyBound, p.SampleFraction)
	}
	return err
}
