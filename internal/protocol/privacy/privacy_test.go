package privacy

import (
	"math"
	"testing"

	"blindcohort/internal/crypto/lattice"
)

func TestReferenceBudgets(t *testing.T) {
	for _, expected := range []struct{ epsilon, rho, noiseMultiplier float64 }{
		{1, 0.0198, 56.86}, {2, 0.0728, 29.65}, {4, 0.2615, 15.64}, {8, 0.903, 8.42},
	} {
		if rho := ComputeRho(expected.epsilon, 1e-7); math.Abs(rho/expected.rho-1) > 0.003 {
			t.Errorf("Rho(%g, 1e-7) = %g, expected %g", expected.epsilon, rho, expected.rho)
		}
		if z := ComputeNoiseMultiplier(expected.epsilon, 1e-7, 32); math.Abs(z-expected.noiseMultiplier) > 0.005 {
			t.Errorf("NoiseMultiplier(%g, 1e-7, 32) = %g, expected %g", expected.epsilon, z, expected.noiseMultiplier)
		}
	}
}

func forEachBudget(check func(epsilon, delta float64)) {
	for _, epsilon := range []float64{0.01, 0.1, 1, 4, 20, 100} {
		for _, delta := range []float64{1e-3, 1e-5, 1e-7, 1e-12, 1e-30} {
			check(epsilon, delta)
		}
	}
}

func computeNormalCDF(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }

// computeGaussianDelta returns the exact delta, at epsilon, of the Gaussian mechanism with the given rho.
func computeGaussianDelta(rho, epsilon float64) float64 {
	shift := math.Sqrt(2 * rho)
	return computeNormalCDF(shift/2-epsilon/shift) - math.Exp(epsilon)*computeNormalCDF(-shift/2-epsilon/shift)
}

func TestEpsilonInvertsRho(t *testing.T) {
	forEachBudget(func(epsilon, delta float64) {
		if actual := convertToEpsilon(convertToRho(epsilon, delta), delta); math.Abs(actual/epsilon-1) > 1e-9 {
			t.Errorf("convertToEpsilon(convertToRho(%g, %g)) = %g", epsilon, delta, actual)
		}
		if actual := ComputeEpsilon(ComputeRho(epsilon, delta), delta); actual > epsilon || actual < 0.999*epsilon {
			t.Errorf("Epsilon(Rho(%g, %g)) = %g", epsilon, delta, actual)
		}
	})
	if actual := ComputeEpsilon(0, 1e-7); actual != 0 {
		t.Errorf("Epsilon(0, 1e-7) = %g, expected 0", actual)
	}
}

// The Gaussian mechanism is rho-zCDP and has a closed-form delta, which no sound conversion can
// undercut. The classical bound rho + 2 sqrt(rho log(1/delta)) is the one to improve on.
func TestConversionLiesBetweenExactAndClassicalBounds(t *testing.T) {
	forEachBudget(func(epsilon, delta float64) {
		rho := convertToRho(epsilon, delta)
		if exactDelta := computeGaussianDelta(rho, epsilon); exactDelta > delta {
			t.Errorf("epsilon %g: the Gaussian mechanism has delta %g, above the claimed %g", epsilon, exactDelta, delta)
		}
		if classical := rho + 2*math.Sqrt(-rho*math.Log(delta)); classical <= epsilon {
			t.Errorf("delta %g: classical epsilon %g is not above %g", delta, classical, epsilon)
		}
	})
}

func TestNoiseMultiplierAllowsExactlyTheParticipations(t *testing.T) {
	for _, participations := range []int{1, 2, 32, 240} {
		forEachBudget(func(epsilon, delta float64) {
			budget, spent, z := ComputeRho(epsilon, delta), 0.0, ComputeNoiseMultiplier(epsilon, delta, participations)
			if isAffordable := float64(participations)*minParticipationCost <= budget; !isAffordable {
				if !math.IsInf(z, 1) {
					t.Errorf("epsilon %g, delta %g: NoiseMultiplier is %g, expected +Inf", epsilon, delta, z)
				}
				return
			}
			cost := ComputeParticipationCost(z)
			for range participations {
				spent += cost
			}
			if spent > budget || spent+cost <= budget {
				t.Errorf("epsilon %g, delta %g: %d participations of %g against a budget of %g",
					epsilon, delta, participations, cost, budget)
			}
		})
	}
}

