package profiles

import (
	"math"
	"math/rand/v2"
)

// All homes of a group share the errors of the weather forecast and of the linear model. More homes do not average those out of a
// profile: only more days do. Each home therefore uploads probes, which are sums of its daily residuals with public random signs.
// A group's mean of a probe has the variance that those errors give one coefficient, summed over the hours and divided by their root.

const (
	probeCount = 24
	// probeScale multiplies the probes in an upload.
	probeScale = 2
	// probeBlockDayCount consecutive days have the same signs, because their residuals are correlated.
	probeBlockDayCount = 4
	// probeVarianceFactor allows for longer correlations, and for days with larger residuals than the mean.
	probeVarianceFactor = 2
	// probeSigmas is the half-width of the daily error's confidence interval, in standard deviations of the probes' privacy noise.
	probeSigmas = 3
)

// probes holds sums of a home's residuals, in the unit of its coefficients.
type probes [probeCount]float64

// addDay adds the sum of the residuals of basis.days[dayIndex].
func (p *probes) addDay(dayIndex int, residualSum float64) {
	signBits := rand.NewPCG(uint64(dayIndex/probeBlockDayCount), 0).Uint64()
	for index := range p {
		p[index] += float64(int(signBits>>index&1)*2-1) * probeScale * residualSum / math.Sqrt(hourCount)
	}
}

// encodeValues writes p times factor to values, clipped to maxSquaredNorm. Probes take only the norm that the coefficients leave.
func (p *probes) encodeValues(values []float32, factor, maxSquaredNorm float64) {
	var squaredNorm float64
	for _, value := range p {
		squaredNorm += value * value
	}
	if squaredNorm > 0 {
		factor = min(factor, math.Sqrt(max(maxSquaredNorm, 0)/squaredNorm))
	}
	for index, value := range p {
		values[index] = float32(factor * value)
	}
}

// estimateDailyError returns the standard deviation that the residuals give a response's sum over the hours, without the privacy noise.
// It takes the power of that noise to be sigmaCount standard deviations below its mean.
func (p *pool) estimateDailyError(sigmaCount float64) float64 {
	variance := (sigmaCount*math.Sqrt(2.0/probeCount) - 1) / p.precision
	for _, sum := range p.probeSums {
		variance += sum * sum / (p.precision * p.precision * probeCount)
	}
	return math.Sqrt(probeVarianceFactor*hourCount*max(variance, 0)) / probeScale
}

// limitDailyError returns the daily error that is nearest to typicalError among those that the probes permit. Probes that are
// lost in the privacy noise permit any, and a [measurement.Record.IsVersion1] has none.
func (p *pool) limitDailyError(typicalError float64) float64 {
	if p.probeSums == (probes{}) {
		return typicalError
	}
	return min(max(typicalError, p.estimateDailyError(-probeSigmas)), p.estimateDailyError(probeSigmas))
}
