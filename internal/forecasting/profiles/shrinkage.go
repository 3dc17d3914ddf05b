package profiles

import (
	"math"
	"slices"
)

const (
	// ratioCount is the number of signal-to-noise ratios that the prior has: 0, and the powers of two from 1/4 on.
	ratioCount = 24
	// The prior is fitted in priorIterationCount steps of expectation-maximization. priorPseudocount keeps every ratio possible.
	priorIterationCount, priorPseudocount = 10, 0.02
)

// frequencyBands are the ranges of cosine frequencies, over the hours of a day, that are shrunk together.
var frequencyBands = [][2]int{{0, 4}, {4, 8}, {8, 16}, {16, 24}}

// computeCosine returns an entry of the orthonormal discrete cosine transform.
func computeCosine(frequency, hour int) float64 {
	if frequency == 0 {
		return math.Sqrt(1.0 / hourCount)
	}
	return math.Sqrt(2.0/hourCount) * math.Cos(math.Pi*float64(frequency)*(float64(hour)+0.5)/hourCount)
}

// shrink applies an empirical Bayes estimate to each frequency band. Every coefficient has noise of noiseVariance.
func (c *coefficients) shrink(noiseVariance float64) {
	var spectrum, shrunk coefficients
	for frequency := range spectrum {
		for hour := range c {
			spectrum[frequency].addScaled(&c[hour], computeCosine(frequency, hour))
		}
	}
	for _, band := range frequencyBands {
		var powers vector
		for _, values := range spectrum[band[0]:band[1]] {
			for column, value := range values {
				powers[column] += value * value / noiseVariance
			}
		}
		gains := estimateGains(&powers, band[1]-band[0])
		for frequency := band[0]; frequency < band[1]; frequency++ {
			for column, gain := range gains {
				spectrum[frequency][column] *= gain
			}
			for hour := range shrunk {
				shrunk[hour].addScaled(&spectrum[frequency], computeCosine(frequency, hour))
			}
		}
	}
	*c = shrunk
}

// estimateGains returns the posterior mean of each regressor's Wiener gain. powers has the sums of frequencyCount squares, in units
// of the noise's variance. The regressors share the prior, so a band in which most are pure noise is shrunk more.
func estimateGains(powers *vector, frequencyCount int) (gains vector) {
	var (
		ratios, prior [ratioCount]float64
		likelihoods   [regressorCount][ratioCount]float64
	)
	for index := range ratios {
		if prior[index] = 1; index > 0 {
			ratios[index] = math.Ldexp(1, index-3)
		}
	}
	for column, power := range powers {
		row := likelihoods[column][:]
		for index, ratio := range ratios {
			row[index] = -(float64(frequencyCount)*math.Log1p(ratio) + power/(1+ratio)) / 2
		}
		highest := slices.Max(row)
		for index := range row {
			row[index] = math.Exp(row[index] - highest)
		}
	}
	for range priorIterationCount {
		var counts [ratioCount]float64
		gains = vector{}
		for column, row := range likelihoods {
			var evidence float64
			for index := range row {
				evidence += prior[index] * row[index]
			}
			for index, ratio := range ratios {
				posterior := prior[index] * row[index] / evidence
				counts[index] += posterior
				gains[column] += posterior * ratio / (1 + ratio)
			}
		}
		for index, count := range counts {
			prior[index] = count + priorPseudocount
		}
	}
	return gains
}
