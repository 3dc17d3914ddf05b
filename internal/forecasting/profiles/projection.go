package profiles

import (
	"cmp"
	"math"
	"slices"
)

// A home uploads the projection of its load on regressors that are orthonormal over the days that it has read or imputed. It therefore
// shrinks nothing: a response that its days do not show contributes nothing. The projection is a linear function of
// the profile, whose matrix depends only on the public weather and on the days. The estimate derives the mean of those matrices from
// the group's gaps, and solves for the profile once. journal/profiles-of-short-histories.md has the alternatives.

// design is the regression of a home that lacks some readings.
type design struct {
	basis *basis
	// missingGrams sums the outer products of the regressors of the readings that missingCounts counts.
	missingGrams  [hourCount]matrix
	missingCounts [hourCount]int
}

func (b *basis) newDesign() *design {
	return &design{basis: b}
}

// removeHour marks one hour of basis.days[dayIndex] as missing.
func (d *design) removeHour(dayIndex, hour int) {
	d.missingGrams[hour].addOuterProduct(&d.basis.regressors[dayIndex][hour], 1)
	d.missingCounts[hour]++
}

func (d *design) removeDay(dayIndex int) {
	for hour := range hourCount {
		d.removeHour(dayIndex, hour)
	}
}

func (d *design) countDays(hour int) int { return len(d.basis.days) - d.missingCounts[hour] }

// factorizeGram returns the Cholesky factor of the mean Gram matrix of the remaining days. It is the identity if no day is missing.
// Few days give a regressor a small variance, so degeneratePenalty falls with the square of their fraction.
func (d *design) factorizeGram(hour int) matrix {
	factor := newIdentityMatrix()
	if d.missingCounts[hour] > 0 {
		dayCount := float64(d.countDays(hour))
		fraction := dayCount / float64(len(d.basis.days))
		ridge := fraction * fraction
		factor.addScaled(&factor, ridge-1)
		factor.addScaled(&d.basis.grams[hour], 1/fraction-ridge)
		factor.addScaled(&d.missingGrams[hour], -1/dayCount)
		factor.factorize(new(vector))
	}
	return factor
}

// computeWeights returns the factor of each coefficient of a projection. A short history has more of its days' random errors in
// its responses, so they weigh less; smaller weights would amplify the privacy noise in a fleet of short histories.
// The constant is the home's own mean, and has the weight 1.
func (d *design) computeWeights() vector {
	fraction := float64(d.countDays(0)) / float64(len(d.basis.days))
	weights := newConstantVector(math.Sqrt(math.Sqrt(fraction)))
	for column := seasonIndex; column < regressorCount; column++ {
		weights[column] = math.Sqrt(fraction)
	}
	weights[0] = 1
	return weights
}

// projector maps a profile to the mean projection of a group's homes.
type projector struct {
	// matrices are upper triangular.
	matrices [hourCount]matrix
	// responseWeight is the homes' mean weight of a response. See [design.computeWeights].
	responseWeight float64
}

// newProjector takes the omitted days for those of homes whose readings start with the median home's. The homes that omit all
// of the median home's days have ended before it, so they count as starting with the period.
func (b *basis) newProjector(gaps dayGaps) *projector {
	p, median, endedShare := new(projector), b.newDesign(), 1.0
	p.addNestedGaps(b.newDesign(), gaps.initial)
	for index, gap := range gaps.initial {
		if gap > maxGap {
			median.removeDay(index)
		} else {
			endedShare = min(endedShare, gaps.omitted[index])
		}
	}
	endedGaps, medianGaps := make([]float64, len(b.days)), make([]float64, len(b.days))
	for index, gap := range gaps.omitted {
		if endedGaps[index] = min(gap, endedShare); gaps.initial[index] <= maxGap {
			medianGaps[index] = gap - endedShare
		}
	}
	p.moveHomes(b.newDesign(), endedGaps)
	p.moveHomes(median, medianGaps)
	return p
}

// moveHomes replaces homes that have the design d by homes that also lack the days of gaps. It changes d.
func (p *projector) moveHomes(d *design, gaps []float64) {
	if slices.Max(gaps) > 0 {
		p.addHomes(d, -1)
		p.addNestedGaps(d, gaps)
	}
}

// addNestedGaps adds a group's homes, which lack the days that d lacks and those of gaps. It changes d. It assumes that a home
// which lacks a day also lacks all days with a larger gap, as histories of different lengths do.
func (p *projector) addNestedGaps(d *design, gaps []float64) {
	indexes := make([]int, len(gaps))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(gaps[second], gaps[first]) })
	remainingShare := 1.0
	for _, index := range indexes {
		if gaps[index] == 0 || d.countDays(0) == 1 {
			break
		}
		p.addHomes(d, remainingShare-gaps[index])
		remainingShare = gaps[index]
		d.removeDay(index)
	}
	p.addHomes(d, remainingShare)
}

// addHomes adds the share of a group's homes that have the design d.
func (p *projector) addHomes(d *design, share float64) {
	if share == 0 {
		return
	}
	weights := d.computeWeights()
	p.responseWeight += share * weights[heatingIndex]
	for hour := range p.matrices {
		factor := d.factorizeGram(hour)
		for row, weight := range weights {
			for column := row; column < regressorCount; column++ {
				p.matrices[hour][row][column] += share * weight * factor[column][row]
			}
		}
	}
}

func (p *projector) projectProfile(profile *coefficients) (projection coefficients) {
	for hour := range profile {
		projection[hour] = p.matrices[hour].multiplyVector(&profile[hour])
	}
	return projection
}
