package privacy

import (
	"math"
	"testing"
)

func TestReferenceBudgets(t *testing.T) {
	for _, expected := range []struct{ epsilon, rho, noiseMultiplier float64 }{
		{1, 0.0202, 56.31}, {2, 0.0742, 29.37}, {4, 0.266, 15.50}, {8, 0.919, 8.34},
	} {
		if rho := Rho(expected.epsilon, 1e-7); math.Abs(rho/expected.rho-1) > 0.003 {
			t.Errorf("Rho(%g, 1e-7) = %g, expected %g", expected.epsilon, rho, expected.rho)
		}
		if z := NoiseMultiplier(expected.epsilon, 1e-7, 32); math.Abs(z-expected.noiseMultiplier) > 0.005 {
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

func TestEpsilonInvertsRho(t *testing.T) {
	forEachBudget(func(epsilon, delta float64) {
		if actual := Epsilon(Rho(epsilon, delta), delta); math.Abs(actual/epsilon-1) > 1e-9 {
			t.Errorf("Epsilon(Rho(%g, %g)) = %g", epsilon, delta, actual)
		}
	})
	if actual := Epsilon(0, 1e-7); actual != 0 {
		t.Errorf("Epsilon(0, 1e-7) = %g, expected 0", actual)
	}
}

// The Gaussian mechanism is rho-zCDP and has a closed-form delta, which no sound conversion can
// undercut. The classical bound rho + 2 sqrt(rho log(1/delta)) is the one to improve on.
func TestConversionLiesBetweenExactAndClassicalBounds(t *testing.T) {
	normalCDF := func(x float64) float64 { return math.Erfc(-x/math.Sqrt2) / 2 }
	forEachBudget(func(epsilon, delta float64) {
		rho := Rho(epsilon, delta)
		shift := math.Sqrt(2 * rho)
		exactDelta := normalCDF(shift/2-epsilon/shift) - math.Exp(epsilon)*normalCDF(-shift/2-epsilon/shift)
		if exactDelta > delta {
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
			cost := ParticipationCost(NoiseMultiplier(epsilon, delta, participations))
			budget, spent := Rho(epsilon, delta), 0.0
			for range participations {
				spent += cost
			}
			if spent > budget || spent+cost <= budget {
				t.Errorf("epsilon %g, delta %g: %d participations of %g against a budget of %g",
					epsilon, delta, participations, cost, budget)
			}
		})
	}
	if z := NoiseMultiplier(0.001, 1e-30, 1<<30); !math.IsInf(z, 1) {
		t.Errorf("NoiseMultiplier = %g for a budget below SumGapAllowance, expected +Inf", z)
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
