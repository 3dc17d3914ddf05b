package profiles

import (
	"cmp"
	"math"
	"slices"
)

// correctionStepCount steps leave maxGap to the power of that count of the bias.
const correctionStepCount = 8

// gapClass is the share of a group's homes that lack the same days, with the Gram matrices of their fit.
type gapClass struct {
	share, missingFraction float64
	lacksMeasuredDays      bool
	grams                  [hourCount]matrix
}

// listGapClasses assumes that a home which lacks a day also lacks all days with a larger gap, as histories of different lengths do.
// It omits the homes without gaps.
func (b *basis) listGapClasses(dayGaps []float64) (classes []gapClass) {
	var class gapClass
	for hour := range class.grams {
		class.grams[hour] = newIdentityMatrix()
	}
	indexes, weight := make([]int, len(dayGaps)), 1/float64(len(dayGaps))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(dayGaps[second], dayGaps[first]) })
	for rank := 1; rank < len(indexes) && dayGaps[indexes[rank-1]] > 0; rank++ {
		index := indexes[rank-1]
		for hour := range class.grams {
			class.grams[hour].addOuterProduct(&b.regressors[index][hour], -weight)
		}
		if class.share = dayGaps[index] - dayGaps[indexes[rank]]; class.share > 0 {
			class.missingFraction, class.lacksMeasuredDays = weight*float64(rank), dayGaps[index] <= maxGap
			classes = append(classes, class)
		}
	}
	return classes
}

func (c *gapClass) factorizeGram(hour int, heatingPenalty float64) (factor matrix, penalties *vector) {
	factor, penalties = c.grams[hour], computePenalties(c.missingFraction, heatingPenalty)
	factor.factorize(penalties)
	return factor, penalties
}

// addSupplement moves deviation to the mean of the fits with weakHeatingPenalty. Each class has its own direction, and takes the part
// of supplement that it would have if all homes had the same heating slope.
func addSupplement(deviation *coefficients, supplement *heatingSupplement, classes []gapClass) {
	for hour, distance := range supplement {
		var directionSum vector
		var distanceSum float64
		for index := range classes {
			factor, penalties := classes[index].factorizeGram(hour, responsePenalty)
			weakFactor, weakPenalties := classes[index].factorizeGram(hour, weakHeatingPenalty)
			direction, weakLoss := vector{heatingIndex: 1}, vector{heatingIndex: weakPenalties[heatingIndex]}
			factor.solve(&direction)
			weakFactor.solve(&weakLoss)
			// The two fits differ by direction, times the difference of the penalties, times the weak fit's heating coefficient.
			scale := classes[index].share * (penalties[heatingIndex] - weakPenalties[heatingIndex]) * (1 - weakLoss[heatingIndex])
			directionSum.addScaled(&direction, scale)
			distanceSum += scale * math.Sqrt(direction.computeDot(&direction))
		}
		if distanceSum > 0 {
			deviation[hour].addScaled(&directionSum, distance/distanceSum)
		}
	}
}

// correctForGaps replaces a group's mean deviation by the one that its homes would have uploaded with all measured days. A home
// with the Gram matrix G and the penalties P uploads d - inverse(G+P)*P*d instead of its true deviation d.
func (b *basis) correctForGaps(deviation *coefficients, supplement *heatingSupplement, dayGaps []float64) {
	classes, heatingPenalty := b.listGapClasses(dayGaps), responsePenalty
	if slices.Max(dayGaps) > maxGap { // only the homes' own seasons get a forecast
		heatingPenalty = weakHeatingPenalty
		addSupplement(deviation, supplement, classes)
	}
	classes = slices.DeleteFunc(classes, func(class gapClass) bool { return !class.lacksMeasuredDays })
	factors, penalties := make([]matrix, len(classes)), make([]*vector, len(classes))
	for hour, uploaded := range deviation {
		for index := range classes {
			factors[index], penalties[index] = classes[index].factorizeGram(hour, heatingPenalty)
		}
		for range correctionStepCount {
			next := uploaded
			for index := range classes {
				loss := deviation[hour]
				for column := range loss {
					loss[column] *= penalties[index][column]
				}
				factors[index].solve(&loss)
				next.addScaled(&loss, classes[index].share)
			}
			deviation[hour] = next
		}
	}
}
