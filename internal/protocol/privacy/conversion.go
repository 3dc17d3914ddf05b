package privacy

import "math"

// convertToEpsilon returns the smallest epsilon for which the conversion of Canonne, Kamath and Steinke (2020)
// shows that rho-zCDP implies (epsilon, delta)-differential privacy.
func convertToEpsilon(rho, delta float64) float64 {
	return max(0, minimizeOverOrders(func(order float64) float64 {
		return order*rho + computeConversionOffset(order, delta)
	}))
}

// convertToRho is the inverse of convertToEpsilon.
func convertToRho(epsilon, delta float64) float64 {
	return -minimizeOverOrders(func(order float64) float64 {
		return (computeConversionOffset(order, delta) - epsilon) / order
	})
}

// computeConversionOffset returns epsilon - order*rho for a Renyi order above 1. It is the bound
//
//	delta = exp((order-1) * (order*rho - epsilon)) / (order-1) * (1 - 1/order)^order
//
// solved for epsilon.
func computeConversionOffset(order, delta float64) float64 {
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
