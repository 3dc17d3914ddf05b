package profiles

import "math"

// journal/profiles-of-short-histories.md says where these constants come from.
const (
	// The standard deviations of the prior of a response and of an annual harmonic, as fractions of the hour's load.
	responsePriorSD, seasonPriorSD = 0.5, 0.05
	// constantErrorWeight is the weight of an hour's mean load beside its responses, in its share of a day's error.
	constantErrorWeight = 0.1
	// gapError is the relative error of a projection's responses that results from knowing the homes' days only by segment.
	gapError = 0.05
	// minResponseNorm, in kWh, avoids a division by zero in a group without load.
	minResponseNorm = 1e-9
	// typicalDailyError is the daily error of a complete year, as a fraction of the weatherNorm of [coefficients.computeDailyResponseNorms].
	typicalDailyError = 0.025
	// That norm also counts a response of hiddenResponseSigmas standard deviations of its noise, which shrinkage would have removed.
	hiddenResponseSigmas = 2
	// seasonalWeekdayFraction is the part of the response to the weekday that can change with the season. No probe shows a missing season.
	seasonalWeekdayFraction = 0.35
)

// posterior is the distribution of one hour's coefficients, given a group's projection.
type posterior struct {
	// weighted is the projector's matrix, with each row divided by the variance of that coefficient of the projection.
	weighted matrix
	// factor is the Cholesky factor of the inverse covariance.
	factor matrix
}

// computeVariance returns the variance of the load on a day with regressors.
func (p *posterior) computeVariance(regressors vector) float64 {
	p.factor.solveLower(&regressors)
	return regressors.computeDot(&regressors)
}

// computeSensitivity returns the derivatives of the load on a day with regressors by the coefficients of the projection.
func (p *posterior) computeSensitivity(regressors vector) vector {
	p.factor.solve(&regressors)
	return p.weighted.multiplyVector(&regressors)
}

// solution is what a group's pooled rounds show if its homes have certain gaps.
type solution struct {
	profile coefficients
	// scaledProjection is the homes' mean projection after shrinkage, with its responses multiplied by responseScale.
	scaledProjection coefficients
	// noiselessPosteriors have only the errors that the homes' days leave, and no privacy noise.
	posteriors, noiselessPosteriors *[hourCount]posterior
	// weekdayError is the kWh by which a day's response to the weekday can change with the season.
	weekdayError float64
}

func (e *Estimate) solveProfile(pooled *pool, gaps dayGaps) solution {
	s, projector := solution{posteriors: new([hourCount]posterior), noiselessPosteriors: new([hourCount]posterior)}, e.basis.newProjector(gaps)
	sum := projector.projectProfile(&pooled.originSum)
	sum.scaleResponses(responseScale)
	sum.addScaled(&pooled.deviationSum, 1)
	s.scaledProjection.addScaled(&sum, 1/pooled.precision)
	s.scaledProjection.shrink(1 / pooled.precision)
	projection := s.scaledProjection
	projection.scaleResponses(1 / responseScale)

	// The probes give the error of a day's sum. The hours share it in proportion to their responses.
	var responseNorms HourlyLoad
	for hour, values := range projection {
		values[0] *= constantErrorWeight * projector.responseWeight
		responseNorms[hour] = math.Sqrt(values.computeDot(&values))
	}
	normSum, relativeGapError := max(responseNorms.ComputeSum(), minResponseNorm), gapError*(1-projector.responseWeight)
	relativeError := math.Hypot(pooled.estimateDailyError(0)/normSum, relativeGapError)
	dailyNorm, weekdayNorm := projection.computeDailyResponseNorms()
	s.weekdayError = seasonalWeekdayFraction * weekdayNorm
	hiddenNorm := hiddenResponseSigmas * math.Sqrt(hourCount/pooled.precision) / responseScale
	yearFraction := math.Pow(projector.responseWeight, 4) * float64(len(e.basis.days)) / yearDayCount // see [design.computeWeights]
	yearNorm := dailyNorm / math.Sqrt(yearFraction)                                                   // the weather of a season varies less than that of a year, but its residuals do not
	typicalError := typicalDailyError * max(yearNorm, math.Hypot(dailyNorm, hiddenNorm)) / math.Sqrt(yearFraction)
	noiselessError := math.Hypot(pooled.limitDailyError(typicalError), relativeGapError*dailyNorm) / normSum
	listVariances := func(hour int, relativeError, noiseVariance float64) *vector {
		responseError := relativeError * responseNorms[hour]
		variances := newConstantVector(responseError*responseError + noiseVariance/(responseScale*responseScale))
		variances[0] = responseError*responseError/(projector.responseWeight*projector.responseWeight) + noiseVariance
		return &variances
	}
	unmeasuredFraction := 1 - float64(len(e.basis.listMeasuredDays(gaps)))/float64(len(e.basis.days))
	for hour, responseNorm := range responseNorms {
		load := math.Hypot(math.Hypot(projection[hour][0], responseNorm/projector.responseWeight), e.MeanLoadKW)
		penalties, matrix := computePenalties(load, unmeasuredFraction), &projector.matrices[hour]
		s.profile[hour] = s.posteriors[hour].fitProjection(matrix, &projection[hour], listVariances(hour, relativeError, 1/pooled.precision), penalties)
		s.noiselessPosteriors[hour].fitProjection(matrix, &projection[hour], listVariances(hour, noiselessError, minResponseNorm), penalties)
	}
	return s
}

// computePenalties returns the inverse variances of the prior of an hour with about load kWh. A group with all seasons has none.
func computePenalties(load, unmeasuredFraction float64) *vector {
	var penalties vector
	for column := 1; column < regressorCount; column++ {
		priorSD := responsePriorSD * load
		if column >= seasonIndex {
			priorSD = seasonPriorSD * load
		}
		penalties[column] = unmeasuredFraction / (priorSD * priorSD)
	}
	return &penalties
}

// fitProjection sets p, which must be zero, and returns its mean. The coefficients of projection have independent errors with variances.
func (p *posterior) fitProjection(projector *matrix, projection, variances, penalties *vector) (mean vector) {
	for row, variance := range variances {
		p.weighted[row].addScaled(&projector[row], 1/variance)
		p.factor.addOuterProduct(&projector[row], 1/variance)
		mean.addScaled(&projector[row], projection[row]/variance)
	}
	p.factor.factorize(penalties)
	p.factor.solve(&mean)
	return mean
}
