package policy_test

import (
	"math"
	"math/big"
	"strings"
	"testing"
	"time"

	"blindcohort/internal/protocol/policy"
	"blindcohort/internal/protocol/protocoltest"
)

func planSampledPolicy(t *testing.T) policy.Policy {
	t.Helper()
	p, err := policy.Plan(policy.Request{
		MinRosterSize: 32_000, MaxRosterSize: 60_000, EligibleFraction: 1, SampleFraction: 0.04, Recipe: protocoltest.NewTask(1).Policy.Recipe,
	})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// computeExactTail returns P[Binomial(trialCount, probability) >= bound] in 512-bit arithmetic.
func computeExactTail(bound, trialCount int, probability float64) float64 {
	newFloat := func(value float64) *big.Float { return big.NewFloat(value).SetPrec(512) }
	complement := newFloat(0).Sub(newFloat(1), newFloat(probability))
	mass, tail := newFloat(1), newFloat(1)
	for range trialCount {
		mass.Mul(mass, complement)
	}
	for count := range bound {
		tail.Sub(tail, mass)
		mass.Mul(mass, newFloat(float64(trialCount-count))).Mul(mass, newFloat(probability))
		mass.Quo(mass, complement).Quo(mass, newFloat(float64(count+1)))
	}
	result, _ := tail.Float64()
	return result
}

func TestSampledCaptureProbabilityMatchesExactArithmetic(t *testing.T) {
	planned := planSampledPolicy(t)
	if planned.StolenKeyBound < 3000 || planned.SampledKeyBound > planned.MinRosterSize/100 || planned.CheckPopulation(policy.Population{MeterCount: 3e6, EligibleCount: 3e6}) != nil {
		t.Errorf("the policy has %d stolen keys and %d per round, expected to protect 3,000,000 meters", planned.StolenKeyBound, planned.SampledKeyBound)
	}
	ticketsDominate := planned
	ticketsDominate.StolenKeyBound, ticketsDominate.SampledKeyBound = 15_000, 1000
	for _, p := range []policy.Policy{planned, ticketsDominate} {
		ticket := p.SampleFraction / float64(p.MinEligibleCount)
		expected := float64(p.MaxRound) * (computeExactTail(20, p.StolenKeyBound, 140*ticket) +
			float64(p.GetRangeLimit())*computeExactTail(18, p.StolenKeyBound, 64*ticket) + computeExactTail(p.SampledKeyBound+1, p.StolenKeyBound, p.SampleFraction))
		if actual := p.ComputeCaptureProbability(); math.Abs(actual/expected-1) > 1e-6 {
			t.Errorf("the capture probability of %d keys is %v, expected %v", p.StolenKeyBound, actual, expected)
		}
	}
	if spec := planned.GetLatticeSpec(40_000); spec.StolenKeyBound != planned.SampledKeyBound || spec.DishonestUploadBound != planned.SampledKeyBound {
		t.Errorf("the encryption has room for %d and %d stolen keys, expected %d", spec.StolenKeyBound, spec.DishonestUploadBound, planned.SampledKeyBound)
	}
}

func TestUnsafeSampleIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		edit  func(*policy.Policy)
		cause string
	}{
		"the mean is no bound":    {func(p *policy.Policy) { p.SampledKeyBound = int(p.SampleFraction * float64(p.StolenKeyBound)) }, "is exceeded"},
		"more draws":              {func(p *policy.Policy) { p.MaxRound *= 100 }, "is exceeded"},
		"a larger sample":         {func(p *policy.Policy) { p.SampleFraction *= 1.1 }, "is exceeded"},
		"no sample":               {func(p *policy.Policy) { p.SampleFraction, p.SampledKeyBound = 0, 0 }, "captures"},
		"a fraction that is NaN":  {func(p *policy.Policy) { p.SampleFraction = math.NaN() }, "sample_fraction"},
		"a fraction below zero":   {func(p *policy.Policy) { p.SampleFraction = -0.04 }, "sample_fraction"},
		"too many proof attempts": {func(p *policy.Policy) { p.StolenKeyBound, p.SampleFraction = 10_000, 0.02 }, "invalid upload"},
	} {
		p := planSampledPolicy(t)
		test.edit(&p)
		if err := p.Validate(); err == nil || !strings.Contains(err.Error(), test.cause) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.cause)
		}
	}
}

func TestSampleSurvivesThePolicyFile(t *testing.T) {
	p := planSampledPolicy(t)
	content, err := p.FormatFile()
	if err != nil {
		t.Fatal(err)
	}
	if parsed, err := policy.ParseFile(content); err != nil || parsed.SampleFraction != p.SampleFraction || parsed.SampledKeyBound != p.SampledKeyBound {
		t.Errorf("the file gives %+v with error %v, expected %+v", parsed, err, p)
	}
	if _, err := policy.ParseFile([]byte(strings.Replace(string(content), "sample_fraction = 0.04", "sample_fraction = 0.0", 1))); err == nil {
		t.Error("sample_fraction 0 is accepted")
	}
}

func TestSampledRoundOpensInTheFirstHalfOfItsInterval(t *testing.T) {
	p := planSampledPolicy(t)
	for _, test := range []struct {
		minDraw           uint32
		earliest, opening time.Duration
	}{{1, 10 * time.Second, 300 * time.Second}, {1, 449 * time.Second, 449 * time.Second}, {1, 450 * time.Second, 600 * time.Second}} {
		number, err := p.ComputeNumberForDraw(test.minDraw, p.GetStartTime().Add(test.earliest))
		if actual := p.GetRoundTime(number).Sub(p.GetStartTime()); err != nil || actual != test.opening {
			t.Errorf("from %v, the round opens at %v with error %v, expected %v", test.earliest, actual, err, test.opening)
		}
		if draw := uint32(test.opening / p.DrawInterval); p.GetDraw(number) != draw || p.GetDraw(number+policy.DrawIndexCount-1) != draw {
			t.Errorf("the numbers from %d have another draw than %d", number, draw)
		}
	}
}