// The three steps of docs/spec/accounting.md, each with the exact delta of a Gaussian shift, must add up to no
// more than the stated budget, also for the cheapest uploads and with the failure budget spent.
func TestBudgetCoversTheFloodingAndTheFailures(t *testing.T) {
	forEachBudget(func(epsilon, delta float64) {
		rho := ComputeRho(epsilon, delta)
		floodingRho := rho / ComputeParticipationCost(math.Inf(1)) * lattice.FloodingRho
		floodingEpsilon, _ := reserveForFlooding(convertToRho(epsilon, delta), epsilon, delta)
		stepEpsilon, noiseEpsilon := floodingEpsilon/2, epsilon-floodingEpsilon
		stepDelta := computeGaussianDelta(floodingRho, stepEpsilon)
		total := stepDelta + math.Exp(stepEpsilon)*(computeGaussianDelta(rho, noiseEpsilon)+ComputeFailureBudget(delta)) +
			math.Exp(stepEpsilon+noiseEpsilon)*stepDelta
		if !(stepEpsilon > 0 && total <= delta) {
			t.Errorf("epsilon %g: the steps have delta %g at flooding epsilon %g, above the stated %g", epsilon, total, stepEpsilon, delta)
		}
	})
}

// The worst loss of outputs is a one-sided tail, which a shift toward it makes likelier.
func TestNoiseFailureProbabilityCoversAShiftedTail(t *testing.T) {
	for _, sigmaCount := range []float64{3, 6.5, 8.5} {
		for _, rho := range []float64{1e-4, 0.008, 0.5, 50} {
			distance, shifted := computeNormalCDF(-sigmaCount), computeNormalCDF(math.Sqrt(2*rho)-sigmaCount)
			if bound := ComputeNoiseFailureProbability(distance, rho); bound < distance+shifted || bound > 4*(distance+shifted) {
				t.Errorf("%g sigmas, rho %g: the bound is %g, expected 1 to 4 times %g", sigmaCount, rho, bound, distance+shifted)
			}
		}
	}
}

func TestSumGapIsNegligibleAtTheMinimumSigma(t *testing.T) {
	if gap := SumGap(6.4, math.MaxInt32, math.MaxInt32); gap <= 0 || gap > 1e-155 {
		t.Errorf("SumGap = %g, expected a value in (0, 1e-155]", gap)
	}
}

// At a small sigma the gap is large enough to compute by convolution.
func TestSumGapBoundsTheExactDivergence(t *testing.T) {
	const radius, contributorCount = 12, 4
	for _, sigma := range []float64{0.5, 0.7, 1} {
		sum := []float64{1}
		for range contributorCount {
			next := make([]float64, len(sum)+2*radius)
			for index, weight := range sum {
				for x := -radius; x <= radius; x++ {
					next[index+x+radius] += weight * math.Exp(-float64(x*x)/(2*sigma*sigma))
				}
			}
			sum = next
		}
		// The log ratio to a discrete Gaussian of the same variance is constant if there is no gap.
		low, high := math.Inf(1), math.Inf(-1)
		for x := -radius; x <= radius; x++ {
			logRatio := math.Log(sum[len(sum)/2+x]) + float64(x*x)/(2*contributorCount*sigma*sigma)
			low, high = min(low, logRatio), max(high, logRatio)
		}
		if bound := SumGap(sigma, contributorCount, 1); high-low <= 0 || high-low > bound {
			t.Errorf("sigma %g: the log ratio varies by %g, expected a value in (0, %g]", sigma, high-low, bound)
		}
	}
}
