// Package privacy is the differential privacy accountant.
//
// Budgets are kept in zero-concentrated differential privacy (zCDP), whose parameter rho adds up
// over participations, and are converted to (epsilon, delta) only for people to read.
//
// Two inputs are adjacent if one home's readings and group are replaced. A contribution is an
// integer update of norm at most C and a count of at most C, both in one slot. Moving it to another
// slot changes the totals by a vector of norm at most 2C, and so does replacing it within its slot.
// The noise on every total has a standard deviation of at least z*C; z is the noise multiplier.
//
// Every function expects finite, positive arguments and delta < 1.
package privacy

import "math"

// SumGapAllowance is added to the cost of every participation. It covers [SumGap] for every
// parameter set that a valid policy can produce.
const SumGapAllowance = 1e-12

// squaredSensitivity is the squared L2 sensitivity of a round's totals, in units of C^2.
const squaredSensitivity = 4

// ParticipationCost returns the rho that one upload costs at the given noise multiplier.
func ParticipationCost(noiseMultiplier float64) float64 {
	return squaredSensitivity/(2*noiseMultiplier*noiseMultiplier) + SumGapAllowance
}

// SumGap bounds the extra rho that arises because a sum of discrete Gaussians is not itself a
// discrete Gaussian. Each of contributorCount meters adds noise of parameter sigma >= 1/2 to each
// of coordinateCount coordinates.
//
// Kairouz, Liu and Steinke (2021) bound the extra cost by tau per coordinate, with
//
//	tau = 10 * sum over 1 <= k < contributorCount of exp(-2 pi^2 sigma^2 k/(k+1)).
//
// Since k/(k+1) >= 1/2, no term exceeds exp(-pi^2 sigma^2).
func SumGap(sigma float64, contributorCount, coordinateCount int) float64 {
	tau := 10 * float64(contributorCount-1) * math.Exp(-math.Pi*math.Pi*sigma*sigma)
	return tau * float64(coordinateCount)
}

// NoiseMultiplier returns the smallest noise multiplier, rounded up to four decimals, at which the
// given number of participations is (epsilon, delta)-differentially private. It returns +Inf if
// there is none.
func NoiseMultiplier(epsilon, delta float64, participations int) float64 {
	// The slack absorbs the rounding errors of a meter that adds up its costs on another architecture.
	const slack, scale = 1e-9, 1e4
	cost := Rho(epsilon, delta)*(1-slack)/float64(participations) - SumGapAllowance
	if cost <= 0 {
		return math.Inf(1)
	}
	return math.Ceil(math.Sqrt(squaredSensitivity/(2*cost))*scale) / scale
}

// Epsilon returns the smallest epsilon for which the conversion of Canonne, Kamath and Steinke (2020)
// shows that rho-zCDP implies (epsilon, delta)-differential privacy. It returns 0 for rho = 0.
func Epsilon(rho, delta float64) float64 {
	if rho == 0 {
		return 0
	}
	return max(0, minimizeOverOrders(func(order float64) float64 {
		return order*rho + conversionOffset(order, delta)
	}))
}

// Rho is the inverse of [Epsilon]: the largest rho that implies (epsilon, delta)-differential privacy.
func Rho(epsilon, delta float64) float64 {
	return -minimizeOverOrders(func(order float64) float64 {
		return (conversionOffset(order, delta) - epsilon) / order
	})
}

// conversionOffset returns epsilon - order*rho for a Renyi order above 1. It is the bound
//
//	delta = exp((order-1) * (order*rho - epsilon)) / (order-1) * (1 - 1/order)^order
//
// solved for epsilon.
func conversionOffset(order, delta float64) float64 {
	return math.Log1p(-1/order) - (math.Log(delta)+math.Log(order))/(order-1)
}

// minimizeOverOrders returns the minimum of a unimodal function of the Renyi order, by ternary
// search on log(order-1). The conversion holds at every order, so an inexact minimum is conservative.
func minimizeOverOrders(objective func(order float64) float64) float64 {
	evaluate := func(exponent float64) float64 { return objective(1 + math.Exp(exponent)) }
	low, high := -12.0, 24.0
	for high-low > 1e-7 {
		third := (high - low) / 3
		if evaluate(low+third) < evaluate(high-third) {
			high -= third
		} else {
			low += third
		}
	}
	return evaluate(low)
}
