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
// A real round differs from that Gaussian mechanism in two ways, and both are charged. It fails with
// a small probability, which a meter adds up like rho and keeps within [ComputeFailureBudget]. And flooding
// hides the decryption noise only up to a divergence, for which [ComputeRho] holds back a part of epsilon.
// docs/spec/accounting.md has the argument.
//
// Every function expects finite, positive arguments and delta < 1.
package privacy

import (
	"math"

	"blindcohort/internal/crypto/lattice"
)

// SumGapAllowance is added to the cost of every participation. It covers [SumGap] for every
// parameter set that a valid policy can produce.
const SumGapAllowance = 1e-12

// squaredSensitivity is the squared L2 sensitivity of a round's totals, in units of C^2.
const squaredSensitivity = 4

const (
	// floodingRatio bounds the flooding's divergence over all uploads, relative to their rho.
	floodingRatio = 0x1p-18
	// minParticipationCost is the least that an upload must cost for floodingRatio to hold.
	minParticipationCost = lattice.FloodingRho / floodingRatio
	// maxFloodingOrder is the highest Renyi order at which [lattice.FloodingRho] holds.
	maxFloodingOrder = 100_000

	// The parts of delta that cover failures, and each of the two steps across the flooding.
	failureFraction, floodingFraction = 0.1, 0.01
)

// ComputeParticipationCost returns the rho that one upload costs at the given noise multiplier.
func ComputeParticipationCost(noiseMultiplier float64) float64 {
	return max(minParticipationCost, squaredSensitivity/(2*noiseMultiplier*noiseMultiplier)+SumGapAllowance)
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

// ComputeNoiseMultiplier returns the smallest noise multiplier, rounded up to four decimals, at which the
// given number of participations is (epsilon, delta)-differentially private. It returns +Inf if
// there is none.
func ComputeNoiseMultiplier(epsilon, delta float64, participations int) float64 {
	// The slack absorbs the rounding errors of a meter that adds up its costs on another architecture.
	const slack, scale = 1e-9, 1e4
	cost := ComputeRho(epsilon, delta) * (1 - slack) / float64(participations)
	if cost < minParticipationCost {
		return math.Inf(1)
	}
	return math.Ceil(math.Sqrt(squaredSensitivity/(2*(cost-SumGapAllowance)))*scale) / scale
}

// ComputeNoiseFailureProbability returns the part of delta that one round of cost rho uses up if its noise is
// within a statistical distance of the Gaussian noise, under either input.
//
// The outputs that are lost under the adjacent input have a probability of at most distance there.
// The round's own rho bounds how much likelier they are under the actual input.
func ComputeNoiseFailureProbability(distance, rho float64) float64 {
	margin := max(0, math.Sqrt(-math.Log(distance))-math.Sqrt(rho))
	return distance + math.Exp(-margin*margin)
}

// ComputeFailureBudget returns the total failure probability that a home's uploads may have.
func ComputeFailureBudget(delta float64) float64 { return failureFraction * delta }

// ComputeRho returns the total cost of uploads up to which a home has (epsilon, delta)-differential privacy.
func ComputeRho(epsilon, delta float64) float64 {
	floodingEpsilon, noiseDelta := reserveForFlooding(convertToRho(epsilon, delta), epsilon, delta)
	return convertToRho(epsilon-floodingEpsilon, noiseDelta)
}

// ComputeEpsilon returns the epsilon, at delta, of uploads that cost rho in total. At a cost of [ComputeRho] it is
// at most that function's epsilon.
func ComputeEpsilon(rho, delta float64) float64 {
	if rho == 0 {
		return 0
	}
	floodingEpsilon, noiseDelta := reserveForFlooding(rho, convertToEpsilon(rho, delta/2), delta)
	return convertToEpsilon(rho, noiseDelta) + floodingEpsilon
}

// reserveForFlooding returns the epsilon that the flooding costs, and the delta that is left for the
// Gaussian noise, given upper bounds on that noise's rho and epsilon. The argument crosses the
// flooding twice, once for each input, and the second crossing's delta is multiplied by e^epsilon.
func reserveForFlooding(rho, epsilon, delta float64) (floodingEpsilon, noiseDelta float64) {
	divergence, logInverseDelta := floodingRatio*rho, epsilon-math.Log(floodingFraction*delta)
	order := min(maxFloodingOrder, 1+math.Sqrt(logInverseDelta/divergence))
	stepEpsilon := order*divergence + logInverseDelta/(order-1)
	return 2 * stepEpsilon, delta * (math.Exp(-stepEpsilon) - failureFraction - 2*floodingFraction)
}
