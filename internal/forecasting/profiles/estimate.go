package profiles

import (
	"cmp"
	"math"

	"blindcohort/internal/forecasting/weather"
	"blindcohort/internal/learning/measurement"
)

const (
	// profileShare is the part of an upload's squared norm that the coefficients take. The metrics take the rest.
	profileShare = 0.9
	// initialClipFactor times the norm of a constant profile at the fleet's mean load is the clip norm of a group without an estimate.
	initialClipFactor = 6
	// Later clip norms are between these multiples of the group's norm, which counts as at least minNormFraction of that constant profile's.
	minClipFactor, maxClipFactor, minNormFraction = 1, 4, 0.75
)

// Estimate is what the rounds of a measurement have shown. It is immutable and safe for concurrent use.
type Estimate struct {
	Parameters
	basis *basis
	// groups has one entry per slot, or none before the first round.
	groups       []group
	refusedShare float64 // see [Estimate.estimateRefusedShare]
}

// group pools the rounds that have released one slot.
type group struct {
	pool
	solution
	clipNorm  float64 // for the next round
	isClipped bool    // see [isMeanClipped]
	gaps      gaps
	dayGaps   dayGaps
	// rampProfile is the profile if the histories start on different days of a segment. The uploads do not tell that from one day,
	// so its distance from profile counts as an error.
	rampProfile coefficients

	// The sums over those rounds of the noised size, of all receipts, and of the noise's variance.
	sizeSum, receiptSum, varianceSum float64
	metricSums                       [metricCount]float64
}

// pool has sums over rounds, each weighted by the inverse of its noise variance.
type pool struct {
	// originSum is that of the profiles from which the homes deviated, and deviationSum that of the projected deviations.
	originSum, deviationSum coefficients
	probeSums               probes
	precision               float64 // the sum of the weights: the inverse variance of the noise on a pooled, scaled coefficient
	// sizePrecision is the part of precision from the rounds that have used sizeScale, which are all but the first.
	sizePrecision float64
}

// NewEstimate pools the rounds of record.
func NewEstimate(record *measurement.Record) (*Estimate, error) {
	e, err := poolRounds(record)
	if err != nil {
		return nil, err
	}
	for index := range e.groups {
		if g := &e.groups[index]; g.sizeSum > 0 {
			g.gaps = fitGaps(record.Rounds, index)
			g.dayGaps = e.basis.listDayGaps(&g.gaps, 0)
			g.solution, g.rampProfile = e.solveProfile(&g.pool, g.dayGaps), e.solveProfile(&g.pool, e.basis.listDayGaps(&g.gaps, 1)).profile
		}
	}
	e.refusedShare = e.estimateRefusedShare(record.Rounds)
	return e, nil
}

// poolRounds returns the profiles and clip norms that homes use in the next round. Each stored round holds deviations from those of the
// earlier ones, so they are a part of the record's format.
func poolRounds(record *measurement.Record) (*Estimate, error) {
	parameters, err := ParseParameters(record)
	if err = cmp.Or(err, record.Validate()); err != nil {
		return nil, err
	}
	series, err := weather.Decode(record.PublicData)
	if err != nil {
		return nil, err
	}
	e := &Estimate{Parameters: parameters}
	if e.basis, err = newBasis(parameters, series, record.IsVersion1); err != nil {
		return nil, err
	}
	for roundIndex, round := range record.Rounds {
		for index, slot := range round.Slots {
			if index == len(e.groups) {
				e.groups = append(e.groups, *e.getGroup(index))
			}
			if len(slot.Mean) > 0 {
				g := &e.groups[index]
				// A later round has the clip norm of the group's own load, so only the noise of a small group brings its mean near that.
				isClipped := (g.sizeSum == 0 || g.isClipped) && isMeanClipped(slot, round.NoiseSigma)
				if g.isClipped && !record.IsVersion1 { // Its profile remains the origin of this round's deviations, but is not pooled.
					g.pool, g.isClipped = pool{}, false
				}
				g.gaps = estimateGaps(record.Rounds[:roundIndex+1], index)
				g.dayGaps = e.basis.listDayGaps(&g.gaps, 0)
				e.addRound(g, &round, slot)
				g.isClipped = g.isClipped || isClipped
			}
		}
	}
	return e, nil
}

