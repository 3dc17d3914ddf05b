// Package binomial computes the tails of the binomial distribution with a small relative error, also
// far below the resolution of 1 - x. X is the number of successes in trialCount independent trials.
package binomial

import "math"

// ComputeLowerTail returns P(X < bound). It takes time proportional to bound.
func ComputeLowerTail(bound, trialCount int, probability float64) float64 {
	sum := 0.0
	for successCount := range min(bound, trialCount+1) {
		sum += computeMass(successCount, trialCount, probability)
	}
	return min(1, sum)
}

// ComputeUpperTail returns P(X >= bound).
func ComputeUpperTail(bound, trialCount int, probability float64) float64 {
	if float64(bound) <= float64(trialCount)*probability {
		return 1 - ComputeLowerTail(bound, trialCount, probability)
	}
	sum := 0.0
	for successCount := bound; successCount <= trialCount; successCount++ {
		mass := computeMass(successCount, trialCount, probability)
		if sum+mass == sum {
			break // above the mean, the remaining terms only decrease
		}
		sum += mass
	}
	return sum
}

// computeMass returns P(X = successCount).
func computeMass(successCount, trialCount int, probability float64) float64 {
	failureCount := trialCount - successCount
	logCombinations := logFactorial(trialCount) - logFactorial(successCount) - logFactorial(failureCount)
	return math.Exp(logCombinations + logPower(probability, successCount) + logPower(1-probability, failureCount))
}

// logPower returns log(base^exponent), with 0^0 = 1.
func logPower(base float64, exponent int) float64 {
	if exponent == 0 {
		return 0
	}
	return float64(exponent) * math.Log(base)
}

func logFactorial(n int) float64 {
	result, _ := math.Lgamma(float64(n) + 1)
	return result
}
