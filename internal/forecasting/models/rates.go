package models

import (
	"math"

	"blindcohort/internal/learning/recipe"
)

// TrainingDayCount is the number of most recent days that a meter trains on.
const TrainingDayCount = 365

const (
	// fullRateDayCount is the number of home-days from which a fleet supports the default rates.
	fullRateDayCount = 1_000_000
	// Below minRateFactor, the weights would hardly leave their initial values.
	minRateFactor = 0.03
)

// ComputeRateFactor returns the factor for the server's learning rates if homeCount homes have dayCount days of readings each.
// The full rates would memorize the days of a small pilot, and the weather of a short one.
func ComputeRateFactor(homeCount int, dayCount float64) float64 {
	dayCount = min(dayCount, TrainingDayCount)
	return max(math.Sqrt(min(1, float64(homeCount)*dayCount/fullRateDayCount)*dayCount/TrainingDayCount), minRateFactor)
}

// ScaleRates returns r with the server's learning rates multiplied by factor.
func ScaleRates(r recipe.Recipe, factor float64) recipe.Recipe {
	r.SharedRate, r.GroupRate = r.SharedRate*float32(factor), r.GroupRate*float32(factor)
	return r
}