func (e *Estimate) computeFleetNorm() float64 { return math.Sqrt(hourCount) * e.MeanLoadKW }

func (e *Estimate) getGroup(slotIndex int) *group {
	if slotIndex < len(e.groups) {
		return &e.groups[slotIndex]
	}
	return &group{clipNorm: initialClipFactor * e.computeFleetNorm()}
}

// addRound weights the round by the inverse of its noise variance.
func (e *Estimate) addRound(g *group, round *measurement.Round, slot measurement.Slot) {
	kWhPerValue := g.clipNorm / math.Sqrt(profileShare)
	meanSigma := round.NoiseSigma * kWhPerValue / slot.Size
	weight := 1 / (meanSigma * meanSigma)
	var deviation coefficients
	for index, value := range slot.Mean[:coefficientCount] {
		deviation[index/regressorCount][index%regressorCount] = kWhPerValue * float64(value)
	}
	deviation.scaleComponent(&g.scaledProjection, 1/sizeScale)
	g.originSum.addScaled(&g.profile, weight)
	g.deviationSum.addScaled(&deviation, weight)
	for index, value := range slot.Mean[min(probeOffset, len(slot.Mean)):] {
		g.probeSums[index] += weight * kWhPerValue * float64(value)
	}
	if g.sizeSum > 0 {
		g.sizePrecision += weight
	}
	g.precision += weight
	g.solution = e.solveProfile(&g.pool, g.dayGaps)
	// A large group has little noise, and so can afford a clip norm with less bias.
	clipFactor := min(max(math.Sqrt(slot.Size/round.NoiseSigma)/10, minClipFactor), maxClipFactor)
	g.clipNorm = clipFactor * max(g.scaledProjection.computeNorm(), minNormFraction*e.computeFleetNorm())

	g.sizeSum += slot.Size
	g.receiptSum += float64(round.ReceiptCount)
	g.varianceSum += round.NoiseSigma * round.NoiseSigma
	for index := range g.metricSums {
		g.metricSums[index] += slot.Size * float64(slot.Mean[coefficientCount+index])
	}
}

// computeNoiseVariance returns the variance that the privacy noise on the coefficients gives a home's load at hour, before shrinkage.
func (g *group) computeNoiseVariance(hour int, regressors *vector) float64 {
	sensitivity := g.posteriors[hour].computeSensitivity(*regressors)
	constantSquare := sensitivity[0] * sensitivity[0]
	variance := (constantSquare + (sensitivity.computeDot(&sensitivity)-constantSquare)/(responseScale*responseScale)) / g.precision
	return variance + g.computeSizeVariance(regressors.computeDot(&g.profile[hour]))
}

// computeSizeVariance returns the variance that undoing sizeScale adds to a home's load.
func (g *group) computeSizeVariance(load float64) float64 {
	squaredNorm := g.scaledProjection.computeDot(&g.scaledProjection)
	if squaredNorm == 0 {
		return 0
	}
	return (1/(sizeScale*sizeScale) - 1) * g.sizePrecision / (g.precision * g.precision) * load * load / squaredNorm
}

// computeShare returns the group's part of the uploads, or 0 if no round has released it.
func (g *group) computeShare() float64 { return g.sizeSum / max(g.receiptSum, 1) }

// ComputeMeasuredShare returns the part of the uploading homes that are in a released group. The others are in groups
// that the gate has refused, or have no readings.
func (e *Estimate) ComputeMeasuredShare() (share float64) {
	for index := range e.groups {
		share += e.groups[index].computeShare()
	}
	return share
}

// listReleasedGroups yields each released group's slot and its homes. Those add up to HomeCount if [Estimate.CoversFleet].
func (e *Estimate) listReleasedGroups(yield func(slotIndex int, homeCount float64) bool) {
	totalShare := e.ComputeMeasuredShare() + e.refusedShare
	for index := range e.groups {
		if share := e.groups[index].computeShare(); share > 0 && !e.groups[index].isClipped && !yield(index, share/totalShare*float64(e.HomeCount)) {
			return
		}
	}
}
