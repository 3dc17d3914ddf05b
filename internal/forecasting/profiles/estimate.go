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
	initialClipFactor = 8
	// Later clip norms are between these multiples of the group's norm.
	minClipFactor, maxClipFactor = 1, 4
)

// frequencyBands are the ranges of cosine frequencies, over the hours of a day, that are shrunk together.
var frequencyBands = [][2]int{{0, 4}, {4, 8}, {8, 16}, {16, 24}}

// coefficients is a profile: the weight of each regressor in each hour, in kWh.
type coefficients [hourCount]vector

func (c *coefficients) computeNorm() float64 {
	var sum float64
	for hour := range c {
		sum += c[hour].computeDot(&c[hour])
	}
	return math.Sqrt(sum)
}

// Estimate is what the rounds of a measurement have shown. It is immutable and safe for concurrent use.
type Estimate struct {
	Parameters
	basis *basis
	// groups has one entry per slot, or none before the first round.
	groups []group
}

// group pools the rounds that have released one slot.
type group struct {
	profile  coefficients // after shrinkage
	clipNorm float64      // for the next round

	weightedSum coefficients
	precision   float64 // the inverse variance of the noise on a pooled coefficient

	// The sums over those rounds of the noised size, of all receipts, and of the noise's variance.
	sizeSum, receiptSum, varianceSum float64
	metricSums                       [metricCount]float64
}

// NewEstimate pools the rounds of record.
func NewEstimate(record *measurement.Record) (*Estimate, error) {
	parameters, err := ParseParameters(record)
	if err = cmp.Or(err, record.Validate()); err != nil {
		return nil, err
	}
	series, err := weather.Decode(record.PublicData)
	if err != nil {
		return nil, err
	}
	e := &Estimate{Parameters: parameters}
	if e.basis, err = newBasis(parameters, series); err != nil {
		return nil, err
	}
	for _, round := range record.Rounds {
		for index, slot := range round.Slots {
			if index == len(e.groups) {
				e.groups = append(e.groups, *e.getGroup(index))
			}
			if len(slot.Mean) > 0 {
				e.groups[index].addRound(&round, slot, e.computeFleetNorm())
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
func (g *group) addRound(round *measurement.Round, slot measurement.Slot, fleetNorm float64) {
	kWhPerValue := g.clipNorm / math.Sqrt(profileShare)
	meanSigma := round.NoiseSigma * kWhPerValue / slot.Size
	weight := 1 / (meanSigma * meanSigma)
	g.precision += weight
	for hour := range g.profile {
		for column := range regressorCount {
			measured := g.profile[hour][column] + kWhPerValue*float64(slot.Mean[hour*regressorCount+column])
			g.weightedSum[hour][column] += weight * measured
			g.profile[hour][column] = g.weightedSum[hour][column] / g.precision
		}
	}
	g.profile.shrink(1 / g.precision)
	// A large group has little noise, and so can afford a clip norm with less bias.
	clipFactor := min(max(math.Sqrt(slot.Size/round.NoiseSigma)/8, minClipFactor), maxClipFactor)
	g.clipNorm = clipFactor * max(g.profile.computeNorm(), fleetNorm/2)

	g.sizeSum += slot.Size
	g.receiptSum += float64(round.ReceiptCount)
	g.varianceSum += round.NoiseSigma * round.NoiseSigma
	for index := range g.metricSums {
		g.metricSums[index] += slot.Size * float64(slot.Mean[coefficientCount+index])
	}
}

// computeCosine returns an entry of the orthonormal discrete cosine transform.
func computeCosine(frequency, hour int) float64 {
	if frequency == 0 {
		return math.Sqrt(1.0 / hourCount)
	}
	return math.Sqrt(2.0/hourCount) * math.Cos(math.Pi*float64(frequency)*(float64(hour)+0.5)/hourCount)
}

// shrink applies positive-part James-Stein shrinkage to each regressor and frequency band.
func (c *coefficients) shrink(noiseVariance float64) {
	var shrunk coefficients
	for column := range regressorCount {
		for _, band := range frequencyBands {
			var spectrum [hourCount]float64
			var power float64
			for frequency := band[0]; frequency < band[1]; frequency++ {
				for hour := range c {
					spectrum[frequency] += computeCosine(frequency, hour) * c[hour][column]
				}
				power += spectrum[frequency] * spectrum[frequency]
			}
			gain := max(0, 1-float64(band[1]-band[0])*noiseVariance/(power+1e-30))
			for frequency := band[0]; frequency < band[1]; frequency++ {
				for hour := range c {
					shrunk[hour][column] += gain * computeCosine(frequency, hour) * spectrum[frequency]
				}
			}
		}
	}
	*c = shrunk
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

// listReleasedGroups yields each released group's slot and its homes, which are scaled to add up to HomeCount.
func (e *Estimate) listReleasedGroups(yield func(slotIndex int, homeCount float64) bool) {
	measuredShare := e.ComputeMeasuredShare()
	for index := range e.groups {
		if share := e.groups[index].computeShare(); share > 0 && !yield(index, share/measuredShare*float64(e.HomeCount)) {
			return
		}
	}
}
