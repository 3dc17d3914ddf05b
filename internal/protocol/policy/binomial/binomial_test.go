package binomial

import (
	"math"
	"testing"
)

// computeDistribution is the reference: one convolution per trial, which only adds positive terms.
func computeDistribution(trialCount int, probability float64) []float64 {
	masses := make([]float64, trialCount+2)
	masses[0] = 1
	for trial := range trialCount {
		for successCount := trial; successCount >= 0; successCount-- {
			masses[successCount+1] += masses[successCount] * probability
			masses[successCount] *= 1 - probability
		}
	}
	return masses
}

func TestTailsMatchConvolution(t *testing.T) {
	for _, trialCount := range []int{0, 1, 19, 20, 100, 3000} {
		for _, probability := range []float64{0, 1e-5, 0.005, 0.3, 0.686, 1} {
			masses := computeDistribution(trialCount, probability)
			for _, bound := range []int{0, 1, 18, 20, 41, 100} {
				var below, atLeast float64
				for successCount, mass := range masses {
					if successCount < bound {
						below += mass
					} else {
						atLeast += mass
					}
				}
				for name, pair := range map[string][2]float64{
					"Below":   {ComputeLowerTail(bound, trialCount, probability), below},
					"AtLeast": {ComputeUpperTail(bound, trialCount, probability), atLeast},
				} {
					if actual, expected := pair[0], pair[1]; !(math.Abs(actual-expected) <= 1e-9*expected+1e-300) {
						t.Errorf("%s(%d, %d, %g) = %g, expected %g", name, bound, trialCount, probability, actual, expected)
					}
				}
			}
		}
	}
}
